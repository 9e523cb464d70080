# A repeated `merge --abort` found no merge

**Found by** the history checker, in a run of CI beside other load, and independently by a model tester. The checker's run with mounted trees was taken out of `cargo test` for it, and is back.

**How it showed.** `status` reported a merge, and `merge --abort` then ended with exit status 1: "no merge is in progress".

**Cause.** Mounts play no part. It recurred in a run without them, whose history has the whole sequence: the abort got "the daemon exited while it was running the command",
with exit status 4, and the checker repeated it as documented. The first attempt had taken effect, and an abort kept no [record](../../design/retrying-commands.md).

**Fix.** It keeps one. A repeat that finds the record and no merge, at the same commit, succeeds.

**Siblings.** Each of these lost its outcome and was repeated. `checkout --new-branch`, `restore`, `resolve`, `tag` and `push` succeed. `worktree add` says that the directory exists, and
`worktree remove` that it is no working tree. Both are true and change nothing, and were left: with a record, two concurrent `worktree add` could both report that they made the tree.

**Cost.** One symlink for each abort, without an fsync.

**Test.** `retried_abort_succeeds_once`, in crates/weir/tests/e2e/retries.rs. It failed without the fix.
