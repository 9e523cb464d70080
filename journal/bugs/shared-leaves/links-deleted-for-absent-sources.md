# The links to a confirmed commit were deleted because their sources were absent

**Found by** a tester (a model), the first row. A model found the others by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A `push` waited for the hubs during `git clean -ffdx`, and the next command restored an empty leaf | Each command's end made the links mirror `.weir`, also a deleted one | A process keeps its first log file open, and changes the links only while `.weir` has that file |
| A command that started after the store's deletion, and before that of `config.toml`, lost the commit | It created a store, whose outbox was empty | A leaf does not open if its store lacks a linked log file that has frames |
| An outer repository's clean deleted a whole `--no-git` leaf, and a `clone` to that path lost its commit | The same | The same. The hint says how to restore the leaf, or discard it |
| Not reproduced: a commit that the outbox has dropped as unresolvable lost its links | An empty outbox counted as an acknowledgement | Such a commit keeps the links |

**The rule.** All links go only when the open store, which has the whole linked log or is a copy or reclone of it, has no unacknowledged commit. One link goes only if another file has its name, or if the process knows it to be obsolete: a segment after the durable one, a file of a replaced store, the record of a removed sandbox, or a migrated file. A commit is confirmed as linked only if the links have the open log and its durable segment.

**Rejected, not built.** Linking the deleted files back: a running clean then deletes `config.toml` and leaves the log, which no command restores. Keeping every link whose inode the store lacks: a copy, a restoration and a reclone all have new inodes.

**Left.** A clean that deletes a later segment, but not the first, between the check and the store's recovery. One that deletes `.weir/state` just before a command writes a new one: the commits stay, but `push` does not land them.

**Cost.** One descriptor per leaf, and a few `stat` calls per open and per writing command. Not timed. After `rm -rf` of a `--no-git` leaf that had links in an outer repository, a `clone` to that path fails until they are restored or deleted, even if a daemon had pushed the commits.

**Tests.** `command_that_outlasts_a_clean_keeps_the_links`, `command_that_starts_during_a_clean_keeps_the_links` and `clone_keeps_the_links_of_a_leaf_that_a_clean_has_deleted_whole` in `crates/weir/tests/e2e/git_directory/deletion.rs`. 15 trials of commands beside a real clean lost nothing, but neither did they before the fix.

**A regression of this fix,** seen once in CI, in `commit_is_not_reported_durable_in_a_log_file_that_was_replaced`. After a copy had been renamed over the first log file, a commit was stored, and then failed this check, which still compared the old file.
Usually the store notices the copy, and the daemon opens the whole leaf again; a first test of that passed without any change, and was dropped. How the store came to continue in the copy without that is not known.
A copy in the directory that the process opened now counts as the same log. Test: `copy_in_the_open_directory_is_the_same_log`.
