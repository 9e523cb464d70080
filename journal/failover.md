# Leaving a bad hub within a second

## The problem

T4 allows a handoff of 1 s after the busiest hub is killed, paused or cut off. A killed hub resets its connections. A paused one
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
