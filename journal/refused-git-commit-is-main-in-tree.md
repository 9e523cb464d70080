# The commit of a refused git push was `main` in a tree

**Found by** an independent tester (a model).

**How it showed.** A push to `main` was refused and repeated as a branch. In a checkout of that branch `git diff main` was empty, and a task from git's `main` landed the commit.

**Cause.** Every imported commit on `main` counted as landed.

**Fix.** [The comparison with the tip](origin-main-has-unlanded-commit.md) also sets `main` for an imported commit, and the history continues to that merge base.

**Cost.** An import that has not been pushed is not `main` in a task's tree either. From reading, a scoped leaf that lacks the history between the tip and that commit still takes it for landed.

**Test.** `commit_of_a_refused_push_is_not_main_in_a_tree` in `crates/weir/tests/e2e/git_server/trees.rs`.
