# A delayed copy of a landing protected a branch again

**Found by** a model, by reading, and reproduced by another.

**How it shows.** A client sends `POST /v1/landings`, gets no answer, and repeats it on another hub. An operator then unprotects the branch. The first copy arrives, and the branch is protected again, without its policy. No commit is lost.

**Cause.** An explicit landing protects its branch, and the leader ran one of any age. [Fences](../replication/delayed-request-replaces-newer-value.md) covered only check results, pauses and changes of protection.

**Fix.** The leader answers an explicit landing with a fence if its branch has the record of an ended protection, or an unanswered `unprotect`. A leaf sends it again only while its command waits, and leaves of 0.6.0 do that unchanged.
The hub that has an HTTP request answers 503 if [the request may be older](retransmitted-request-replaces-a-later-result.md) than the last change of protection. It applies after finalization at 0.7.0.
A landing that was waiting at the leader for its source when the `unprotect` arrived gets a retryable error.

The first version broke those leaves: the hub closed a connection that sent a fenced landing without the capability of 0.7.0. A tester (a model) and its author found that with the released binary.
A hub now takes it from any client, and forwards it only after finalization.

**Rejected on paper.** Not protecting a branch whose last tip contains the source misses a first copy that was never repeated, and a deliberate `weir land` would no longer protect.

**Cost.** One more round trip to the leader for a landing that protects a branch again, and one 503 if its HTTP connection has been idle since the `unprotect` or the election. Other landings have none. Not measured.

**Tests.** `delayed_copy_of_a_landing_does_not_undo_a_later_unprotect` sends the copy on a connection that has been idle since before the first landing. `abandoned_landing_does_not_undo_a_later_unprotect` cuts a hub off at 30 moments.
`older_leaf_lands_on_a_branch_that_a_finalized_cluster_has_unprotected` runs 0.6.0.
