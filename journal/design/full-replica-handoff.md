# The handoff between 3,000 full replicas

These are the figures of 0.2.0, whose agents never landed, so `main` did not move. [The fleet workload](fleet-workload.md) has replaced that benchmark, and the commands for several machines are in commit `20273dc`.

## Method

The load is an open loop with Poisson arrivals, timed from each scheduled start. A failure counts as infinite. TLS and fsync are on.

**The tree** has 60,000 source-like files of lognormal size (median 4 KB, about 620 MB, compressing 4:1). **A commit** changes three lines in
each of 2 files at p50 and 30 at p99, chosen by a Zipf distribution, and sometimes adds, deletes or renames one. Its new blobs average
100 KB. One push in five merges another agent's head and resolves the conflicts. Branches are Zipf-distributed, and the busiest hub takes 26
to 28% of the pushes; with worktrees the hubs are loaded evenly.

**A handoff** runs from the edit and `weir commit --push` on one machine until `weir checkout` has returned on an agent of another hub and its
answer has come back. Every changed file is then compared with a model, and at the end every tree and every leaf's visible set.

The receiver goes on from the commit that it was handed, in one of two ways:

| Agents | Behaviour | Files in a checkout, p50 |
|---|---|---|
| **Diverging** (the default) | They never start afresh, so checkouts and merges grow without limit, and a run's length is part of its result | 250 after 5,000 pushes; 2,000 after 16,000 |
| **Bounded tasks** (`--task-files 200`) | One whose tree differs from the initial tree in over 200 files checks that out again, untimed. This has a steady state | 170 |

**Propagation** is the difference between the times at which the two daemons log the commit as visible, which on the sender is when it is durable. Each
machine's clock is corrected to within 3 ms, and typically 1. **The acknowledgement** is timed from the commit being durable on its leaf;
the push is sent during that fsync.

**Hardware.** 12 hubs and 100 leaf machines, all virtual, each with 4 AMD EPYC cores, 16 GB and one ext4 disk of about 100 MB/s. The round
trip is about 2.3 ms, through tunnels that use the machines' own cores. Processors differ by up to a factor of two, one machine lost 45% of its
CPU time to its host in the first runs, and hosts reclaim cold page cache. Each leaf machine runs 30 full replicas, and 8 of them have a working
tree and push: 3,000 leaves and 800 agents. After 74,000 pushes a leaf's store has 420 MB, and its daemon 50 to 90 MB of RSS under load, or 175 MB
with a working tree. The figures are of 0.2.0, at the commit "Pace an active leaf's feed at 40 ms, and an idle one's at 100".

```sh
cargo build --release --bin weir --bin weir-bench
weir cluster init --directory cluster --hub hub-1=HOST:PORT ...    # then, on each hub: weir hub --config hub-N.toml
weir-bench push-tree cluster/client.toml scratch                   # once
# On leaf machine INDEX; the topology is direct, relay or worktrees:
sysctl fs.inotify.max_user_watches=1048576
export WEIR_LOG_LEVEL=debug                                        # to time the propagation
weir-bench create-leaves cluster/client.toml leaves --leaves 30 --agents 8 --machine-index INDEX --topology relay
weir-bench run-agents leaves --machines HOST:PORT,... --rate 5000 --duration 60 --seed SEED > samples-INDEX.json
weir-bench report samples-*.json                                   # --window-start UNIX_TIME for one fault
```

`weir-bench handoff --seed SEED` does all of that on one machine. No handoff failed in any run on this page, and every checkout was correct.

## The handoff

5,000 pushes a minute, in ms, with diverging agents for 60 s unless stated. Direct and relay runs were interleaved on the same leaves.

| Feed | Handoff p50 | p99 | max | p99 of the worst 10 s | Propagation p50 / p99 | Acknowledgement p50 / p99 |
|---|---|---|---|---|---|---|
| One relay a machine | 41 | 215 | 750 | 278 | 15 / 68 | 5.9 / 24 |
| | 47 | 228 | 519 | 276 | 17 / 77 | 6.1 / 23 |
| | 47 | 231 | 1,107 | 289 | 16 / 75 | 5.7 / 18 |
| The same, with bounded tasks for 240 s | 52 | 199 | 551 | 321 | 16 / 49 | 6.0 / 18 |
| Direct | 44 | 200 | 601 | 266 | 19 / 65 | 6.2 / 19.5 |
| | 50 | 275 | 1,001 | 398 | 20 / 69 | 6.8 / 23 |
| | 53 | 273 | 1,460 | 501 | 21 / 76 | 7.1 / 28 |
| One leaf a machine, 8 worktrees | 39 | 93 | 405 | 106 | 17 / 35 | 5.8 / 15 |
| | 42 | 105 | 258 | 126 | 18 / 38 | 6.2 / 19 |

The stages of the second relay run, in ms:

| Stage | p50 | p99 | Roofline |
|---|---|---|---|
| Find, read and encode the changes | 2.7 | 24 | 0.1 for the median 29 KB |
| Local fsync | 1.5 | 26 | 0.4 |
| Acknowledgement | 6.1 | 23 | 5: two round trips and an fsync |
| The sender in all, with its edits and process start | 20 | 120 | about 7 |
| The sender in all, for a merge | 34 | 166 | |
| Propagation, which overlaps the stages around it | 17 | 77 | 4.7: three hops between machines and three fsyncs |
| The receiver's wait for visibility | 2.1 | 35 | 0: the feed can overtake the acknowledgement |
| Checkout (76 and 516 files) | 10 | 81 | 1.3 and 6.9: 50 µs a file on 4 cores, and an fsync |
| The receiver in all, with its process start | 20 | 134 | about 2.5 and 8 |
| **Handoff** | **47** | **228** | about 12 and 17, with the notification |

The acknowledgement is near its roofline at the median. The propagation is not, because a leaf takes its feed in groups until a command waits, and
the receiver starts to wait only after the acknowledgement.

**The misses of propagation and acknowledgement are tails of the machines.** Thirty replicas each rebuild, hash and fsync every push, so a typical machine is 30 to 40% busy and
flushes its disk 700 times a second; the local fsync's p99 is 18 to 28 ms, against 6 with one leaf. In the three runs that were examined, one slow machine
received 17 to 38% of the handoffs that missed the propagation's target, and one hub, a different one each time, served 39 to 54% of those that missed the acknowledgement's.
[journal/design/handoff-tail.md](handoff-tail.md), [leaf-feed-cost.md](leaf-feed-cost.md) and [fan-out.md](fan-out.md) have
what was tried.

## Faults at peak

Handoff p99 in ms, in the 10 s after the busiest hub fails, with relays and diverging agents. Two runs of 75 s.

| The hub is | At second 20 | At 42 | At 64 |
|---|---|---|---|
| Killed | 173 | 211 | |
| Paused | | 283 | 479 |
| Cut off | 288 | | 861 |

A silent hub costs a waiting leaf 200 ms. In the late windows the checkouts have grown to about 400 files, and that is most of the latency.

Other events, one run each, in the 10 s after they begin:

| Event | Feed | Handoff p50 / p99 / max, ms |
|---|---|---|
| All 100 relays are killed | Relay | 47 / 157 / 270 |
| 100 leaves stop reading | Direct | 46 / 161 / 300 |
| All 12 hubs are killed and serve again 1.1 to 1.3 s later, so that 3,000 leaves reconnect at once | Direct | 70 / 1,471 / 1,921 |
| Ten times the peak for 5 s | Relay | 2,410 / 9,127 / 13,308 |

By estimate the burst needs ten cores a machine for its 30 replicas. Overload delays handoffs and refuses none.

## Latency against load

![Handoff latency against load](handoff-latency.png)

With one leaf a machine and 8 worktrees, in ms. Each row is one run.

| Agents | Pushes a minute | Seconds | p50 | p99 | Files in a checkout, p50 / p99 |
|---|---|---|---|---|---|
| Diverging | 30,000 | 20 | 52 | 213 | 173 / 1,341 |
| | 40,000 | 20 | 61 | 852 | 277 / 2,087 |
| | 50,000 | 20 | 93 | **3,321** | 548 / 2,509 |
| Bounded tasks | 50,000 | 20 | 56 | 129 | 130 / 358 |
| | 50,000 | 60 | 54 | 127 | 160 / 369 |
| | 50,000 | 60 | 53 | 123 | 159 / 369 |
| | 100,000 | 20 | 70 | 241 | 153 / 367 |
| | 150,000 | 20 | 193 | **6,752** | 158 / 373 |

The highest rate that passed is 100,000 a minute with bounded tasks, and 40,000 with diverging agents. At 50,000 the diverging agents pass 1 s after
12 s, when each machine makes 8 checkouts of over 1,100 files a second and rebuilds every merge, and its four cores are about 90% busy. A checkout costs about
100 µs a file, twice its roofline (docs/performance/history.md at commit `f3860ee7`). With diverging agents any rate reaches that point in the end.

## A large push

`commit --push` of a file of 1 GB of random bytes, with worktrees and bounded tasks. It took 23.0 s at 5,000 pushes a minute, which is **43 MB/s**, and
21.9 s with no other load. One run each.

| Other agents' pushes, p50 / p99 in ms | Handoff | Acknowledgement |
|---|---|---|
| Before the push | 33 / 71 | 5.4 / 13 |
| During it | 58 / 173 | 16 / **86** |
| The 8 s after it | 40 / 97 | 5.4 / 40 |

Every hub had the file 0.3 and 1.5 s after the acknowledgement, and every leaf after 8 and 20 s.

The acknowledgement missed its target because each hub meanwhile sends the file to the next hub and 8 leaves, about 400 MB/s through its tunnel, and small pushes share its
fsyncs. The rate's bottleneck is not established. The pushing leaf stored the file twice, in its outbox and from its feed, on a disk of about 100 MB/s,
and that is the likely one. A leaf now [stores it once](../../docs/internals/storage.md#a-leafs-own-writes). [journal/design/large-pushes.md](large-pushes.md) has what was tried, and the figures on slower links. With 30 full replicas a
machine, such a file would cost each machine 30 GB, and was not tried.

## Beyond this size

These are estimates from the figures above. With 30,000 leaves on 1,000 machines:

| Resource | At 5,000 pushes a minute | At 50,000 |
|---|---|---|
| A hub's egress to 83 relays, at 5.6 KB a push | 39 MB/s | 390 MB/s: needs 10 Gbit/s or more hubs |
| A hub's egress to 2,500 direct leaves | 1.2 GB/s: needs relays | |
| A hub's client connections | 5,000 of 16,384 | The same |
| A hub's state machine, at 31 µs a push | Under 1% of a core | 3% |
| A machine with 30 replicas | As measured | Needs worktrees or scoped leaves |

The first limit is that every full replica verifies every push, so its cost follows the push rate and not the number of leaves.
