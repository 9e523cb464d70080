# A shortage of CPU costs throughput in proportion

## The problem

Three hubs and 200 scoped leaves complete about 400 handoffs and 110 landings in 10 s. Each hub is then capped, by a cgroup's quota, at a share of the CPU time that the busiest one used.
With 0.5.0 a cap of 60% left 11 to 26% of the handoffs. Leaves that knew only one hub's address, and so could neither move nor hedge, kept 75 to 88%. So the leaves caused most of the loss.

A slow answer made a leaf dial another hub after 30 to 350 ms. Every timeout doubled after a move, and shrank again after one fast answer, which a throttled hub gives in each period of its quota.
A dial that led to no move changed nothing. Leaves moved 560 to 710 times in 25 s. At a cap of 40%, TLS took 66% of a hub, against 8% at 80%.

Each handshake also used P-384, which rustls prefers whenever both sides list it, and for which ring has no assembly: 1.2 to 1.9 ms of a hub, against 0.3 to 0.8 with X25519.

## Options

All figures are from a busy shared machine, with the hubs and leaves on six cores of their own.

| Option | Handoffs at a cap of 60% |
|---|---|
| 0.5.0 | 11 to 26% in six runs, and 13% in one more |
| Listing X25519 first | No change: the hub sends a HelloRetryRequest for P-384 |
| Without P-384, alone | 13, 73 and 79% |
| No moves or hedges at all | 75 to 88%. It gives up failover |
| Without P-384, and a budget for the dials that slowness causes | 78, 27 and 78%. At a cap of 40%: 11% |
| **Without P-384, and a budget for every search** | 85, 73 and 82%; no handoff took over 1.2 s. At a cap of 40%: 38%, where leaves that cannot move keep 34 to 40% |

## The budget

A leaf has a token bucket of three dials, which its identities and its fetches share. It earns one in 30 s, and one for 50 acknowledgements. A search, a move and a round of hedged fetches cost one each.
Without a dial, a hub must stay suspect for 0.5 s before a search, and each dial that the leaf owes doubles that. A fetch then waits 2 s, and the leaf does not return to its first hub. Replacing a closed connection is free.

- **The first version let a leaf leave a silent or lagging hub for free,** so that false alarms on a noisy machine could not slow a real failover. We guessed that silence's own backoff would do.
  At a cap of 40% it did not: throttled hubs look silent and lose their peers, and that caused 254 of 413 moves. So an empty budget delays a search, and does not forbid it. A leaf without debt still leaves a paused hub within a second.
- **Identities follow for free.** When a hub pauses, all of a leaf's identities suspect it at once. After the first has found a better one, the others pay nothing for 5 s.
- **No refund for a move that helped.** The hubs' quotas run out at different moments, so another hub is often faster by chance. Judging one answer would keep the leaves moving.
- **A signal from the hubs** that all are overloaded would stop the first three dials too. It needs a new message and a measure of overload, and the budget alone reached the range of leaves that cannot move.

A leaf closes its unfinished dials when its own hub answers, and a hub skips the handshake of a client that has left. The longer its queue, the more it skips.

**Cost.** A leaf that has used its dials no longer hedges past a stall of under 0.2 s. A client that offers only P-384 cannot connect.

## A failure does not use that budget

With one budget for every search, a leaf that had spent it on false alarms took up to 8 s to leave a paused hub. A test in virtual time, of three shared leaves with six identities each, also found that an identity's
landing waited 2 s for a paused hub with a full budget: only an unanswered push made that hub's silence count.

| Option | Verdict |
|---|---|
| Failures are free | The first version above: throttled hubs look silent and lagging |
| A second token bucket for failures | Not built. It refills during an overload too |
| A standby connection | Not built. A shared leaf would need one for each identity |
| **A backoff for failures, which 10 s without such a suspicion reset** | Chosen. In an overload the suspicions never pause, and a single fault follows a quiet period |

Each identity would have raised that backoff in turn. So once one has left a hub for a failure, all leave it, and the leaf does not return for 30 s. A lossy hub seems healthy between its losses, and used to get its leaves back after 2.5 s.

| The slowest request in the 20 s after the fault, in s | Before, in 8 runs | After, in 24 |
|---|---|---|
| Killed | 0.04 | 0.36, for an election that only the added seeds met |
| Paused, or unreachable | 2.06 | 0.58 |
| Cut off from its peers | 0.77 | 0.59 |
| Loses 20% of its packets | 1.95 | **2.03;** over 1 s in 9 runs |
| Loses 5% | Not run | **1.57;** over 1 s in 3 runs |

**A lossy hub still misses the second.** That model delays a connection by at least 200 ms for each loss, and has no fast retransmit. The slow requests are landings and confirmations, which wait on the links between hubs while the leaf hears its own.
A hub could set its lagging flag when most peers' heartbeats have gaps. That was not built, since a shortage of CPU makes the same gaps. With real TCP, [a leader with 20% loss](leader-placement.md#result) cost 0.22 s.

At a cap of 60%, on two cores that hubs and leaves shared, 83% of the handoffs completed, and 63% in a run on a busier host, where leaves that cannot move kept 56%.

## A hub paces its handshakes

Leaves of 0.5.0 have no budget. A fixed limit on handshakes would slow the failover of a dead hub's leaves, and a share of the cores means nothing under a quota.
But a handshake never blocks, so its wall time beyond its CPU time is the time that the hub had no processor. Later handshakes wait three times as long as that, after the first 100 ms.

| Leaves of 0.5.0, at a cap of 40%, alternately | Handoffs completed |
|---|---|
| Without pacing | 11, 12 and 9% |
| With it | 29, 32 and 21% |

**Cost.** A hub cannot tell a peer from a leaf before the handshake, so a peer that reconnects waits in the same queue.

## The soak

A short soak passed with every hub capped at 60% of the busiest one's CPU for 60 of its 200 s: 150,000 pushes on 6,000 files, on tmpfs, with no failure or violation in 14,950 landings and 563 checkouts.
Each hub was throttled in over 90% of its periods. The slowest acknowledgement rose from 0.1 to 1.0 s and the slowest landing from 0.15 to 2.4 s, and both were back within 30 s.
The hubs kept up, because larger batches cost less for each push. So this does not show what a hub does when it cannot.

**Tests** in weir-sync: `leaves_make_few_connections_if_every_hub_is_short_of_cpu` and `a_leaf_that_has_used_its_dials_still_leaves_a_dead_paused_or_hung_hub`, and landing/hub_faults.rs, whose `WEIR_TEST_SEED_COUNT` adds seeds.
