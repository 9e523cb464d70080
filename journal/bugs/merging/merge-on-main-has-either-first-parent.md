# git's `HEAD~1` is either side of a merge on `main` (open)

**Found by** an independent tester (a model).

**How it showed.** After `weir merge main` on `main`, `git reset --hard HEAD~1` dropped the tree's own commit in 11 of 16 merges.

**Cause.** A clean merge of two heads of one branch is the same manifest whoever makes it, so it has no first parent.

**Open.** A commit's id depends on the order of its parents, and must be that of an export. So two trees that merge each other cannot both have their own side first in the commit. A replacement ref for each such merge could show git another order, but not libgit2. That was not built.

**Test.** `first_parent_of_a_merge_on_main_is_the_previous_head_in_git` in `crates/weir/tests/e2e/known_issues/git.rs` is expected to fail.
