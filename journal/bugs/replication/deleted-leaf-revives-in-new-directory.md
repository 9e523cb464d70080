# A deleted leaf was restored in an unrelated directory

**Found by** an independent tester (a model), in the protection against `git clean` for repositories that weir did not make.

A `--no-git` clone inside another repository was deleted with an unpushed commit, and the next new directory got its inode. A command in that directory restored the leaf there, and `commit --push` deleted every file of `main`.

**Cause.** The links were named by the root's inode and the birth time of the nearest `.git`, which belonged to an ancestor and had not changed.

**Fix.** The name also has the birth time of the root.

**Cost.** None.

**Test.** `deleted_leaf_is_not_restored_in_a_directory_that_gets_its_inode` in `crates/weir/tests/e2e/git_directory/deletion.rs`. It renames the links, since it cannot force the reuse of an inode.
