# git's `main` stayed behind a merged or fetched landing

**Found by** an independent tester (a model).

**How it showed.** `git diff main` had others' landings after `weir merge main` in a task that began with commits on `main`, and after a handoff to a leaf with an outdated tip. A squash onto it landed reverted work again. On a scoped leaf `origin/main` could also be an unlanded merge, or precede landed commits of the same author.

**Cause.** [The comparison with the tip](../git-directory/origin-main-has-unlanded-commit.md) examined only the commit on `main` with the highest generation, trusted the leaf's tip, and took a commit's author to show which tree made it.

**Fix.** Each line of commits on `main` is examined, and the newest landed commit is chosen. The tree records the unlanded commits that a child has replaced. For another's commit, a leaf that is scoped or has no daemon asks a hub for the tip and the merge base.

**Cost.** That question can delay an update of `.git` by up to 5 s. A commit on an unlanded one creates one more symlink. Not measured.

**Test.** `merge_moves_main_past_unlanded_commits_of_a_higher_generation` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`, and `main_is_the_fork_point_after_a_handoff_to_a_leaf_with_an_outdated_tip` in `crates/weir/tests/e2e/git_server/trees.rs`.
