# The example CI runner reverted part of a push that never broke `main`

**Found by** an independent tester (a model), on the real programs.

**How it showed.** One push landed two commits: the first added a failing test, and the second made it pass. The runner reverted the first.

**Cause.** The events of a branch are its mainline, which includes commits that landed with a later one. The runner took each event for a tip.

**Fix.** On an event the runner asks for the branch's tip, waits until the stream reaches it, and tests only that. If it fails, the runner goes back through
the untested commits to the newest that passes, and reverts the one after it. It no longer lands a revert that fails the check, which only a policy had
prevented. A replay after a rebuild now tests the present tip, instead of reverting old landings.

**Rejected.** A field in the event that marks tips: hubs keep no history of tips, and one that lags skips some, so the field would differ between hubs.

**Cost.** A tip that is replaced while the runner is busy is tested only if the next one fails. Two more requests for each tested tip.

**Test.** `test_runner_reverts_no_commit_of_a_push_whose_tip_passes`, in examples/test_ci_runner.py. Without the fix the runner tried the revert.
