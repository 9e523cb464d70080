# A landed branch took a diverged git push, and could not be deleted

**Found by** independent testers (models).

**Symptom.** After a shared branch had landed, an unforced push that lacked its last commit replaced it. A landed branch also stayed fetchable after `git push origin :BRANCH`.

**Cause.** A fetch by name serves the landed commit, but a push was not shown the branch, and the server accepted anything for one without an open head. A deletion closed only open heads.

**Fix.** The protocol does not say whether a push is forced, so pushes are shown the landed branches that clients have [pushed or named](pushes-see-every-landed-branch.md), and git checks them. The server refuses any other diverged push.
A deletion closes the landed commit again, with a later time than the branch's other heads.

**Cost.** A forced push to a branch that is not listed needs a fetch by name, or a second attempt. While the branch is shown, a push of the landed commit itself is up to date, and does not reopen it.

**Test.** `landed_branch_takes_a_diverged_push_only_if_it_is_forced_and_can_be_deleted` in crates/weir/tests/e2e/git_server/branches.rs.
