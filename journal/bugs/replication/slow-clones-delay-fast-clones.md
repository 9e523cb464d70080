# Slow clones delayed the clones of fast clients

**Found by** a tester (a model), on the real programs. It was a cost of [the bound on unsent replies](unread-replies-unbounded.md), and was never released.

**How it showed.** While 140 clones shared 20 Mbit/s, a local clone of 20,000 files took 14 to 23 s instead of 0.7 s.

**Cause.** Above 384 MiB of unsent replies, the hub paused the transfers of every client.

**Fix.** Up to 544 MiB, a client whose send queues are short may start one transfer at each check, which is at most every 20 ms.

| Limit of that exemption | The local clone, s | The hub's memory under 270 clones, MB |
|---|---|---|
| No exemption | 14 to 23 | 769, 1,000 |
| 768 MiB | 3.1 | 1,310, 1,539 |
| **544 MiB** | 3.1 | 1,157 |

These are single runs on a busy host. In the one with 1,310 MB, beside a build and another test, 7 clones timed out.

**Cost.** That memory. A clone gets about 20 to 50 replies a second during the pause. Several hundred slow clones can fill the margin too, and then all wait as before.

**Tests.** `an_exempt_client_starts_one_transfer_during_a_pause` and `only_clients_that_have_read_their_replies_are_exempt_from_the_pause`.
