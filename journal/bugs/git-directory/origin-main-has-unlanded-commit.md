# `origin/main` was an unlanded commit

**Found by** an independent tester (a model).

**How it showed.** Once the tip had moved, a commit on `main` was `origin/main`, so `git log origin/main..HEAD` was empty.

**Cause.** The ref was corrected only if the tip itself was in the tree's history.

**Fix.** It is the merge base with the leaf's tip. No hub is asked. A scoped leaf without that history goes back over the tree's unlanded commit and its author's earlier ones, as far as the previous `origin/main`.

**Cost.** An update computes a merge base if the newest commit on `main` is no landing and is not `origin/main` yet.

**Test.** `origin_main_lacks_an_unlanded_commit_after_the_tip_has_moved` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.

[A later fix](../merging/main-stays-behind-merged-tip.md) replaces the comparison of authors, and asks a hub.
