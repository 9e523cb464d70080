# A power loss broke the git server's mirror

**Found by** an independent tester (a model), who shut down an ext4 file system without a flush.

**Symptom.** After a loss within about 5 s of a push, every fetch and push failed with `nonexistent object`. After one within about 30 s of the first start, the server failed with `not a git repository`. Only deleting the mirror helped.

**Cause.** git syncs a pack, but not the directory into which it links it, nor `HEAD` and `config`. The id map, which the mirror trusts, was durable first, and so was the removal of the marker `weir-incomplete`.

**Fix.** An export syncs the directories of packs, loose objects and LFS objects before the id map, and a new repository before it removes the marker. A merge of packs syncs before it deletes the old ones.

**Cost.** Two or three more fsyncs for a small export, four for each LFS object, and seven for a new repository. Not timed.

**Test.** `external_tools_show_that_an_export_syncs_its_objects_before_it_records_them` in crates/weir/tests/e2e/git/durability.rs, which reads the system calls. No test cuts the power.
