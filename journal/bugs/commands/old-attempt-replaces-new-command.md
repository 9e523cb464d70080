# The record of an old attempt replaced a new command

**Found by** an independent tester (a model), in the change that made retries independent of `HEAD`.

**How it showed.** After a `land` had timed out and its task was closed, a later `land` on `main` landed the closed task. After a `revert ID` had timed out and
ID was cherry-picked again, a new `revert ID` reported the old commit and reverted nothing.

**Cause.** A record that no retry has consumed stays, and both commands trusted it whatever had happened since.

**Fix.** `land` pulls, and resumes an earlier source only if that is still a head or has landed. `revert` and `cherry-pick` return their earlier commit only if
its files are unchanged. Otherwise each fails once and deletes the record. Deleting records in `close` and `commit` was rejected: another agent can close the
source or undo the revert.

**Cost.** A true retry also fails once if the tree has since merged another edit of the same file. A `land` that is retried from another commit pulls. Not measured.

**Tests:** `retries::land_does_not_finish_an_attempt_whose_source_has_been_closed` and `revert_does_not_return_an_earlier_commit_whose_changes_have_been_undone`.
