# git kept a discarded commit after the daemon was killed

**Found by.** An independent tester (a model).

**How it showed.** After `checkout HEAD --force` and a kill, git's `HEAD` and index still had the private commit, and `git restore .` brought it back.

**Cause.** That the tree had moved was known only in memory, and its position equalled the recorded one.

**Fix.** A move deletes the saved index, without which an update replaces `HEAD` and the index.

**Cost.** One directory fsync when a move ends at the recorded position.

**Test.** `forced_checkout_discards_a_private_commit_even_if_the_daemon_is_killed` in `crates/weir/tests/e2e/git_directory/reads.rs`.
