# Leaving a bad hub within a second

## The problem

The target allows a handoff of 1 s after the busiest hub is killed, paused or cut off. A killed hub resets its connections. A paused one
keeps them open and even accepts new ones. One that is cut off from its peers answers at once, with stale data. So detection must
take well under a second, on machines where a leaf can itself be off the processor for that long.

Figures are in virtual time, from `crates/weir-sync/tests/protocol`, with 12 hubs and both leaves on the broken one.

| Hub | Handoff p50 / max |
|---|---|
| Healthy | 10 / 10 ms |
| Killed | 20 / 20 ms |
| Paused | 317 / 366 ms |
| Cut off from its peers | 364 / 414 ms |

## Options

- **Close on a timeout, then connect elsewhere.** A false alarm is an outage, so the timeout must be long. Not built.
- **A standby connection for each leaf.** It saves the handshake, which is the 10 ms between the first two rows, and costs 3,000
  more connections. Detection is the other 97% of the paused case. Not built.
- **Send each push to two hubs.** It hides a pause for writers only, and puts most pushes into two streams, and so twice into
  every feed. Not built.
- **Connect elsewhere while keeping the suspect hub, and move only to one that says it is serving.** Chosen. A false alarm costs
  a handshake, so the timeout can be 350 ms. Attempts overlap, because the next hub may be paused too, and a short limit on each
  attempt would lock out a distant leaf.

Short timeouts can feed an overload: every move sends the pushes again. So the timeout for answers doubles with each move, a node
does not count its own pause as the other side's silence, and part of a frame counts as a sign of life. Without that last rule, a
frame that takes over 5 s on a slow link would close the connection every time.

## The slow hub

We assumed that heartbeats and the isolated state covered a slow hub. A test with congested links into one hub showed otherwise:
bytes kept arriving, so the hub was serving, and it kept sending heartbeats, so its leaf stayed. The leaf saw a commit after 18 s.
The hub could not even see its backlog, because the peers' vectors were queued behind the data.

- A leaf could move when a `wait` lasts long. But an agent may wait for something that nobody has pushed yet.
- Timestamps in heartbeats would measure the link, but not a slow disk.
- The hub asks each peer for its vector and times how long it takes to hold it durably. This needs no new message, and measures
  the staleness itself. The same test takes 0.73 s.

A hub calls itself lagging only if most peers are late, since one peer with a slow link looks late to everyone. It tells its leaves
only if some peer is not lagging, or a general overload would send 3,000 leaves round the hubs.

## Returning

After a restart a hub has no leaves. Each leaf remembers its first choice, which is random unless configured, and tries it again
with backoff and jitter. That restores the even spread with no coordination. When one of five hubs dies, its 200 leaves are on the
other four within 20 ms, between 30 and 70 on each.

## Leaving sooner when something waits

A paused hub cost every handoff through it 350 ms. Sending the push to a second hub as well is safe, since pushes are idempotent, but the
receiver's feed would need a second subscription too, and a move does both for the price of a handshake. What costs is a false alarm among
250 leaves at once. So only a leaf with a push, a request or relayed leaves waiting suspects its hub early: after 200 ms in which nothing at all
arrived. A shorter time needs faster heartbeats, which are up to 125 ms apart. A hub that is slow but audible keeps the old timeout.

| Handoffs, in ms | 350 ms for all | 200 ms while waiting |
|---|---|---|
| Virtual time, from the pause: p50 / max | 317 / 366 | 266 / 267 |
| 4 hubs and 15 leaves on real machines: p95 / p99 | 166 / 377 | 134 / 239 |
| Of about 1,650 handoffs, those over 200 ms | 63 | 33 |
| Moves, returns included | 28 | 27 |

The real runs are one each, of 20 s at 5,000 pushes a minute, in which each hub was paused once for 1.5 s. A hub that is cut off only from its
peers still answers, and still costs 364 ms. We left that alone: its own timeout for its peers decides, and a false alarm there moves all its leaves.

## Hedging a push

A hub that stalls for 100 ms now and then holds a twelfth of all pushes, and so decides their p99, but no timeout above noticed it. The options:

- **Send the push to a second hub, and stay with the first.** Not built. The leaf later asks its own hub for a version vector that covers its acknowledged
  writes, and that hub might not have appended a write which another acknowledged. The landing that follows would also go to the stalled hub.
- **Start the usual move sooner.** Chosen: after four times the usual latency, and at least 30 ms. The leaf moves only if the push is still unanswered when
  the other hub's welcome arrives, so a false alarm costs a handshake. It moves once for each answer, and never while it has bulk data to send.

Four hubs on real machines, of which one was paused for 1 s in every 4, with about 970 pushes a run:

| Alternated | p50, ms | p99 | Slowest |
|---|---|---|---|
| Before | 8.4, 8.1, 8.8 | 19, 22, 20 | 223, 224, 225 |
| Hedged | 8.4, 8.1, 9.2 | 23, 17, 23 | 54, 53, 53 |

The p99 did not change, because only a leaf's first push meets each pause. The two builds also differ by unrelated commits. When every hub's flush takes 100 ms, a leaf moves once in ten pushes, since its average then adapts.

## A split of the hubs

With the 12 hubs split in halves that all leaves reached, a receiver fetched its commit from the other half at once. Its next push was the problem: its own hub lacked the parent and the delta bases, and got them from the
leaf one healing round at a time. A `pull` moved a leaf to the side with the leader, and the return to its first hub soon moved it back.

| Option | Verdict |
|---|---|
| Heal faster from the sender | Not built. Every second handoff would still carry `main`'s progress through a leaf |
| Move to the hub that had the fetched commit | Not built. Leaves would cross at every second handoff, and a merge of `main` needs both sides |
| **A hub that reaches no majority of the voters sets its lagging flag** | Chosen. The leaves gather on one side within a second, and nothing new is written on the other |

| 130 agents, 1,200 pushes a minute, a split of 40 s | Acknowledgement p99 of each 10 s, ms | Handoff p99, ms |
|---|---|---|
| Before | 1,188; 2,589; 5,391; 2,506 | A failure; 2,694; 5,466; 2,566 |
| After | 217; 44; 114; 34 | 338; 321; 175; 260 |

If most voters are dead, every hub sets the flag, and 3,000 leaves would dial forever, and refuse to leave a broken hub for a working one. So a search that meets a lagging hub twice ignores the flag for about 30 s.

## Resets and relays

Three more cases are now tests in virtual time, and needed no change. When the connections of 3,000 leaves are reset at once, with pushes waiting on both
sides, every leaf has everything within 150 ms, after one failover; that charges nothing for TLS handshakes. A killed or paused relay costs each of its leaves
one failover, and a fault of the relay's hub none. A leaf that stops reading is sent one credit window, and its neighbour gets the rest of the link.
