# weir's branch clashed with a private one

**Found by.** An independent tester (a model).

**How it showed.** With a private branch `feat/x`, `weir commit --branch feat` made `git commit` and `git gc` fail.

**Cause.** weir wrote its ref into `packed-refs` without looking for a ref above or below it.

**Fix.** Such a ref is kept as `refs/weir/replaced/ID`, like one with the same name.

**Cost.** None.

**Test.** `branch_whose_name_clashes_with_a_private_one_leaves_git_usable` in `crates/weir/tests/e2e/git_directory/deletion.rs`.
