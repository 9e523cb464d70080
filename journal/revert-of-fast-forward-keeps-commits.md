# Reverting a fast-forward landing undoes only its last commit (open)

**Found by** an independent tester (a model).

**How it shows.** Two commits on `main` are pushed together while the tip stands still. `revert LANDING_ID` undoes the second only. Had the tip moved, the
landing would be a merge, and its revert would undo both.

**Cause.** A fast-forward has no manifest of its own, so its id is that of its last commit. The same `revert ID` must undo only that commit for a user who names
it as a commit, as in `revert HEAD`. Knowing the previous tip would not tell the two apart, and a refusal would hit both.

**Attempt.** A leader that merged every source of several commits, other than imported ones, gives such a landing its own id. It broke the documented rule that a
descendant of the tip becomes the tip: the leader's test of that rule failed, as did an HTTP test and two tests of `log`. It was undone.

**Test:** the expected failure `known_issues::landing::revert_of_a_landing_id_undoes_every_commit_of_a_fast_forward`.
