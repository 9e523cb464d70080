# Tips on leaves

## The problem

Ordering `main` on the hubs gives one tip, and the leaves still have to follow it. Version 0.3.0 made a scoped leaf fetch every manifest of its branches, because only
a visible child retires a head. Three measurements of that release showed that this cannot follow a `main` that moves:

| Measurement of 0.3.0 | Result |
|---|---|
| 3,000 scoped leaves, one writer advancing `main` 280 to 460 times a minute | Handoff p99 4,846 ms, against 138 ms with a `main` that stood still. Each hub used over 2 cores |
| `pull` of a depth-1 leaf that had missed 5,000, 50,000 and 200,000 landings | 0.6, 6.3 and 30 s. A new clone took under 1 s |
| A scoped `land` after another agent landed a task that forked before the clone | All history: 19,903 of 20,000 manifests, and a timeout at a million |

## Where a node keeps tips

| Option | Verdict |
|---|---|
| A file beside the store | Every backup and restore would have to copy it consistently, and the simulator's disk faults would not cover it |
| One metadata value for all branches | Rewritten whole at each landing, and any `land --into` adds a branch |
| A value with the shown tip and a candidate, written before the candidate is visible | Saves an fsync. But replacing a candidate races with its becoming visible: a reader could show it, and then read a value that no longer has it |
| **One metadata value for each branch, written once its tip is visible** | Chosen. Queries read only durable metadata, so I11 holds by construction, offline and in backups too. It costs a second fsync between a tip's arrival and its name's meaning it |

`land` checks out by id, so it does not wait for that second fsync. A command that uses the name waits for the newest tip that the leaf has heard of. That one rule gives
read-your-writes after `land --no-checkout`, hides the one-second pace of background fetches, and lets an idle leaf fetch nothing.

## Jumping, and false forks

A leaf that skips manifests never sees the child that retired its old head, which then looks like a fork. The old protocol asked for a head's descendants, and fetched them all.
A new scope record, `RetireHead`, states the fact instead. The hub's timeline answer is now the net change of the heads over a page: new open heads, and retired ones.

- **We first meant to list a manifest if it was still a head when the hub answered.** A pull can then miss a commit that was acknowledged before it: the commit is in the page, and its
  child arrives just after the page was read. The answer is now a function of the page alone.
- A head is retired only once its successors are visible. Otherwise a branch briefly means nothing, or an older closed head.
- Two sets of the old design, of late manifests and of own writes, covered heads that became visible after the listing. One rule replaced both: any local head that the hub has not listed is
  asked about in the next query.
- Pacing every timeline query to one a second delayed the first change after a pull by up to 1.5 s, and a test of 100 ms failed. Only an answer that nobody waited for starts the interval now.
- The simulator found that a tip which was visible before its record, such as the leaf's own commit, kept less history than the scope's depth (seed 180, when it first ran landings).
- A confirmation that arrived after a newer record of a branch outside the scope never finished, because only the newer record was kept (one of 220,000 seeds). A waiting request now keeps its record.
- It also found a leaf that wrote a merge itself while it was fetching the identical merge as a listed head (seed 60103677 of `landing`). Only storing a fetched manifest added its parents
  as targets, so the reply was dropped as a duplicate and a widening succeeded without the history. We first suspected the remembered depths and the baselines in delta replies.
  A target that a local write stores is now examined again.

## Names outside the scope

A leaf scoped to `main` said "Already merged" although a reviewer had pushed to its task branch.

| Option | Verdict |
|---|---|
| Add each working tree's branch to the scope | The scope is permanent and limited to 1,024 patterns, and an agent uses a new name for each task. It also leaves every other name wrong |
| A second, temporary list of followed branches | Each task start would list the heads again |
| **Ask the hub whenever a name is used** | Chosen: one round trip, no state. Without a hub `merge --all-heads` fails, and a query answers with a notice if the leaf has any of the branch |

The same question lets `--new-branch` refuse a name that has someone else's open work. Refusing every name whose head is not an ancestor broke the history checker's agents in its first
run: they reuse their own name after a handoff. The author cannot tell the two cases apart, since a fleet may share one. So a working tree remembers the last 64 names that it chose.
It forgets one when it lands or closes that branch; before that rule, a tree that had once used `fix` joined the next agent's `fix`.
Two agents that choose one name at the same moment still share it, because names have no consensus.

A name of four or more hexadecimal digits is refused. Preferring the branch is not enough: until its first commit arrives, the name silently means some commit with that prefix.

## Merge bases

A depth-1 leaf has gaps, so its own search for a merge base ends at an absent commit. It used to deepen the scope four times further at each attempt. It now asks its hub for the bases of
the two heads, and fetches only those. The commit that resolves the conflicts recomputes the merge, perhaps offline and in another process, so the answer is kept in the working tree.
Merges of more than two heads, and paths on which several bases differ, still deepen the scope.

## Which commits a `push` lands

It must land the tree's own commits on `main`, and never a fork that was only handed to it. "The open heads that I authored" fails twice: agents share author names, and a deposed leader's
proposal is a child of its source, so the source stops being a head without having landed. Each tree therefore keeps a directory of its unlanded commits.

The first version added every manifest at which a command ended on a protected branch, and removed only the parents of such a manifest. Trying it through the command line showed five faults:

| Commands | What `push` did | Rule now |
|---|---|---|
| A conflicted `land`, `commit`, a second commit with a fix, perhaps `close` | Landed the resolution without the fix, or although it was abandoned | A child on its branch removes it. Letting the child inherit the target was rejected: every later draft would land with its `--push` |
| `merge ID` on `main`, fast-forwarding to another agent's fork | Landed that fork | A merge that ends at one of its inputs records nothing without `--push` |
| A conflicted `land`, `commit --branch draft --push` | Landed the draft | Only a commit on the source's branch finishes a `land` |
| Two imports, and `close` of the second | Landed the first | An import removes the entries that are no longer heads |
| An offline commit on a branch that was protected meanwhile | Exited 0, and left an unreported fork | Commits made without a feed go in a second directory, which is not synced, and `push` decides once it is connected |

`status` lists only entries that are still heads beside the tip. An ancestry test would be exact, but it walks every landing since the fork, in each `status`.

The commit that finishes a conflicted `land` does not check out the landing. A repeated `commit --push` then finds its own commit, with no further record, and `commit` still changes no file when it succeeds.
