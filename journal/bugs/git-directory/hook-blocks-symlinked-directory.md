# A hook blocked the replacement of a directory by a symlink

**Found by** an independent tester (a model).

**How it showed.** With any hook, `mv lib src; ln -s src lib; weir commit` failed with "beyond a symbolic link".

**Cause.** The hooks' index got deletions through `git update-index --remove`, which examines the path.

**Fix.** Deletions are staged first, with `--force-remove`.

**Cost.** One more git process for a commit with hooks, deletions and other changes.

**Test.** `hook_sees_a_directory_that_a_symlink_has_replaced` in `crates/weir/tests/e2e/git_directory/hooks.rs`.
