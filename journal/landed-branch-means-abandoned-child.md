# A landed branch meant a closed child of its landed commit (partly open)

**Found by** an independent tester (a model).

**Symptom.** A task's last commit was closed, and its parent landed. `checkout task`, a commit and `land` put the closed work on `main`.

**Cause.** The source had a child, so the leader did not close it, and no head recorded its landing. A closed descendant also took precedence over a landed head.

**Fix.** The leader also closes a source whose children are all abandoned. Only a landed or deleted head takes precedence over a landed one.

**Cost.** For a landed source that is no head, the leader lists its branch's heads and walks down to it.

**Open.** If the child is closed after the landing, no head records that landing, and the name means the closed commit, as for any closed branch. Closing every source would add a head to each stacked
task; that was not built. `landed_branch_does_not_mean_a_child_that_was_open_at_the_landing` is expected to fail.

**Test.** `landed_branch_does_not_mean_a_closed_child_of_its_commit` in crates/weir/tests/e2e/git_server/branches.rs.
