# One isolated voter blocked the removal of another hub

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With one of five voters cut off, `remove-hub` of a live hub timed out although the others had committed it. With that voter dead it succeeded.

**Cause.** The command waited for every voter that answered it to show the change.

**Fix.** While there is a leader, it ignores an isolated voter that follows none.

**Cost.** That voter is now treated as a dead one was.

**Test:** `former_members::live_hub_is_removed_beside_an_isolated_voter`.
