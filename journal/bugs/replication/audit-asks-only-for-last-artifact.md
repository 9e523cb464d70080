# After a restore, `push` succeeded without sending a lost blob

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `weir blob put new README` came after a backup that had only `README`. After the restore `weir push` succeeded, and every hub answered 404 for `new`.

**Cause.** A leaf asked the hub only for the last artifact of each acknowledged write. A blob implies no other, and a manifest not its siblings.

**Fix.** It asks for every manifest of a write, and for every artifact after the last one.

**Cost.** A large commit's blobs are in writes of their own, so an audit that covers them now sends 33 bytes and costs the hub one lookup for each. A tester measured it once, on a shared machine, with the other fixes of that day: after a commit of 60,000 files, a push without a daemon took 165 ms instead of 70.

**A second case, found by reading.** A blob that preceded a manifest in one write, and that no manifest referenced, was still taken as present. The leaf now asks for every artifact, which costs the same for each blob of a small commit. The test has that case, and failed without the change.

**Test:** `recovery::a_push_repeats_a_write_of_which_the_hubs_have_only_the_last_artifact` in weir-sync.
