# Removed hubs came back and acknowledged a push

**Found by** two independent testers (models). The first saw the acknowledgement, and the second the loss.

Two hubs were removed with `--force` while they were down. When they started again, each was the other's second copy. They acknowledged an HTTP write that no member ever got.

**Cause.** A member refused them with a text, which they only logged. A hub with the later name also waited 5 s before it tried to connect.

**Fix.** The member sends the signed revocation before it refuses. The hub applies it, passes it to its peers and records it in its position file. Every hub now dials an absent
member after 0.5 s, which is inside the second for which a start waits for absent peers.

**What remains.** Removed hubs that reach no member, or only after that second, serve until they do. They have the same state as two members in a partition, which must
acknowledge pushes. An isolated hub admits a revoked one for the same reason: nothing that it holds or can receive differs from the run in which that hub was not revoked. Only a
majority for every push would exclude both, and pushes are promised to work on any two hubs.

That now needs `--force`. A plain removal ignored the hubs that had not applied it; it now succeeds only once the removed hub or every other member has
([removal-leaves-one-copy.md](removal-leaves-one-copy.md)). `--force` cannot wait for them, since it exists for two hubs that do not answer. Nor may members take a revoked hub's
copy afterwards, since a leaked key is revoked the same way.

**Cost.** One more message in the wire protocol, and more connection attempts to a dead hub. Not measured.

**Tests.** `revoked_hubs_that_reach_a_member_never_serve` in `crates/weir-sync/tests/protocol/administration.rs`, and
`hubs_that_were_removed_while_down_acknowledge_nothing_when_they_return` in `crates/weir/tests/e2e/former_members.rs`.
