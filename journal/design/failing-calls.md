# Failing each system call in turn

## Problem

An external sweep of 18,126 trials on 0.3.0 found errors taken for absence, failed commands that had published, and directories that blocked a retry. Such bugs come back with each new `.exists()` or `.ok()`, so the sweep had to become a test.

## Options

| Injection | Verdict |
|---|---|
| `LD_PRELOAD` | Misses the raw system calls of `rustix` |
| `strace -e inject` | Counts for each thread and each kind of call, and needs ptrace |
| A trait under all file access | Covers only the code that uses it, and the bugs were in code that did not |
| **seccomp user notification** | Chosen. A filter belongs to a thread, so a test thread installs it, keeps the listener and starts the command. No privilege and no descriptor passing |

The external sweep had an expected result written for each command. The test instead compares with a run without a fault, so a new scenario is one line.

The first version ran on disk, with six threads on one scenario at a time. On a loaded machine it managed about 450 trials in 136 s. With the leaves in `/dev/shm` and one scenario for each thread,
six threads ran about 680 in 31 s. One `EIO` at each call is about 5,500 trials, so the default test has a time limit and takes the calls in bit-reversed order, which samples evenly wherever it stops.

## What it found

| Fault | Result |
|---|---|
| The journal's fsync fails | The update reported failure, and the next command found it in the page cache and carried it out |
| A call after `merge --abort` has taken effect | The command failed, and its repeat found no merge |
| `git init` fails in a first export | The directory was neither empty nor a repository |
| The last `rmdir` of `worktree remove` fails, with a daemon | The repeat was refused |
| A lasting fault during `merge --abort` | The repeat's own recovery finished the abort, and the repeat then found no merge |
| No thread can start | `git import` and `git export` panicked |
| `ENOSPC` with a daemon | For 350 ms after space was freed, commands still failed with an error that is not retryable |

Two failures were the injector's. A failed call is not executed, so a failed `close` kept its lease, which a real one never does; and the `close` of a directory, on which Rust's `ReadDir` panics, does not fail on Linux.
