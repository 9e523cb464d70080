# A plain `remove-hub` gave up landings and pushes

**Found in** the authors' own journal and manual (models).

One hub was down, and another waited for it with an old disk. `remove-hub` of the first, without `--force`, revoked it and rebuilt the group without a majority. A landing or a push that
only those two held was lost, although starting the first hub would have kept it.

**Cause.** The check for a recovering hub applied only to the removal of a live hub. The plan for the voters chose a rebuild before it looked at `--force`, and let one of two voters go
on alone even if it had restarted, and so could not know itself intact.

**Fix.** All three need `--force`, and the error says what that gives up.

**Cost.** Two runbook steps need the option.

**Tests.** `removing_a_dead_voter_beside_a_rolled_back_one_needs_force_and_starts_a_new_epoch` in `crates/weir/tests/e2e/voters.rs`;
`removing_the_absent_peer_releases_a_hub_with_an_empty_disk` and `replacing_its_dead_peers_releases_the_last_hub` in `recovery.rs` beside it. They used to expect the plain command to succeed.
