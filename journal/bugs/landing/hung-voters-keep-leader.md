# Voters that could store nothing kept a leader

**Found by** an independent tester (a model), for hung disks. Another read from the code that hung tip logs do the same. The case of full disks came up during the fix.

With the disks of three of five voters hung, each landing waited for its whole timeout, `cluster status` named a leader, and `WeirNoLeader` could not fire.

**Cause.** A response to a heartbeat attests nothing that is stored, so it never waits for a flush, and those voters counted for the leader's majority. A request that a leader has accepted has no timeout, since its merge may be slow.

**Fix.** A hub whose store or tip log has had a flush running or failing for 5 s steps down and sends no Raft message, so the others treat it as dead. Raft tolerates lost messages, so no rule of safety changes. The hub still
receives heartbeats, and forwards its clients' requests to the leader. A hung tip log now shows as `flush_error`, and makes the hub unhealthy as a hung store does.

A leader that commits nothing for 5 s, for any other cause, refuses every request but the confirmation of tips. That covers a majority with full disks.

| Rejected | Why |
|---|---|
| Only the leader steps down | Voters whose tip logs work would elect it again at once |
| Voters with full disks fall silent too | They can still confirm tips, and commit their replacement by learners |
| The stalled hub ignores the messages that it receives | It would know no leader, and fail its clients' landings although its store works |

**Cost.** While a majority of the voters is stalled or dead, `pull` cannot confirm the tips; a stalled voter used to count for that. Speed was not measured.

**Tests.** In `crates/weir-sync/tests/protocol/landing/disk_faults.rs`: `landing_fails_and_no_hub_leads_while_a_majority_of_disks_hangs`,
`landing_fails_and_tips_are_confirmed_while_a_majority_of_disks_is_full` and `follower_whose_tip_log_hangs_says_so_and_forwards_landings`.
