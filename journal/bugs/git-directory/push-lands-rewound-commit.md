# `push` landed a commit that git had amended or reset away

**Found by** an independent tester (a model).

**How it showed.** After a commit on `main`, and `git commit --amend` or `git reset --hard origin/main`, `weir push` landed the discarded commit.

**Cause.** Following git moved the tree, but left the commit in its unlanded set.

**Fix.** If the reflog of its branch shows that git took it off, it moves to `.weir/rewound-commits`, with a notice. The author's unlanded ancestor that the branch keeps takes its place. A reset back to it restores it.

**Cost.** Each command lists the unlanded set. Once git has moved a branch, a `push` with such commits waits for the tree.

**Test.** `push_lands_no_commit_that_git_has_taken_off_main` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.

[A later fix](push-follows-only-one-reset.md) covers several moves.
