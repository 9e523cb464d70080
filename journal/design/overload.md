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
A limit on a hub's rate of handshakes was not built. A fixed one would slow the failover of a dead hub's leaves, and the hub cannot tell a peer from a leaf before the handshake. So leaves of 0.5.0 can still overload hubs.

**Cost.** A leaf that has used its dials no longer hedges past a stall of under 0.5 s, and one that owes dials takes up to 8 s to leave a paused hub. A client that offers only P-384 cannot connect.

**Tests** in weir-sync: `leaves_make_few_connections_if_every_hub_is_short_of_cpu` and `a_leaf_that_has_used_its_dials_still_leaves_a_dead_paused_or_hung_hub`.
