# A second `reclone` of a read-only leaf asked for a write token

**Found by** an independent tester (a model).

**Symptom.** A mounted tree had restored a file from history outside the leaf's scope. `reclone` kept it, and the next one failed with "the token is read-only".

**Cause.** `reclone` copied such contents through the new store's outbox, and begins with a push of the old outbox.

**Fix.** They are stored as fetched artifacts are, outside the outbox. The hubs have them: they either sent them, or acknowledged them in that push.

**Cost.** None. A leaf that an earlier release left in that state still needs a write token once, or a new clone.

**Test.** `read_only_leaf_reclones_beside_a_mounted_tree_with_a_restored_file` in crates/weir/tests/e2e/working_tree/mounts.rs.
