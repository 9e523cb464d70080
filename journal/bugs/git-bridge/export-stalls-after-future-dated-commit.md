# An export did not move a branch whose commit was dated in the future

**Found by** an independent tester (a model).

**Symptom.** An imported commit was dated ten minutes ahead, and agents added ten commits. `weir git export` left git's `main` where it was, and warned that it had commits that weir lacked.

**Cause.** Ancestry was tested with `git rev-list OLD --not NEW`. That walks by commit time, and gives up five commits after only older ones remain.

**Fix.** `git merge-base --independent`, whose result does not depend on times. An export's other such walk only decides whether to list the whole history, and errs towards doing so.

**Cost.** None.

**Test.** `a_branch_moves_forward_from_a_commit_that_is_dated_after_its_descendants` in crates/weir-git/tests/bridge/exported_refs.rs.
