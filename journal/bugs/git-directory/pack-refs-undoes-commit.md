# `git pack-refs` beside a commit puts back old refs

**Found by** a tester (a model).

**How it showed.** With a hook that delayed `git pack-refs`, git's `HEAD` went back after `weir commit`, and the next commit forked the task. Without a hook, a private branch was lost in 1 of 200 overlaps.

**Cause.** weir replaced `packed-refs` without git's lock. It also deleted loose branches and cut reflogs whose locks git held.

**Fix.** weir holds `packed-refs.lock` and `HEAD.lock` while it installs the placeholders. git reads both files again under their locks, so from then on it fails instead of writing. Holding them until the
update ends would add nothing, and would leave a lock after most kills. The lock is a dangling symlink with a fixed target, so that of a killed process is recognized and released.
A command also waits for the locks of the branches that it replaces, and a locked ref's reflog is not cut.

**Cost.** By count, about 20 more system calls for each update, and no fsync. A `packed-refs.lock` of a killed git now fails a command with `timeout`, as `index.lock` does.

**Tests:** `crates/weir/tests/e2e/git_directory/locks.rs`.
