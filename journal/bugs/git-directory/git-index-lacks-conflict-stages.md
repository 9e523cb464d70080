# git deleted conflicted files of weir's merges

**Found by** an independent tester (a model), twice.

**How it showed.** After a conflict in a renamed file, `git restore --theirs` deleted it, and the landing removed the other side's fix. After a `directory_rename` conflict,
`git clean -fd` deleted the file, and `git merge --abort` left it behind. No conflict of a revert or cherry-pick had a base or a third stage.

**Cause.** The stages were looked up at the conflict's path in the parents. To git, a missing stage is a deletion, and a file without any is untracked.

**Fix.** The update repeats the merge to learn its renames, and a pick records its commit (`weir-gitdir/src/conflicts.rs`). If the merged file still equals neither side, it stands for
the missing ones. Storing the versions in the tree's journal was rejected, since that changes a stored format.

**Cost.** One more merge in the update, if a side lacks a conflicted path. Not measured.

**Test.** `crates/weir/tests/e2e/git_directory/conflicts.rs`.

**Not a bug.** A tester (a model) saw `git merge --abort` fail with "not uptodate". Of 50 generated conflicts that happens in five, in each of which the other side renamed a file into a directory that
replaced a file. git 2.47 gives its own merge of such commits the same index and the same error.
