# A cherry-pick of a rewound git branch took nothing (partly open)

**Found by** an independent tester (a model).

**Symptom.** `weir cherry-pick BRANCH` said that the tree had the changes, and `weir revert` that it had none. The branch's landing had the author `weir`.

**Cause.** The name means the empty manifest that points at git's commit.

**Fix.** Picks and the author of a landing skip such manifests.

**Rejected.** Giving them the commit's author: their ids would change, so a repeated import would no longer find the stored ones.

**Cost.** A scoped leaf may fetch one more commit.

**Open.** `weir show` and `BRANCH~1` still count the manifest, as `weir log` does. `parent_of_a_rewound_branch_lacks_its_commit` is expected to fail.

**An attempt** made each step of `~N` skip such manifests. `task~1` was then git's parent, on a full leaf and on a scoped one with a history of four commits. It was not kept: `REV~N` would disagree with the `parents` that `show`, `log` and HTTP report,
`show` would still list no change, and every script that adds one `~1`, as the README advises, would silently get an older commit.

**Test.** `rewound_branch_is_picked_and_lands_with_the_author_of_its_commit` in crates/weir/tests/e2e/git_server/branches.rs.
