# Where a command runs

A handoff is two commands, and each must find a store, a parsed tree, a stat cache and a connection to a hub. Many agents
may share one leaf, and none may see a lock error. The floor for any command is starting a process: 0.6 to 0.9 ms for
`/bin/true` on the test machine.

All timings below are p50s in ms from the `command_line` benchmark on a quiet 32-core machine, for three runs. The machine
drifted by about 40% between runs, so compare within a run.

## A thin client, or a process that opens the leaf

Both exist, with the same command code, because a leaf must work without its daemon.

| One-file repository | Forwarded to the daemon | Opens the leaf itself |
|---|---|---|
| `status` | 2.4, 2.7, 3.4 | 11.1, 10.6, 13.1 |
| `commit --push` | 4.2, 4.1, 5.6 | 24.4, 28.1, 29.6 |

Opening and closing the leaf costs about 9 ms, and a push adds about 13 ms more, which includes the TLS connections. The
first commands on a large tree also load its stat cache and manifests. So the daemon is the default.

A third design, in which the client reads the store itself and sends only writes to the daemon, was not built: it needs
a store that several processes can read while it is checkpointed, and each process would start with cold caches.

- **The client sends its arguments, not a parsed command.** The daemon parses them again. That needs no second encoding of
  every option, and keeps paths that are not UTF-8.
- **Output is relayed in frames** instead of passing the client's descriptors. The daemon then never holds an agent's pipe
  open after the agent has killed the client.
- **Heartbeats bound the wait for the daemon itself.** A first commit may take minutes, so the client cannot time the
  command. It times silence, and one daemon thread writes to every running client each second.
- **The client polls for the leaf's lock.** Blocking on it is wrong: the holder may be a daemon that is about to listen and
  will never release it.

## Start-up

`callgrind` counted 1.22 million instructions for a forwarded `wait`: 50% in the argument parser, which built all 30
subcommands, and 40% in the dynamic loader. There were 247 page faults, against 70 for `/bin/true`. I had guessed that
the socket round trip and the daemon's thread would matter most; they are 0.5 to 1.0 ms, the smaller part.

Time above `/bin/true` in the same run, for each change by itself:

| Build | `--version` | `wait`, forwarded | Idle RSS, KiB |
|---|---|---|---|
| Plain | 0.91, 0.95, 1.43 | 1.42, 1.77, 2.39 | 15,352–15,456 |
| Plain again (only the daemon's allocator settings differ) | 0.93, 1.08, 1.49 | 1.83, 2.20, 2.17 | 15,352–15,432 |
| **Subcommands built lazily (clap's `defer`)** | 0.76, 0.74, 1.21 | 1.33, 1.54, 1.96 | 15,284–15,580 |
| Statically linked (`-C target-feature=+crt-static`) | 0.57, 0.57, 0.67 | 1.25, 1.26, 1.52 | 13,608–13,904 |

`defer` is in: 0.2 ms at start-up, and the daemon's parse gains too. Its first version replaced every help summary with
the doc comment of the arguments' type, which a test now guards against.

Static linking gains more, 0.3 to 0.8 ms and 1.7 MB of RSS, but is not the default: a static glibc resolves host names
through libraries that it loads at run time, and `cargo install` of a packaged crate would not apply the flag. It is worth
using for a fleet that has one image. A hand-written argument scanner in the client would save the rest of the first
parse, at the price of a second grammar; it was not built.

## Idle memory

A daemon had 89 MB of anonymous memory right after a 700 MB commit, and 38 MB after a trim: glibc retained it. A machine
runs up to 100 daemons. These figures are anonymous RSS after 20 to 30 idle seconds, following a 200 MB commit, on a busy
machine; two values are two runs.

| Change | Committing leaf, MB | Leaf that only follows, MB |
|---|---|---|
| One `malloc_trim` when idle | 43 | 7.8 |
| One trim, and fixed trim and mmap thresholds | 52 | 1.4 |
| One trim, and two arenas | 6.3 | 7.0 |
| Four trims, 5 s apart | 22, 63 | 13, 19 |
| **Four trims, and fixed thresholds** | 1.6, 1.7 | 1.4, 1.4 |
| Four trims, and one arena | 1.2, 1.3 | 1.3, 1.3 |

My first guess, that one trim would do, failed for two reasons. `malloc_trim` does not release the top of a thread's
arena; only `free` does, above a threshold that glibc raises to 64 MiB by itself. And some memory is freed only seconds
after the command. Neither fix works alone. One arena is as good, but makes the 16 threads of a first commit share a
lock, so the thresholds won. The commit's own time varied more between runs (1.0 to 1.3 s) than between settings.

For a leaf that has only ever seen small commits, none of this changes anything: 3.9 to 4.2 MB with or without.

Its RSS is mostly code: the kernel maps the pages around each fault, and 8 of the 12 MB of text were resident. A third of that text was `core` and `alloc`
generics, so I tried `codegen-units = 1`. The executable shrank from 15.9 to 13.7 MB, and the RSS from 15,540 to 14,492 KiB in simultaneous runs, for a slower release
build. Dropping the text with `madvise` when idle would lower the figure further and free nothing, since the pages are shared, so it was not done.

## Timing every command on a large repository

I timed each command and HTTP route once, on a busy machine, with 120,000 commits, 20,000 branches and 50,000 files, one of them 900
directories deep. Queries with a limit took 15 to 60 ms, or 0.6 s for `log --all -- PATH` of a file changed only by the root. The outliers:

| Command | Before | Cause | After |
|---|---|---|---|
| `log`, to its first line | up to 2.4 s | The first page had 100,000 records. Text pages now start at 256 and grow eightfold | 56 ms |
| `git export`, `git import`, repeated | 13 to 22 s | See [git-bridge.md](git-bridge.md#repeated-exports) | |
| `worktree remove` of a new tree | 25 to 45 s | Closing the tree synced the files that were about to be deleted | 12 to 23 s |
| `land` with 20,000 heads | Failed | More parents than a manifest may have | Two merges |

I took the sync for the whole cause of the slow removal, because `rm -rf` of a new tree took 1.1 s. It is not: once the files have reached this
disk, which is mounted with `discard`, `rm -rf` takes 32 s too.
