# Hubs that were behind accepted revoked tokens

**Found by** an independent tester (a model), for a full disk. The authors' manual listed the emptied and the rolled-back disk.

A hub with a full disk served the repository to a revoked token for as long as the disk was full, although it was connected to its peers. A hub with an empty or old disk gave
such a token its status and metrics until its catch-up reached the revocation, which can take hours. It admitted a revoked hub for as long.

**Cause.** A revocation took effect only when the hub had stored it, in the order of its stream.

**Fix.** Peers send each other the signed revocations and changes of hubs at the start of a connection and as they learn them, and apply them in memory. A hub that knows of a
loss accepts only the token `admin`, which cannot be revoked, until it has those of a serving peer or of every peer. An empty disk knows only the configured tokens, whose
revocations the position file lists, so with that file it need not wait.

Refusing other tokens for the whole recovery was rejected: the metrics of a long catch-up would be unreadable. The position file does not list other revoked tokens, since it is
rewritten every second and their number has no limit.

**What remains.** A hub that is rolled back with its position file, and reaches only peers that missed the revocation too, accepts the token as those peers do
([undetected-rollback.md](../replication/undetected-rollback.md)).

**Cost.** About 100 bytes for each revoked token on each connection between hubs. A hub with an old disk, or on a new machine, that has no serving peer answers 503 to a monitor's token. Speed was not measured.

**Tests.** `a_hub_that_cannot_write_applies_a_revocation_from_its_peers` in `crates/weir-sync/tests/protocol/administration.rs`, and `emptied_hub_gives_a_revoked_token_no_status` in
`crates/weir/tests/e2e/former_members.rs`.
