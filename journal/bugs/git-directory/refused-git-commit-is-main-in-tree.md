# The commit of a refused git push was `main` in a tree

**Found by** an independent tester (a model).

**How it showed.** A push to `main` was refused and repeated as a branch. In a checkout of that branch `git diff main` was empty, and a task from git's `main` landed the commit.

**Cause.** Every imported commit on `main` counted as landed.

**Fix.** [The comparison with the tip](origin-main-has-unlanded-commit.md) also sets `main` for an imported commit, and the history continues to that merge base.

**Cost.** An import that has not been pushed is not `main` in a task's tree either.

**Test.** `commit_of_a_refused_push_is_not_main_in_a_tree` in `crates/weir/tests/e2e/git_server/trees.rs`.

**A scoped leaf** without the history between the tip and that commit still took it for landed. It now [asks a hub](../merging/main-stays-behind-merged-tip.md): `commit_of_a_refused_push_is_not_main_on_a_scoped_leaf`.

**Open** if none answers. A push that landed as a fast-forward and a refused one are the same manifest. Trusting the leaf's tip was tried, and put `main` too far back after ordinary handoffs. Leaving `main` out would do
so for every offline task that forked from a git push. `commit_of_a_refused_push_is_not_main_on_a_scoped_leaf_without_a_hub` is expected to fail.
