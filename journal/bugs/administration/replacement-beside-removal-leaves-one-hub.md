# A replacement beside a removal left one hub

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `replace-hub` of a live hub overlapped a `remove-hub` from another copy of the directory. One member remained, and no push was acknowledged.

**Cause.** Only `remove-hub` took the lock that orders removals.

**Fix.** The removal step of a replacement takes it too, unless the hub is full or recovering: no other removal counts on that one.

**Cost.** That step needs a leader before it starts.

**Test:** `removals::replacement_of_a_live_hub_waits_for_the_lock_of_another_removal`.
