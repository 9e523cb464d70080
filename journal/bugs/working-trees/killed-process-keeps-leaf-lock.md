# A killed process kept its leaf's lock for minutes

**Found by** the history checker, three times, on a machine with a load of 200 to 370.

**How it showed.** For 40 to 160 s after a kill, no daemon could start and commands retried without end. Two unrelated runs stalled in the same minutes.

**Reproducing it.** 300 kills of a daemon during a commit in a mounted tree, at a load of up to 240, gave at most 0.33 s. A run of the checker on the same machine then stalled. Its killed daemon was a zombie with one thread left:

```
wait_for_sync
sync_once
__se_sys_syncfs
do_syscall_64
```

Two commands without a daemon had been running for 125 s, and had the same stack.

**Cause.** A plain tree's flush calls `syncfs` for a large update, and for a file that has left its path. That call waits for every process's writes, and no signal ends it. Its thread shared the descriptor table, which holds the lock.

**Fix.** The call runs on a thread whose only descriptor is the tree's root. It changes no file, so the next process may start beside it.

**The second half.** The checker then failed again: a command without a daemon had taken the lock, and waited in the same call for over 30 s. A flush that is awaited now gives the call 5 s.
A large one then syncs its files one by one. At a process's end, one for a file that has left its path leaves the journal to the next process, as a kill does.
The abandoned call can take a writeback error, which the kernel reports once; so can any other process's `syncfs`. The tests are in `slow_syncfs.rs`.

**The third failure** came at a load of 150 to 290, and had two causes.

- The checker killed a daemon, and waited 44 s for its thread in `syncfs`. A mount's server had started another daemon after 0.3 s, which served meanwhile. The checker then killed that one too, and recorded no fault.
  So it blamed the first kill for failures at 60 to 67 s, which were 16 to 23 s after the second. It now records both kills. Its limits are unchanged.
- After the second kill, the leaf's lock was held for 15 s, and then for 7 s. The history does not name the first holder. Under `strace`, one `status` after a kill waited for three calls of 5 s each:
  in its recovery, in its large flush, and for a displaced file. The thread in `syncfs` now holds a read lock on the tree's root (`F_OFD_SETLK`), which lasts as long as the call, also in a killed process.
  A flush that has another way starts no call while it sees such a lock. That costs two `fcntl` calls for each `syncfs`, and up to three more calls for the check.

The same reading found that a background flush awaited the call without a bound, also after its daemon was told to stop or its tree was removed. `daemon stop --timeout 120` timed out, with the leaf locked and no socket.
The timeout now follows the flush's priority while the call runs.

**What stays.**

- A tree without such a thread still waits for 5 s once, with the leaf's lock.
- The process cannot be reaped until the call returns.
- The call is still awaited without a bound for a file that cannot be opened, and where the next process could not tell whether the page cache has survived.
- A killed process keeps the lock during an `fsync` of its own files, which took at most 0.24 s in those 300 kills. By the stacks there, it also waits for a request that a mount's server has already read, and so for a paused server.

The checker now prints the kernel's stacks of a killed daemon or server every 10 s until it has ended.

**Test.** `external_tools_show_that_a_thread_in_syncfs_holds_no_lock_or_connection` in `crates/weir/tests/e2e/working_tree/mount_faults.rs`. It counts that thread's descriptors, since a test cannot make the call slow and unkillable.
