# Overloaded hubs finish the tasks that they have begun

## The problem

[Five hubs on one core](hub-admission.md#five-hubs-on-one-core) missed most targets at two and four times their capacity. In one more run, a leader resigned with no fault, the next took 4.2 s after a kill, and landings fell from 27 a second to 2.9 and then to none.

A profile at four times the load had no function above 10%. The peers' threads took 34%, the clients' threads and jobs 47%, and the state machines 15%. So the CPU went into pushes that were then stored, but of tasks that never ended, and every message between hubs waited behind them.

## Liveness messages

| Option | Verdict |
|---|---|
| Longer timeouts | Not built. A paused hub would be left later |
| Count any frame from the leader as a heartbeat | Not built. A stalled leader stops its heartbeats on purpose, and still forwards batches |
| A third connection between hubs | Not built. It needs a new lane in the handshake, and would not see the queue of a slow link, by which a leader's links are judged |
| **Read ahead, and let those messages overtake the batches** | Chosen. It changes nothing on the wire |

Appends stay in order: one that overtook its batch would only wait for its manifest, and have it fetched again. Heartbeats and votes already overtake appends that wait, so Raft sees no new order.
Nothing overtakes Synchronize, which may show that the hub's disk is old.

In a run without landings, in which no window applied yet, this alone kept the leader at four times the load, and a kill took 1.2 s. Handoffs still fell to 0.1 a second.

## The window

Its minimum of 1 MiB was 3 s of work for these hubs. A small minimum for all would limit a cluster with slow disks to a few pushes for each flush, and delay handoffs at every pause of the leader.
So it falls only while a voter is 250 ms late **and** it or this hub is short of CPU, which hubs now tell their peers. A hub that only delays pushes says Busy to its clients alone, or the signal would sustain itself.
The run without landings made the majority's window apply during a congestion too. The leader's does not, since no handoff needs it.

## Which pushes to refuse

A task that lands has five pushes, one after another.

| Option | Verdict |
|---|---|
| Queue them all | The queue grows as long as the load lasts, and a task passes it five times |
| Refuse at random, or after a timeout | Not built. With a quarter admitted, one such task in 1,000 ends, and a timeout also wastes the verification |
| Refuse whole clients for a while | Not built. Those agents would wait for seconds |
| **Limit each connection's unanswered pushes** | Chosen. An answer makes room for that task's next push, and an agent that waits for its push never meets the limit |

| Limit, one run each with steps of 15 s | Landings a second at 1, 2 and 4 times | A task's median, s |
|---|---|---|
| One push | 25.6, 22.6, 19.2 | 2.9 |
| **Two** | 26.3, 20.8, 21.3 | 5.5 |

The rates do not differ beyond the noise, and two lets a leaf send a commit while another is unanswered. The limit at first [stalled leaves with a backlog](../bugs/replication/shedding-stalls-leaf-backlog.md).

## Results

[The hubs' page](../../docs/performance/ageing.md#hubs-under-load) has the method. The columns were measured hours apart, on a busy host.

| Three runs | Before | After |
|---|---|---|
| Landings at twice the load, % of those at the capacity | 46, 71, 54 | 102, 114, 99 |
| At four times | 37, 55, 81 | 83, 107, 103 |
| Handoffs within 5 s at four times, % | 0, 6, 30 | 88, 91, 90 |
| Landings a second after a kill (different windows: see below) | 0.2, 0.1, 3.9 | 43, 38, and one run without a report |
| A new leader, s | 9.1, 6.1, 1.2 | 0.14, 0.88, 0.44 |
| Until every handoff ends within 5 s, s | 40, 20, 20 | 0, 0, 0 |

The runs with a kill lasted 60 s before and 80 s after, with the kill at 48 s, and the rate is that of the last 20 s. So only the earlier figures include the kill and the election, and that row overstates the gain.

Afterwards, at four times, verifying the peers' batches took 24% of the samples, the clients' pushes 9%, and the deltas for handoffs 8%. Refusals did not show.

## What stands in the way

- **The start of an overload.** Each push then waits for about two turns of all clients, so a task takes 5 to 7 s instead of under one, and that many seconds of landings end later. Tasks that began before the limit applied may also lose a later push.
- **One election with no fault,** in twelve runs at four times the load. Its cause was not isolated. A leader's state machine sends the heartbeats, and with a twentieth of a core one step can outlast the election timeout.
  Another thread could send them, but would then have to tell a slow state machine from a blocked one.
- **Agents with a connection each** never meet the limit. Their queue is bounded by their number, and by the window. No run has measured that.
- **The leader's own queue of landings** is [unchanged](landing-queue.md), and `overload_does_not_lower_the_rate_of_landings` still fails.
