# Ancestry at any age

## The problem

A hub's merge bases with `main` cost more as tasks aged, and that [collapsed the hubs](../bugs/landing/merge-bases-grow-with-age.md) at a constant load.
[The index in memory](landing-index.md) covered 8,192 landings, started empty, served only scoped leaves' queries, and gave up on any commit of a second in which a task had landed.
The leader, `heads --path`, `log main..task`, a commit's landing status and the HTTP API each had a walk of their own.

## Options

`weir-bench history ancestry` builds 100,001 landings of four commits each, and asks about a task that forked some landings ago, and about its fork point. It checks every answer.
The skip pointers exist only there, in memory, so only their reads count, and they answer only whether the tip contains the commit. The walk and the labels find the merge base in a store.
Times are medians of five, from one run on a loaded machine.

| Nodes read for the task; for its fork point | 100 landings old | 10,000 | 100,000 |
|---|---|---|---|
| The walk | 1,510; 203 | 51,011; 48,512 | 500,012; 498,503 |
| Skew-binary jumps in the dominator tree | 96; 100 | 47,986; 48,006 | 497,986; 498,000 |
| Skew-binary jumps along first parents, then the above | 106; 12 | 48,006; 22 | 498,020; 36 |
| **The first landing that contains each manifest** | 6; 2 | 6; 2 | 6; 2 |
| The walk, ms for the task | 8.0 | 559 | 5,180 |
| The labels, ms for the task | 0.03 | 3.3, an outlier that we did not explain; 0.009 for the fork point | 0.015 |

In that history a landed task forked 500 landings earlier, as in the fleet. With `--lag 0`, where no two tasks overlap, jumps in the dominator tree read 14 and 30 nodes at 100 and 10,000 landings.
Once tasks overlap, no landing dominates a later one, so every jump leads to the root and none can be taken. Jumps along first parents find a fork point,
but cannot tell whether a task's commit has landed since, which any later landing may have done. Their advantage is that they need no tip, and one entry written with each manifest.

| Not built | Why |
|---|---|
| A larger window in memory | It moves the limit, grows with it, and is empty after a restart |
| Labels written when a landing becomes visible | The writer would walk a large import on the state machine's thread. Proposals that never commit would fork the labels, and fast-forwards would have none |
| A new table in the index | 0.6.0 drops an unknown table when it merges runs, so a downgrade and an upgrade would leave labels with holes |

## The design

Each hub and full leaf labels the ancestors of each protected tip, in background jobs of 4,096 steps. The labels are entries of the store's index, so they share its checksums, checkpoints and memory limit.
After a crash the jobs continue from the last checkpoint. They are in the ledgers' table, under tags that 0.6.0 keeps and never reads, so no format changes.

- A label is a fact about the graph. A tip that moves back in a restore, and a branch that forks from another, start a new chain with a base in the old one. Nothing is ever deleted.
- A manifest is labelled after its ancestors, so a mainline commit that has its label is complete. Whatever is newer is walked as before. A missing or lagging index therefore costs only time.
- The walks themselves use it: one stops at an indexed mainline commit, and gives that commit's marks to each later vertex whose label is not greater. So merges, HTTP and the git bridge needed no change, and several bases need no fallback.
- A second entry lists each labelled manifest under its second, apart for those that have git's headers. A query adds the possible [copies](../bugs/git-bridge/one-git-commit-as-two-manifests.md) of its own commits to the walk's vertices.
  For a commit that is not from git, those are only the imported ones, so landings are no candidates.

Of two copies, the walk used to return the one on the side with more vertices, which the index does not count. It now returns the one on the side of the higher head.
A seeded test compares 19,200 merge bases with the walk's, with copies, two branches, restores, restarts and a lagging index.
Beyond the documented limits for copies, the index can find one that the walk misses. It takes a manifest for imported only if its time is a whole second, as every importer's is.

## A wrong guess

The first version read outlines, to spare reading large landings. An outline has no extensions. On a finalized hub the index then took a first tip's source for a mainline commit, so a repeated landing named the wrong id.
The simulator found that within 20 minutes. The seeded test had no finalized store, and now has one for half of its seeds. The index reads each manifest whose time is a whole second once.

## Result

Three hubs with 1,001,000 landings of `build-history` got 100 tasks over HTTP, in three rounds that alternated between the two ages. Each task adds one file. No hub had over 120 MB afterwards.

| CPU time of the three hubs together, ms | Forked about 100 landings ago | About 1,000,000 |
|---|---|---|
| Its push | 4.1 to 5.4 | 4.5 to 4.9 |
| Its merge base with the tip | 0.44 to 0.50 | 0.42 to 0.48 |
| Its landing | 9.1 to 10.9 | 9.2 to 10.7 |

## Cost

Labelling took 15 µs for each manifest: 7.5 s for 500,006, and 88 s for a million landings with 5 million manifests. A node that upgrades does that once, on one core, and answers by the walk meanwhile. Each landing then starts one small job on each hub and full leaf.

| Three alternating runs on one machine, ms | Before | After |
|---|---|---|
| The handoff's p50, with `fleet local --shared --machines 4 --hubs 5 --files 20000` for 25 s | 69, 190, 90 | 83, 91, 90 |
| Its p99 | 123, 368, 148 | 150, 303, 152 |
| A landing's p50 | 6.5, 23.7, 7.7 | 7.5, 8.8, 8.2 |
| A repeated `heads --open --path FILE` of 3,000 tasks, on a full leaf | 41, 53, 49 | 63, 91, 64 |
| The same through a hub | 41, 69, 53 | 74, 91, 92 |

The host withheld CPU time in most of these runs, so they show no cost to the handoff, and would not show one of 20%. `heads --path` is about half slower, since it reads labels where it had a warm set in memory.

## What still grows

| Work | Grows with |
|---|---|
| Any ancestry query, until the first start of this release has built the index, or a rebuilt index has its labels again | The age of the task |
| Ancestry between two unprotected branches, or between two protected ones since they forked, for one of them | Their commits since the fork |
| A branch's event stream from an old cursor lists the landings since, before it sends the first | Those landings |
| Whether a commit was abandoned reads all heads of its branch, also the closed ones | That branch's heads |
| The replay of several merge bases, and an export's search for LFS rules, have walks of their own | The history between the bases; the age of a landed task |
| `heads --path` compares two trees for each head. 90,000 heads took 64 s, in pages of 0.5 s | The heads |
| A merge compares the fork point's tree with the tip's | The files that changed since |
