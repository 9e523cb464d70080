# `git checkout --ours` drops an edit in a conflict of two renames (open)

**Found by** an independent tester (a model).

**How it shows.** Both sides rename a file, and one edits it. After `weir merge`, `git checkout --ours PATH` removes that edit. After `git merge` it stays.

**Cause.** weir stages each side's own version, and git the merged one.

**Why it is open.** It was found too late, and no fix was tried. `add_conflicts` in `weir-gitdir` would have to stage the merge's result at both names.

**Test** (expected to fail). `git_checkout_of_one_of_two_renames_keeps_the_other_sides_edit` in `crates/weir/tests/e2e/known_issues/git.rs`.
