# A delta on a destroyed blob blocked its whole stream

**Found by** an independent tester (a model). One hub lost its disk, and the first version of a file had a flipped bit on the others. The salvage gave that
blob up, but the empty hub stayed `recovering` and full clones timed out, although `main` did not use the file.

**Cause.** The batch with the second version was intact, so no sender treated it as lost. The receiver could not verify the delta, and waited for its base without end.

**Fix.** A receiver whose stream has been blocked for 2.5 s requests another copy of the batch, and takes one that differs. The sender replaces a delta
on an unreadable base with a whole record. If it cannot read that either, a hub leaves the delta out, but only once it has given the base up by the
salvage's rule. The delta joins the note of unreadable artifacts, so later versions follow without a wait, and all are replicated after a repair.

**Attempts.** The first version asked for each later version only at its next 2.5 s interval if the versions alternated between streams; 40 versions did not
finish in 60 s. Each changed copy now makes every blocked stream ask at once. Rejected on paper: letting the receiver drop the delta after a timeout, since a
leaf cannot know whether a dead hub has the base; and finding dependent batches during the salvage, since summaries do not name bases.

**Cost.** No new message or format. A stream that waits over 2.5 s for a base for any reason gets that batch again. The copies of one batch can differ between nodes.

**Test.** `lost_batches::deltas_on_a_destroyed_blob_block_no_stream`, with two and three hubs, 40 versions, a new leaf and a later repair.
