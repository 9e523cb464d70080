# The leadership moves to a voter with better links

## The problem

Raft keeps a leader that a majority hears. With 12 hubs behind a router that drops and delays packets, 0.5.0 had these landings, as p50 / max in seconds over 15 s:

| The leader | Landings |
|---|---|
| Has no fault | 0.06 / 0.11 |
| Loses 20% of its packets | 0.30 / 2.4 |
| Has a round trip of 250 ms | 0.58 / 0.9 |
| Is cut off from two voters; from all learners | 0.08 / 4.1; 8.3 |

A hub that was cut off only from the leader answered every HTTP landing with 503.

## Options

| Option | Verdict |
|---|---|
| Forward requests through a third hub | Not built. It has to carry fences and revocations, the hub still hears no commit, and a lossy or distant leader stays |
| Transfer when commits are slow | Not built. The leader cannot tell whether its own links or the voters' disks are slow, and it commits quickly while it is cut off from all learners |
| The kernel's round trip and retransmissions | Not built. A proxy hides them, and the simulator has none |
| All hubs measure all links, always | 132 probes every 100 ms for 12 hubs, for a rare fault |
| **The leader probes the members, and asks the voters to do so only while its own links are poor** | Chosen. One rule covers loss, distance and broken links: if one link is broken, every other voter reaches all hubs |

The probes share the connection with batches and Raft messages, so they see the same retransmissions and queues. They are not stored or forwarded, so they need no finalization.

## Against needless transfers

A transfer abandons the running merges, so a leadership that keeps moving would land nothing large.

- **A dead hub** looks cut off to the leader, and a voter's last contact with it may be more recent. So a voter counts only probes that it sent after it was asked.
- **A lossy follower** has gaps of 600 ms on one link while another is clean. The first version transferred four times in 20 s for one with 5% loss, and twice more after it had left a lossy leader. A link with late answers now counts as cut off only after 2 s.
- **One pause of the leader's process** delays one probe on every link, so the longest of ten is left out.
- **Load follows the role.** A leader whose links were slow from the start waits 10 s, and each transfer doubles a hub's wait. In virtual time that gives at most six transfers in the first minute.
  That was not enough: an overloaded leader took 74 ms to answer probes, and its one transfer let a backlog of seconds build up. So a leader with 128 unanswered landings does not transfer for speed.

## Result

The same router, 12 hubs and 8 pairs of leaves, on a busy shared machine. One run of 15 s each, whose record broke no promise:

| The leader | Landings, p50 / max in s | Slowest handoff | New terms |
|---|---|---|---|
| Has no fault | 0.03 / 0.05 | 0.06 | 0 |
| Loses 20% of its packets | 0.03 / 0.22 | 0.09 | 2 |
| Has a round trip of 250 ms | 0.03 / 0.56 | 0.30 | 1 |
| Is cut off from one learner; two voters; all learners | 0.03 / 0.42; 0.05; 0.60 | 0.08 | 1 |
| Loses packets over 1,400 bytes, which took up to 5.9 s | 0.03 / 0.56 | 0.06 | 1 |
| Is capped at 0.5 Mbit/s, which took up to 4.6 s | 0.04 / 0.59 | 0.10 | 1 |
| Is killed; paused | 0.03 / 0.05; 0.22 | 0.07 | 1 |
| Has a follower that loses 20% | 0.04 / 0.06 | 0.08 | 1 |

The last transfer was needless: a link's first long gap cannot be told from a cut.

**Cost.** The leader sends and receives ten small messages a second for each member. A hub that reaches no voter still cannot land, and with several broken links no voter may reach all hubs.

**Tests:** crates/weir-sync/tests/protocol/landing/gray_failures.rs. The simulator's partial partitions and slow links now cause such transfers too.
