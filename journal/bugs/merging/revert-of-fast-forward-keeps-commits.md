# Reverting a fast-forward landing undoes only its last commit (open)

**Found by** an independent tester (a model).

**How it shows.** Two commits on `main` are pushed together while the tip stands still. `revert LANDING_ID` undoes the second only. Had the tip moved, the
landing would be a merge, and its revert would undo both.

**Cause.** A fast-forward has no manifest of its own, so its id is that of its last commit. The same `revert ID` must undo only that commit for a user who names
it as a commit, as in `revert HEAD`. Knowing the previous tip would not tell the two apart, and a refusal would hit both.

**Attempt.** A leader that merged every source of several commits, other than imported ones, gives such a landing its own id. It broke the documented rule that a
descendant of the tip becomes the tip: the leader's test of that rule failed, as did an HTTP test and two tests of `log`. It was undone.

**No fix keeps what 0.4.0 documents.** Three of its rules together give this result: a descendant of the tip becomes the tip, `landing_id` is that tip, and `revert ID` undoes the commit ID.

| Rule given up | Ordinary use that breaks |
|---|---|
| The first | The tree stays on the source, so each later push of a lone agent is a merge too. `main` no longer names the pushed commit, and `main~1` skips its parents |
| The second, for the id of a manifest beside the mainline | Programs that check out `landing_id`, tag it, or compare it with the tip |
| The third, by undoing or refusing more | The revert of an id that `commit` or `log` printed, as by the example CI runner, which would remove commits that passed |

**Test:** the expected failure `known_issues::landing::revert_of_a_landing_id_undoes_every_commit_of_a_fast_forward`.
