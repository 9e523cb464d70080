# The simulator

## The problem

The faults that break P1 to P5 need three or four rare events in one window of milliseconds. Tests with real processes
reach a few of those windows a minute, cannot drop unsynced writes, and cannot repeat a failure.

[checking-landings.md](checking-landings.md) covers protected branches, the scripted schedules and the planted bugs.

## Choices

**Drive the state machines, not an asynchronous runtime.** A simulated tokio would also cover TLS and the driver, at the
price of handshakes in every run and of finding every source of nondeterminism in the dependencies. We did not build it.
The store and the state machines take no clock, thread or socket, so the simulator's driver is about 350 lines, and a run
of about 7,500 events costs about 40 ms. The real driver is left to the end-to-end tests.

**Shrink the sizes, not the timeouts.** Segments of 16 KB, checkpoints as often as every 24 entries and credit windows of 512 bytes
make 40 commits cross every boundary. The timeouts are the product's, so the 60 s of P5 means what it says.

**A random subset of fault kinds for each seed.** With all 17 kinds in every run, crashes would reset the state that the
slower faults need.

**Check against the disk, not against the process.** A store that publishes before its fsync reports itself durable. So 2%
of the checks recover a second store from the synced bytes alone. Doing it for every check would be most of a run's cost,
and the planted bug fails 94% of seeds as it is.

**Keep faults inside the promises.** The hard part was deciding which runs may fail. Two copies survive one loss, so a hub
loses its disk or a bit only while no other hub lacks data, and "has recovered" is decided from the stores' content, not
from the hub's own claim. A rollback that the position file cannot reveal waives P3 on that hub, as I9 says.

## What it found

The first 300 seeds had no failure outside membership changes, which made us doubt the checkers more than trust the code.
The planted bugs settled that. These were real:

| Fault | How often | Fix |
|---|---|---|
| A store failure replaced the recovering state, so a hub with an empty disk answered until it stopped | 10 in 10,000 | No fault ends that state |
| A hub served before its "recovery complete" note was durable. After a crash it waited for a peer that had died since | 2 in 10,000 | Serve after the fsync |
| A recovering hub stopped waiting for a peer when that was removed, although it was still draining the only other copy | 1 in 10,000 | Wait while it is connected |
| That fix waited forever for a draining peer that had no bulk connection and could make none | 1 in 2,000 | Require both connections |
| A restarted relay offered only origins that got a new batch | no violation, see below | Start from its vector |
| A scoped leaf kept a stale head that was still queued when it changed hubs on a full disk | 2 in 15,000 | Drop queued heads |
| A removed hub cannot reconnect, so after one lost connection it never reports that it has drained | most of the 23 failures in the first 300 | The operator also accepts equal vectors on the others |

Reading the code for the first of these showed another: a transient read error during a replay left a manifest deferred,
and the store opened without it. A planted bug showed one more, by hanging the simulator: when the gate and the index
disagreed, a promotion looped forever.

**A repair mechanism hides bugs from a convergence check.** The relay's fault broke no promise. The digest comparison
noticed the difference and fetched the manifests by id, after 20 to 40 s. We saw it only because the slowest convergence
was 42 s, a hundred times the median. Now the summary names the seeds at p99 and beyond, most runs without data loss
turn the comparison off, and the check requires equal vectors.

**Wrong guesses.** We first blamed the ten P3 failures on the read error, which was a bug but not their cause. Several
failures were the simulator's own: its operator did not update the configuration files after a membership change, as
the real command does, so a hub with an empty disk knew only removed peers. And it removed a hub while another lacked
data, which gives up the second copy. It no longer does either.

## Changes to the simulator after a failure

We then added a fault beyond the design's tolerance, which destroys a frame in both the log and the summary. The next 100,000
seeds had 18 failures. We changed the simulator for all of them and the product for none, so here is each reason.

| Seeds | Cause | Change |
|---|---|---|
| 11 | A hub's index still listed the lost batch, and the only other hub then lost its disk or a frame. The recovering hub waited forever | Both copies of that batch were gone, against the rule of one loss at a time. A hub now counts as repaired only when it can read every batch |
| 4 | A hub met its lost frame again at a restart, waited for every peer as I9 says, and one peer was dead for good | No hub dies for good after such a loss |
| 1 | The check of the synced bytes expected a hub with a lost frame and a damaged index to show everything without its peers | That check skips such a hub. P3 still checks it |
| 1 | The simulator judged a rollback evident by log position, where the product compares vectors | It compares vectors |
| 1 | A leaf recovered on a full disk, had no space for a summary, and then had a bit flipped in the only copy of that frame | No flips in the log of such a node |

Running the same seeds again left one failure. A lost frame held a chain of 35 deltas, the scrub did not look into such a
frame, and the check of P5 stopped at its first failed read, so each poll started the repair of one link. The check now reads
everything, and the scrub now marks the artifacts of such a frame as damaged.

The first row is still a weakness of the product: nothing replaces a lost batch that the index lists, so its second copy
is not restored. The scrub could discard the index, but a false positive would then take a hub down for a whole rebuild, and
a lost last frame would look like a torn write afterwards. Requesting the one batch from a peer is the right fix, and is not built.

**Second review.** A model that did not write these changes read their reasons. Rows 2 and 5 exclude runs with two losses at once, row 3
leaves the case to P3, and row 4 makes the model match the documented rule; none narrows what the promises cover. Row 1 does make the test
weaker: it waits for a repair that the product never performs, so a second loss never follows. It was accepted because the first fault
(both copies of a frame on one hub) was added beyond the promises and the result is a wait, not a wrong answer. Once a lost batch is
requested again, that wait ends by itself and those runs return.

## The last sweep

100,000 new seeds on the frozen code had one failure, a real one. A scope widening failed on a full disk but stayed in the leaf's memory. Its
retry found the scope covered and succeeded without saving it, so a restart forgot it and the leaf lacked two heads (P5). A failed widening now
changes nothing. It took a full disk, the same widening twice and a crash, in that order, and earlier sweeps of that size had not met it.

We expected that to be the last. Another 100,000 seeds found two more, both in scoped leaves and both real:

| Fault | Fix |
|---|---|
| A hub that was behind lacked an ancestor, so the leaf dropped it. The leaf remembered the descendants as held to their depth, and never asked again | Dropping a target forgets the remembered depths |
| A hub served a deferred manifest by id. The leaf exempted its absent parent and showed it, an agent committed on it, and no hub could ever acknowledge that commit | A scoped leaf is served visible manifests only |

A third 100,000 found one on a full leaf: `pull` reported success with manifests still deferred. A bit flip in the index had failed the store, a failed
store reports no promotion work, and the pull took that for "all promoted". A failed store now never counts as idle. Our first guess was a damaged
deferred manifest that awaited its repair; fixing that changed nothing in this seed, but it is the same kind of gap, so a pull waits for that too.

That is four bugs in 300,000 new seeds, each needing two or three coinciding faults, so more probably remain at that depth. None lost data or showed
a manifest with a missing file. The four seeds are now part of the fixed set.

## The weakened fault limit is restored

Accepting row 1 above was a mistake: it made a sweep pass by hiding a product bug. With the original limit back, 8 of 50,000 seeds that had passed fail
P5. A hub now replaces such a batch ([lost-batches.md](lost-batches.md)). Timing changes move seeds, so direct tests prove that, and the eight seeds
are in the fixed set only as extra runs.

## The exceptions are removed

The second review had passed rows 2 to 5 as harmless. Removing them showed that three of the four hid something.

| Row | Now | Product change |
|---|---|---|
| 2, no dead hub after a lost frame | A hub may die for good once the frame is replaced | A note settles the loss, and a replay joins a stream across a filled gap |
| 2, no old disk with a lost frame | Allowed. The snapshot only had to remember that it has one | None |
| 3, no check of the synced bytes | Checked, unless that recovery itself reports a loss or an unreadable manifest, which both make a hub wait | A manifest was promoted before its repair was durable |
| 4, a rollback judged by vector | Judged by vector or log position | The position file has both |
| 5, no log flips after a start on a full disk | Allowed | Space for the summary is reserved first ([log-and-summaries.md](log-and-summaries.md)) |

Two limits remain, and both are beyond the promises:

- **No hub dies for good while another has an unreplaced lost frame.** If that hub restarts, it cannot know what the frame held, and the dead hub may
  have had the only other copy. Waiting for the operator is the right answer to two losses at once (I9). Without this limit 4 of 80,000 seeds waited.
- **P3 is waived when the lost frame is the last one.** With both copies gone and nothing after it, no byte tells it from a torn write.

## Focused sweeps

At one bug in 75,000 seeds, more seeds of the same kind are a poor use of cores. `--focus data-loss` (two or three hubs, up to 40 faults, mostly
destructive) and `--focus scoped` (three scoped leaves) draw the rare combinations on purpose. The first found the bugs in
[lost-batches.md](lost-batches.md#what-stricter-checks-then-found). The first 30,000 seeds of the second found these:

| Fault | Fix |
|---|---|
| A scoped leaf waited for a manifest that one hub held, and fetched it. That hub lost its disk. The leaf kept a child that no hub had, and so lacked a head for good | Such a reply waits for two hubs, as a listing does. A manifest that was listed never waits |
| A hub was down while it was removed. No member dialled it any more, it dialled none, and a recovering member waited for it | Members dial a draining hub |

After those fixes, 305,000 new seeds had no failure: 120,000 without a focus, 140,000 on data loss and 45,000 on scoped leaves. They ran on
successive commits, while other work changed the code.

## Third review

A model that wrote none of this compared the tests with those of release 0.1.0. None of the changes hides a fault that the promises cover.

| Change | Against 0.1.0 | Verdict |
|---|---|---|
| No dead hub while a lost frame is unreplaced | Stricter: any lost frame used to exclude it | Two losses at once, which end in a wait and not in a wrong answer |
| P3 is waived for a lost last frame, which always stops the hub | Stricter: every lost frame waived P3 and stopped the hub | Wider than its reason. The hub's own recovery or its position file revealed 4,087 of 17,621 such losses. With P3 required for those, 15,000 new data-loss seeds pass |
| The check of the synced bytes skips a recovery that reports a loss | Stricter: it skipped any node with a lost frame. Such a report without that fault now fails | Sound, since a lost frame no longer resets P3's record |
| "Every batch is readable" in place of "every frame is replaced" | Stricter: neither was checked | A frame without batches holds nothing that a peer reads, and every artifact is read too |
| The byte count of a small commit, measured after a first push | Weaker: the first push was no longer counted | That push costs 6 more bytes, for the feed's pace. Both counts can be exact |
| The bulk pacer's queue bound, raised from 6 to 12 ms while it was written | A new test | No promise depends on it, but the finished pacer needs only 5.5 ms |

So the waiver now applies only to a loss that nothing reveals, the byte count is exact for both pushes, and the pacer's bound is 6 ms again.

The test of a shallow leaf's merge changed later, with the fix of a merge's error code ([history-checker.md](history-checker.md#the-runs-for-020)). It is stricter: the offline
merge must still say that history is missing and change no file, and its retry must now give the same merge.

## Tips after a lost record or a lost leader

A sweep of 220,044 seeds with landings failed these once each.

| Seed | What happened | Options in the product | Weaker check that was tried |
|---|---|---|---|
| 70203311, `data-loss` | A leader showed a tip, and 8 ms later lost the frame with its record. Its only peer had the entry, but not the commit index. After the restart the hub showed the previous record | Wait for a leader before serving, which makes handoffs depend on Raft; or show a tip only once a second hub has stored the record, which adds a round trip and a flush to each landing; or flush the commit index before showing a tip, which adds a flush. So this is a trade-off | The limit that a lost disk already has, stated in promises.md. The check still requires every tip that any peer showed, and applies only to the lost record's branch, at a restart |
| 70413073, `scoped` | The leader showed a record, all hubs lost power, and the leader never returned. The other two await its report (I12), and agree on the previous record | None without an operator: only a leader can find that the entry has committed | When the majority is lost, nodes must converge on the newest record that any of them shows |

A model that had not written the change found its first form too broad: it lowered every branch's minimum, also without a restart, kept the weaker
check once a leader had returned, and did not require the newer record to survive in a tip log. All four were narrowed.
The result still accepted runs that the original checks refuse, so the originals are back, and the product changed instead.

Seed 80358812 failed P5 too. A leader sent a record to its leaves and died for good, and the other two hubs restarted before they had stored it.
They had no leader, so the leaves showed a newer tip than the hubs. All three have one cause and [one fix](showing-tips.md).

The next 55,000 seeds had one failure, 110302001 of `data-loss`. Two young voters lost power before either had flushed a commit index, and one was then rolled back.
Both took the group for one that had never committed and discarded their logs, though a store held its records. A stored record now counts as evidence of a commit.

A sweep of 240,072 seeds then had two, both of `data-loss` with two hubs. Each passes after its fix.

| Seed | What happened | Fix |
|---|---|---|
| 140307952 | A hub lost the frame that showed a record, and its peer's disk was emptied and full. It served the previous tip, though it had stored the newer one | After a lost frame, the recovery waits until the hub's own stored records are shown |
| 140322398 | A joining voter reported its bound as reached before its snapshot was durable. It lost power, and the other voter its disk | A snapshot resets that status until its flush |
