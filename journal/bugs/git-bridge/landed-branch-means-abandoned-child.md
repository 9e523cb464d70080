# A landed branch meant a closed child of its landed commit

**Found by** an independent tester (a model).

**Symptom.** A task's last commit was closed, and its parent landed. `checkout task`, a commit and `land` put the closed work on `main`.

**Cause.** The source had a child, so the leader did not close it, and no head recorded its landing. A closed descendant also took precedence over a landed head.

**First fix.** The leader also closed a source whose children were all abandoned. That missed a child that was closed after the landing, and the name kept its old meaning for 0.1 s after the answer,
in which the next command could check it out.

**Fix.** The leader closes every source on an unprotected branch, which gives the same manifests as a landing followed by a commit. If the source has a child, the answer waits for that. If its children were abandoned,
`weir land` then pulls, or on a scoped leaf fetches that branch. Only a landed or deleted head takes precedence over a landed one.

**Cost.** One closed head, and one more round of storage before the answer, for each landed source with a child. The first leader after an upgrade also closes the earlier ones. Neither was measured.

**Tests.** `source_with_a_child_is_closed_before_its_landing_is_answered` in weir-landing. `landed_branch_does_not_mean_a_closed_child_of_its_commit`, which no longer polls, and
`landed_branch_does_not_mean_a_child_that_was_open_at_the_landing` in crates/weir/tests/e2e/git_server/branches.rs.

**On a scoped leaf** that pull brought nothing, since it follows no closed head. Without a daemon, `weir cat` of the branch then read the abandoned commit. A model found that when it looked for a test
that fails without the pull. `landed_branch_does_not_mean_a_closed_child_of_its_commit` now has such leaves. `land_waits_for_the_closing_manifest_of_an_abandoned_source` slows the hubs' links
for a full leaf. It depends on a race only to fail: with a quarter of its rounds, it failed in 1 of 3 runs without the pull.
