# Checking landings

## The problem

P6 rests on consensus, and on a rule for restarted voters whose simpler forms lose acknowledged landings. A model checks that rule, but not the
code that joins it to the store, replication and leaves. Three things kept the existing checkers from covering that code:

- **Both assumed that clients make every manifest.** The simulator's model knew only its workload's artifacts, and the history checker found a commit by its message.
- **Random faults rarely reach the counterexamples.** On the Raft library alone, the unsafe rule failed 32 of 120,000 random schedules, and 20,000 missed the lost acknowledgement.
- **Some checks could not fail.** A scoped pull was compared with an empty list: a pull that did nothing passed 300 seeds of 300.

## The simulator

**Import what leaders make, and then judge it.** The alternatives were to predict each landing's id, which repeats the leader's code, and to read
landings from frames, which needs delta bases and changes with the protocol. The model instead reads an unknown manifest from any store that
has all of it. It must be a landing or a closing manifest, and have the tree of the model's own merge.

**A merge that needs no diff.** Tasks add a file of their own and set one of six slots in a shared file. A three-way comparison of six numbers then predicts
each byte and each conflict, while the product runs its real line merge. Older random commits have binary files that can look renamed. Those are compared only if one side changed none.

**Check the cause, and do not wait for the loss.** An answer before the commit loses a landing only if the leader then fails and another entry takes that index. So the checker
searches the synced bytes of the tip logs for each tip that any node shows, and requires two copies. For I10 it searches a hub's tip log for each manifest in the
step in which that becomes visible. A search for 32 bytes needs no knowledge of the format. Each of the two planted bugs failed all of the first 10 seeds.

**Scripts drop consensus messages by kind, and leave replication alone.** Cutting whole links could leave a hub recovering under I9, or without a manifest under I10, so that the planted bugs stay harmless for the wrong reason.
Each of the three scripted counterexamples catches its planted bug in all of the first 10 seeds. Pauses can also stop the monotonic clock, so that a resumed leader still trusts its lease.

**Components first.** `Simulation` was one object over 13 files, and landings would have added six. The cluster now reports observations, and each checker and actor owns its state.
A script is then ordinary sequential code that calls `run_until`.

### What it found

None lost a landing or confirmed an old tip.

| Fault | Rate | Fix |
|---|---|---|
| A founding voter that crashed before its first write returned under a new Raft id. One real rollback then cost the majority | 7 in 4,000 | The id is stored before the voter consents |
| A draining voter that restarted waited for itself, so there was no leader with every hub up | 1 in 4,000 | A bound needs a hub that has caught up, not one that may lead |
| A hub said that the group needed a rebuild, from reports of different ages. An operator who obeyed would have ended an intact epoch | 1 in 1,000 | Later reports must confirm the loss |
| A source that was answered as already landed was never closed, if the leader changed first | 1 to 4 in 4,000 | The answer waits for the closing manifest |
| A proposal was neither committed nor closed, after a transfer of leadership failed and the same term went on | 1 in 4,000 | The leader resumes its queues |
| A scoped leaf never fetched the history below a tip that it had requested before a widening | 1 in 2,000 | Each shown tip gets its rule's depth |

### Changes to the checkers after a failure

| Failure | Cause | Change |
|---|---|---|
| A recovering hub confirmed tips that it "did not show" | The checker's copy of a node's records was updated only while the node served | It reads the store |
| Three epochs after one rebuild | A new group that had changed no branch was formed again, with the same tips. Nothing was lost | Each ended epoch in which a branch changed needs a rebuild. That also catches an end without a later tip, which the count missed |
| I10 on a hub that went back to recovering | Its manifests were checked late, in one step | I10 is checked at each step in every state, which it was not before |

A second loss of data now waits until the consensus group has settled, as I12 requires. It used to wait only for the store's repair.

## Planted bugs

Each bug needed its own build, so CI only checked that they still applied. Now one build has all of them, each behind a test of an environment variable, and a sweep
stops at its first violation. A bug names the checks that must catch it, and its failing seed must pass without it. Both rules rejected a catch at once: one
bug was "caught" by a panic in 1,000 seeds of 1,000, and another by a real fault of the product.

**Regression seeds test nothing after a change.** They drive one random stream. We planted their bugs instead, and expected a profile of failing leaf disks to find them. It found one of the
five bugs of leaves in 3,000 seeds, and the two bugs of lost batches escaped 1,000 and 8,000 seeds of data loss. So each names a protocol test that must fail. One of them had no test, and
another needs a second edit now that a full disk's metadata is written later. The seventh, a pull that trusts a failed store, got its test [later](../bugs/testing/eased-checks.md#new-tests).

The profile stayed: it catches the bug of trusting the page cache after a failed fsync within 20 seeds, where the default took about 1,000.

## Real processes

**The history checker** derives the tree of each landing and revert from its parents, in the same way. It takes the longest chain of first parents that any node gave
as `main`, so every other tip and every acknowledged landing must be on it. Loopback proxies between the hubs cut the leader off while its clients still reach it.
A history with one acknowledgement used to pass. It must now cover every machine and node.

**A deferred acknowledgement is no second copy.** One run reported `P3.disappeared`, and the checker was wrong. A manifest was acknowledged as deferred, with three blobs
withheld. The last was first sent after the three other hubs had been killed. The remaining hub showed the manifest, and 349 ms later its disk was rolled back, before it could
acknowledge that blob. P3 exempts a sole copy on a lost disk, but the checker counted the deferred acknowledgement as a second copy. Now a manifest has one once it and each withheld
reference were acknowledged, it was acknowledged as visible, or another hub showed it. Ignoring deferred acknowledgements altogether would be simpler, but would excuse the loss of a manifest
whose parts were all acknowledged.

**A restored fork has no client's intent.** The checker accepts `Restore the fork ID` only on `main`, with the single parent `ID`, which is on `main` too and is the source of a landing
manifest there. It must have that parent's tree. Matching the message alone would let a leader write any such manifest.

**Real processes are a weak test of timing.** One round of the history checker caught neither of two planted bugs that the simulator catches in its first seeds. An answer before the commit is presumably wrong only
if the leader dies within about one fsync. A deposed leader that confirms tips has lost its peers, so leaves move on: one that knew no other hub got no answer at all. Unit tests make each of the
checker's P6 checks fail, and [later faults](#requests-with-one-right-answer) arrange these windows.

**The landing benchmark's model merges nothing.** A task reserves its regions of lines from before its pull until its acknowledgement, so the expected text is known, and
a pull that lacks an acknowledged edit fails at once. Conflicts come only from groups of two or three tasks that share a region and all commit before any lands. Letting conflicts
arise by chance would give no fixed rate, and could not tell a false conflict from a real one.
With a wrapper that faked one `land` in 40, the next pulls failed. With 12 hubs and 100 agents, 10,006 landings in 10 minutes passed, of which 502 conflicted first.

## Requests with one right answer

The load rarely meets those windows, so four faults now send a request of their own. They run first, on their own random stream, so the other faults keep their order.
These bugs of `planted/bugs.toml` were built into the real binary, for one run each with four hubs.

| Planted bug | Fault | Result |
|---|---|---|
| `confirm-tips-without-a-majority` | Every link is cut but one of the leader's. A leader without any peer was not enough | Caught: `P6.confirmed_without_majority` |
| `answer-before-commit` | The same, with a landing | **Missed.** The leader proposes nothing until a majority has reported the source |
| The same | The leader hears one peer for 200 ms, and then only another. Their reports add up, and the entry reaches only the second | Caught: the history has the acknowledgement. The run later ended because landings stopped |
| `pull-nothing-in-scope` | A leaf without a daemon pulls a 3 MiB file at 250 kB/s, and is then listed offline | Caught: `interface.incomplete_pull` |
| `pull-nothing` | The same | Caught: the history has the missing head. The run later ended because no backup succeeded |

The first two need four hubs, since two of three are a majority. A request that reaches the leader after it has stepped down passes without testing anything.
