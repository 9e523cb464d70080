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
| **Without P-384, and a budget for dials** | RESULTS |

## The budget

A leaf has a token bucket of three dials, which its identities and its fetches share. It earns one in 30 s, and one for 50 acknowledgements. Only a dial that slowness causes is charged, and a round of hedged fetches counts as one.
Without a dial in the budget, a push or a fetch waits 2 s before it tries another hub, and the leaf does not return to its first hub.

- **Leaving a dead, silent or lagging hub is free.** One budget for everything would be simpler, but a leaf on a noisy machine spends its dials on false alarms, and would then wait 2 s for a paused hub.
  We feared that throttled hubs would look silent. They caused 40 of 220 moves in one run, and silence has its own backoff.
- **No refund for a move that helped.** The hubs' quotas run out at different moments, so another hub is often faster by chance. Judging one answer would keep the leaves moving.
- **A signal from the hubs** that all are overloaded would stop the first three dials too. It needs a new message and a measure of overload, and the budget alone reached the range of leaves that cannot move.

A leaf closes its unfinished dials when its own hub answers, and a hub skips the handshake of a client that has left. The longer its queue, the more it skips.

**Cost.** A leaf that has used its dials no longer hedges past a stall of under 200 ms. A client that offers only P-384 cannot connect.

**Tests** in weir-sync: `leaves_make_few_connections_if_every_hub_is_short_of_cpu` and `a_leaf_that_has_used_its_dials_still_leaves_a_dead_paused_or_hung_hub`.
