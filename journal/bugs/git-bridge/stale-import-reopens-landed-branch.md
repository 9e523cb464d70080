# An import from a clone that was behind reopened a landed branch

**Found by** an independent tester (a model), as a regression of [the fix for rewound branches](import-ignores-rewound-branch.md).

**How it showed.** A branch was imported, continued by `git push`, and landed. Repeating the import of the unchanged repository reopened it at its first commit, without a warning.

**Cause.** The import took the branch for rewound unless weir had closed or continued that very commit.

**Fix.** A landing or `weir close` of any descendant also means that git is merely behind.

**A first version** looked only at closed heads. The leader closes a source about 0.1 s after its landing, and the tester's script hit that gap in most runs of a release build.
An open head now counts too if it is the source of a landing on the mainline of a protected branch. Ancestry alone would not do: a merge in git closes nothing, and git may rewind that branch.
An import on a leaf that shows no landing yet precedes the landing, and warns of the second head.

**Cost.** One ancestry query for each such head, and a walk of the mainline for one that a tip contains, only when git's commit is no longer a head. It was not measured.

**Test.** `an_import_that_is_behind_does_not_reopen_a_branch_that_was_closed_at_a_later_commit`, in crates/weir-git/tests/bridge/increments.rs. It failed without the fix.
`an_import_that_is_behind_reopens_a_merged_branch_only_if_it_has_not_landed`, in landed_branches.rs, covers the gap.
