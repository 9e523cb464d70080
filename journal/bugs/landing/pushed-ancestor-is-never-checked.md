# A git push waited for a check that no CI runner would start

**Found by** an independent tester (a model).

**Symptom.** A user pushed `feature`, and then its parent commit to `main`, which required a check. Every such push was refused as pending.

**Cause.** The commit was stored already, on `feature` and with a child. So it was no head, and runners check only open heads.

**Fix.** If a landing is pending and no open head stands for the commit, the git server adds an empty fork of the target that points at it. The next push tries that fork as a source too.
If the commit lands with a check of its own, the server closes the fork.

**Cost.** One more write in that case. The fork stays open if the commit lands only as an ancestor of another: `weir close` ends it.

**Test.** `pushed_commit_that_a_branch_continues_becomes_a_fork_until_its_check_passes` in crates/weir/tests/e2e/git_server.rs.
