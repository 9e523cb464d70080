# Batches were confirmed by a sum that a writer could make collide

**Found by** the authors (models), in their own journal; it was not seen on real programs. After a hub is resumed from a memory snapshot, P1 rests on a peer
noticing that it holds another batch under the same number.

**Cause.** The hash was the sum of the ids' first 16 bytes. With many records to choose from, a writer can find two sets with the same sum.

**Fix.** It is the first 16 bytes of the BLAKE3 hash of the sorted ids. Sorting keeps it independent of the order, which a leaf's log can change.

**Cost.** A sort and a hash of 32 bytes for each record, on hubs (not measured). The wire protocol changes; nothing stored does.

**Test.** `codec::batches_whose_ids_have_the_same_sum_have_different_hashes`.
