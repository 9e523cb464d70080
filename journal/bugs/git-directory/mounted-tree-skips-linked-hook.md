# A mounted tree skipped a hook that was a relative symlink

**Found by** an independent tester (a model).

**How it showed.** After `ln -s ../../lint .git/hooks/pre-commit`, `weir commit` ran no hook.

**Cause.** `.git` is a symlink to `.weir/git`, so the link dangles.

**Fix.** weir resolves a dangling hook's `../..` to the tree's root.

**Cost.** None. `git commit`, whose commits are private, still skips it.

**Test.** `hook_that_links_to_a_file_of_a_mounted_tree_runs` in `crates/weir/tests/e2e/working_tree/mounts.rs`.

**A link in place of `.git/hooks`** had the same effect, as a tester (a model) found. The fix and the test now cover it.
