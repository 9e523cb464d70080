# `git checkout --ours` drops an edit in a conflict of two renames (open)

**Found by** an independent tester (a model).

**How it shows.** Both sides rename a file, and one edits it. After `weir merge`, keeping the other side's name loses that edit. After `git merge` both names have it.

**Cause.** weir's merge leaves each side's own version at its name, and git's the merged one.

**Why it is open.** Staging the merge's result in `add_conflicts` changed nothing, since the stages already equal the files. The merge itself would have to combine the contents, which was not tried.

**Test** (expected to fail). `git_checkout_of_one_of_two_renames_keeps_the_other_sides_edit` in `crates/weir/tests/e2e/known_issues/git.rs`.
