# Two rolled-back hubs landed a deferred write that had been refused long ago

**Found by** a model, as the limit of [the fix for one hub](snapshot-lands-old-refused-write.md).

**How it showed.** Two of five hubs started on snapshots, of which one had the write's entry. They met before they reached the others, which had dropped its refusal. The write landed.

**Cause.** A rolled-back hub discards only the entries that it started with, and the second hub had got this one from the first.

**Fix.** A hub that knows of its rollback sends no entries until it has the refusals of every peer. Its recovery waits for those peers anyway.

**Cost.** None measured. Two hubs that are rolled back with their position files do not know of it, which the README lists.

**Test:** `two_rolled_back_hubs_send_each_other_no_deferred_write_whose_refusal_is_dropped` failed before.

**A regression,** which a second tester (a model) found: if the absent peer was removed instead, no event released the entries, and the write stayed a fork once that hub was gone too.
The hub now checks every 100 ms while it withholds any (`a_rolled_back_hub_sends_its_deferred_landings_once_the_absent_peer_is_removed`).
