# A branch's event stream stayed silent on hubs without a majority

**Found by** a model, as a lead from [the same fault on a full hub](event-stream-of-full-hub-stays-silent.md). The test below reproduced it on real hubs.

**How it showed.** Two of five hubs reached only each other. They acknowledge pushes, so they count as serving, but get no new tip. A follower of `main` there got only keep-alive comments, and had no reason to try another hub.

**Cause.** A stream ended only on a hub that was full, stalled or without any peer.

**Fix.** A branch's stream treats 2.5 s without a majority of the voters as an isolation. The timeline's stream continues, since pushes still arrive.

**Cost.** While no majority is up, a follower of a branch gets retryable errors instead of waiting. That would have ended the example CI runner, so the example client now keeps reconnecting once [a hub has answered](../testing/ci-runner-ends-without-majority.md).

**Test.** `http::events::a_hub_without_a_majority_ends_and_refuses_only_branch_streams`.
