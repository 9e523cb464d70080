# A backup omitted a push after the removal of a dead hub

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Two cut-off hubs acknowledged a push. One died and was removed. `backup create` succeeded without the push.

**Cause.** A backup tolerates one absent hub, since each push is on two. The removed hub no longer counted as absent.

**Fix.** That removal now [needs `--force`](../administration/removal-of-isolated-hub-loses-push.md). After it, a backup ends with exit status 4 if the absent hub answers as isolated and may hold a last copy.

**Cost.** While one hub is absent, a backup asks it once more, for up to 2 s. It also fails beside an isolated hub that has missed a removal.

A plain removal now [leaves no last copy](../administration/removal-leaves-one-copy.md). After `--force`, which gives up such pushes, a backup still succeeds without one whose last holder does not answer.

**Test:** `former_members::backup_fails_while_an_isolated_hub_has_the_last_copy_of_a_push`.
