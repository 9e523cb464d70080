# An import from a clone that was behind reopened a landed branch

**Found by** an independent tester (a model), as a regression of [the fix for rewound branches](import-ignores-rewound-branch.md).

**How it showed.** A branch was imported, continued by `git push`, and landed. Repeating the import of the unchanged repository reopened it at its first commit, without a warning.

**Cause.** The import took the branch for rewound unless weir had closed or continued that very commit.

**Fix.** A landing or `weir close` of any descendant also means that git is merely behind.

**What remains.** Until the leader has closed the landed source, about 0.1 s, it is an open head, and the import still takes the branch for rewound. The tester's script hits that in most runs of a release build.

**Cost.** One ancestry query for each such closed head, only when git's commit is no longer a head. It was not measured.

**Test.** `an_import_that_is_behind_does_not_reopen_a_branch_that_was_closed_at_a_later_commit`, in crates/weir-git/tests/bridge/increments.rs. It failed without the fix.
