# After a restore, `push` accepted a blob that one hub held

**Found by** the author of [the fix for commits](../replication/push-after-restore-accepts-one-copy.md), by reading.

**How it showed.** In a protocol test, a restore lost a blob that no manifest references, as after `blob put`, and another client sent it to one hub. The leaf then took its write as acknowledged.

**Cause.** In a new epoch the leaf pushed only its manifests again.

**Options.** Pushing every write without a manifest again would resend the content of all large commits, which the outbox cannot tell from `blob put`.

**Fix.** If the audit of a new epoch finds such a write present, it ends only after an empty listing, which a hub holds until a second hub has all that it has.

**Cost.** Once after each restore or rebuild, such a leaf's push also waits for the pushes of others that its hub has not replicated yet, as a pull does. It was not measured.

**Test:** `a_lost_blob_that_another_client_has_sent_to_only_one_hub_is_not_acknowledged` in weir-sync failed before.
