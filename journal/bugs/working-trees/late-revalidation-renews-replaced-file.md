# A mounted tree showed an old file after a checkout

**Found by** one failure of `no_reader_sees_an_old_file_or_listing_after_a_checkout_has_returned` under load. Over 200 runs, ten at a time on six cores, did not repeat it. A developer (a model) found
this race by reading. It has that symptom, but nothing proves that it caused that failure.

**Cause.** A checkout only expired the kernel's entries. An entry that was cached between a checkout's transaction and its notifications is expired although it is current, so the next reader
revalidates it. A revalidation holds no lock of the directory. If the next checkout overtook its answer, that answer renewed the replaced entry for a year.

**Fix.** If the kernel has looked a node up more than once, as any revalidation does, its entry is invalidated instead. A late answer then renews an entry that no path reaches.

**Cost.** The checkout itself frees the cached pages of such files. Not measured.

**Test.** `revalidation_that_a_checkout_overtakes_does_not_renew_the_old_entry` in crates/weir-worktree/src/tests/mounted/delayed_replies.rs delays the answer, and read the old content without the fix.
