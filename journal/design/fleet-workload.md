# The fleet workload

## The problem

The handoff benchmark has full replicas and agents that never land, and gave a p99 of 215 ms. With scoped leaves and a moving `main`, 0.3.0 took 4.8 s.
Its commits could not simply be landed: one file takes 9% of their edits, so 78 to 100% of first attempts conflicted in a model, and the backlog grew without limit.
With weights (rank + 10)^-0.8 and one region for each file of a task, 1 to 2% conflict, and the workload has a steady state.

## Checking every answer without a coordinator

No machine knows what `main` holds, because each sees only its own landings.

| Option | Fault |
|---|---|
| The sender tells the receiver its own hashes | A wrong merge on the sender passes |
| One shared model, in which a task reserves its regions, as in `landing-loop` | It needs a coordinator on the timed path, and conflicts no longer arise by themselves |
| **Record, and replay afterwards** | A wrong answer is found only at the end |

Each commit's message is its task: a tip of `main`, and a seed for each region. A receiver records the task and the hashes of the files that it read. The report
fetches the mainline from a hub, and applies each source's task by line numbers. That predicts every landing's tree, every checkout and every conflict. Since the landings describe
themselves, a later run on the same cluster and a landing whose answer was lost need no special case.

Regions are three lines in every eight. At arbitrary offsets the model would have to predict the diff's alignment. Two edits of one file then collide with probability
8 / lines, against 7 / lines for arbitrary offsets.

After a conflicted `land` the agent records the tip that its leaf shows, which may be later than the merged one. So the check for an ignored conflict misses those few landings.

## Ageing

Pushing 10 million manifests would keep all hubs running, and order a million landings. Each hub instead generates the same store, with the counts of an aged
repository and tiny blobs. One commit then replaces the tree. This ages the index, the heads and the history, but not the blobs' delta chains or the size of the log.

With 500,000 manifests, 3 hubs, 6 agents and 1,000 files, in a debug build on a busy machine, alternately:

| p50, ms | Young | Aged |
|---|---|---|
| Handoff | 41, 41, 27 | 39, 37, 27 |
| `pull` | 6.9, 8.2, 5.4 | 7.6, 6.4, 5.5 |
| `land` | 45, 46, 25 | 41, 37, 27 |
| `clone` | 282, 448, 322 | 332, 571, 459 |

Clones were slower in each pair. They ran in the first seconds after the hubs had opened their stores, and the cause was not isolated.
With both clusters running and the commands alternating, clones at the full size were [6 to 13% slower](../../docs/performance/ageing.md).
