# The landing queue

## The problem

In 0.3.0 each leaf merged all heads of `main` itself. After 16 concurrent `land`s had succeeded, `main` had 11 of their 16 files, and with 3,000 agents
it had 90 heads after four minutes. Ordering the landings on one leader fixes that, but the leaf's merge could not run there. It resolved every path on
which the tip and the source differ, which took 46 to 49 ms for a task forked 500 landings earlier: 21 landings a second. A prototype that visited only
the source's paths took 3.7 to 4.6 ms for 20 popular files and 0.15 ms for 4 uniform ones. It was given the merge base, and knew no renames.

Other systems keep one queue for each branch, batch it, and replicate the result rather than the request. weir does the same. Every replica then agrees
whatever version of the merge it runs.

## Finding the merge base

| Option | Cost for one landing | Decision |
|---|---|---|
| The general walk from both sides | Every commit since the fork: 4,500 for 500 landings of 8 commits (calculated) | Kept for several bases, off the sequencer |
| Skip pointers in each landing manifest | Logarithmic for a mainline commit | Not built. A fast-forwarded commit has none, and they cannot say whether a task's commit has landed |
| A table in the store, from commit to landing | One lookup for each of the source's commits | Not built. Every hub would write it for each commit, and need a migration |
| **That table in the leader's memory, filled on demand** | The same | Chosen |

The index starts with the tip, grows upwards with each landing, and downwards by generation as far as a source asks. Its labels also answer a repeated
request with the landing that brought the source in, so there is no table of requests. On a mainline of 10,000 commits, a fork 10 back labels 11.

The first version trimmed the index by dropping its whole frontier. A comparison with a brute-force walk failed at the sixth seed: a side branch
with an old root was still in the frontier, so a landed commit looked new.

## Where the work runs

Only one job at a time can extend a branch, so its CPU time sets the ceiling. The figures are from `perf` on the leader under `weir-bench landing-throughput`,
at 400 landings a second before and 500 after. The machine had a load average of 60 on 32 cores, so each may be off by half.

| On the sequencer, µs a landing | Before | After | Change |
|---|---|---|---|
| Reading the source's chain | 89 | 0 | When the queue is busy, every source first gets a job of its own |
| A first attempt without content, to learn whether a job is needed | 82 | 0 | The same |
| The diff from the base to the source | 45 | 23 | The job reduces the source to one delta on its base |
| Content merges and their deltas | 116 | about 35 | The job merges with a recent tip; only files that changed since are merged again. Part of this gain is the busier queue |
| Building the manifest | 54 | 14 | A collapse is one sorted merge, with lookups only for files that were set and are gone again |
| Compressing and verifying | 95 | 0 | A separate job, while the sequencer goes on |
| Testing whether the merge needs a search for renames | 0 | 37 | See below |
| **All** | **670** | **257** | |

The price is more work in total: the jobs went from 302 to 561 µs, besides the verification. An idle queue skips the job for a small merge.

**The wrong guess** was that most sources need no content merge, and should stay on the sequencer. At a lag of 500 many overlap a popular file, and
reading a source cost more than merging it.

Sending every content merge to a job cannot work either. A file that many landings change is outdated again whenever the job returns. So the sequencer merges
what is left, up to 512 KiB of reads. A larger merge goes back to a job, and from then on reserves the paths that changed under it against younger landings, or
it could starve. Reserving paths for an agent that resolves a conflict is different, and cut a model to 15 landings a minute.

**Overload fed itself.** At 2,000 offered, only 384 and 400 landed a second, against 723 and 609 at 1,200. One cause: a source that edits a deleted file compares all that
the tip has changed since the fork. Both that cost and its frequency grow with the backlog, and it was already 23% of the sequencer's time with a backlog of 3 s. The sequencer
now takes such a merge from its job, unless a landing in between could change it. The gain in throughput was below the noise: the next run, at a higher load average, landed 316.

**Tasks for each job, 32 against 128,** alternately: 723 and 609 against 1,031 and 797 landings a second at 1,200 offered; 384 and 400 against 491 and 592 at 2,000.

**All changes together,** alternately at 1,000 offered: 520, 599 and 555 landings a second before, and 728, 720 and 544 after. In a profile of such an overload the sequencer ran 13% of
the time and the whole leader got 1.3 cores, so these runs measure the busy machine. By CPU time the sequencer allows about 3,900 a second, and the state machine's thread about 2,900.

On an idle machine, with the hubs on 12 cores, in alternating runs of 8 s:

| Offered | Before | After |
|---|---|---|
| 2,000 | 1,794 landed a second, p99 312 ms | 1,860, 1,859 and 1,893; p99 38, 42 and 171 ms |
| 3,000 | 570 in one run; timeouts in two | 1,932, 2,180 and 1,298; p99 of 1.6 to 5.9 s |

So the leader saturates below what those two threads allow, and overload still lowers its rate in some runs.

**A backlog outdated its own merges.** The sequencer queued a job for every waiting landing at once, each with the tip of that moment. It now starts no new landing while over 128 merges wait for a job,
which also delays one that needs no merge. `landing_at_the_end_of_a_backlog_is_merged_once` tests it. In alternating runs of 5 s on an idle machine, landed a second:

| Offered | Before | After |
|---|---|---|
| 2,000 | 1,460, 1,483, 1,511 | 1,664, 1,673, 1,760 |
| 3,000 | 1,110, 1,303, 1,501 | 1,412, 1,507, 1,454 |
| 4,000 | 1,210, 1,100, 1,139 | 1,251, 1,187, 1,328 |

The rate still falls, mostly because the share of conflicts rises from 12 to 29% as tasks wait. A short queue would avoid that, but would also refuse a burst from 3,000 agents, so it was not built.
`overload_does_not_lower_the_rate_of_landings` is expected to fail.

**Newest first was built later, and dropped.** While over 32 merges waited, a new request went before those that had not started. That test then landed 1,171 tasks under overload against 1,209 at capacity, so it passed.
But it passes by leaving the oldest requests unanswered for as long as the overload lasts, which the test does not see. Refusing them instead gains nothing: an agent repeats the same source, which is no younger.
Each conflict is a right answer, and in order of arrival every agent gets one.

## Runs of a minute

Runs of 8 s hid the tail, because a chain's largest collapses come only after tens of thousands of landings. In the first run of 60 s, at 2,000 offered,
the p99 was 283 ms, and a full manifest of 60,000 entries stalled the branch for 440 ms. Every later landing depends on that manifest, so each pass over it adds up.

| Cost | Change |
|---|---|
| Each hub looked up all of a collapsed manifest's references in its index | It reads the parent's chain, whose entries are closed already. For 26,000 entries, 16 lookups remained |
| A search for renames, and the sequencer's test of its result, diffed two trees. Across a collapse they share few links | The leader keeps the paths that each landing added or deleted |
| Each such search read every file that had been added since the fork | The leader keeps their signatures. With the previous row, this was 8% of its CPU, and 15% in overload; it is now under 1% |
| A batch of one task counted as an idle queue, so the sequencer read sources under load | The queue must also have no job and no uncommitted step |

A stall took about 7 µs an entry before the last three changes and about 5 after, in one run each. **They did not show in the p99,** which was 546 ms at 2,160 offered.

- At half that rate, 30,000 entries stall the branch for 84 ms: 20 to build, 14 to compress and verify, and 30 for the leader's scan, which the others finish 10 ms later.
  We expected parsing and hashing to dominate, but they take 4 ms for 60,000 entries.
- The longest backlogs were at 28 and 57 s, with no large manifest. In a traced run the larger index merges started at 27 and 59 s, on all three hubs within 30 ms: they
  start together, checkpoint on a timer of 2 s, and share one disk. The cause is inferred from these times. The run on tmpfs that should have isolated it had a contended host.
- The hubs use 8.7 of their 12 cores at that rate, so a backlog drains slowly.
- The first 2 s of each run had a p99 of over 600 ms, which is not explained.

A collapse could leave the critical path if a job published it beforehand, as a baseline that is no ancestor. That was not built: a path's history
could not skip over such a link, and every timeline would have to hide it.

## What the simulator found

- A source that had landed inside another got `already_landed`, and its leader was deposed before it closed it. No landing manifest names such a source. Closing every
  head that a landing brings in would also close branches that were only merged, so that answer now waits until a majority shows the closing manifest.
- A leader began a transfer, failed, and led again in the same term. It had forgotten a manifest that it had written, which only a later term may close. It now keeps
  its queues during a transfer, and resumes them.
- A leader closed a landing on the mainline as uncommitted. A client had built on a deposed leader's proposal through another branch, so the proposal was still a head,
  and that work was fast-forwarded: only the source itself was checked for being a proposal. A check before closing is not enough, since the closing may come first.
  So a chain that contains a proposal now lands as a merge. A first tip can also have such a chain, so the leader closes no landing that is on the mainline.

## Wrong answers about branches and forks

These options were compared by reasoning, and none was timed.

- **A leader refused a branch that had been pushed and acknowledged,** because it read only its own store. A majority of the voters is not enough to ask: both
  copies may be on learners. Nor are the connected peers. The leader now asks every member for its durable vector, waits until it holds all but one of them,
  and tries again. Only a refusal pays for this. With two hubs down, a mistyped name gets a retryable error that names them.
- **A fork that landed as an ancestor of a task stayed a fork,** since only a child on its own branch retires a head. Testing ancestry in each listing would cost
  a walk for each fork, and a scoped leaf lacks the history. The sequencer already has the commits that a landing brings in, so the leader closes those that are heads of the
  target. A new leader finds the ones left open in one walk from the tip down to the oldest fork.
- **A fork that a deposed leader's proposal had retired disappeared if its second landing conflicted.** Ignoring closed proposals in the rule for heads would
  change every store's index. The leader adds a deterministic empty child instead, which is an open head with the same tree. It closes the proposal
  only afterwards, so that a leader that fails in between leaves the next one a head from which to find the fork.

## Smaller choices

- **Manifests travel in the leader's ordinary stream,** not inside the entry. Peers get a batch before its fsync, on the connection that then carries the entry, so it costs no round trip.
- **One entry for each landing,** not for each batch. A conflict must name a committed tip, and the entries share their fsync anyway.
- **A conflict or a refusal waits for a confirmation of the leader.** It commits nothing, so a deposed leader could otherwise give it.
- **The forwarding hub asks the voters about the source.** That saves half a round trip with five voters. With three, it and the leader are already a majority.
- **Whether a branch's earlier heads have been landed is replicated state.** Otherwise a leader that died halfway would leave acknowledged work of 0.3.0 as forks, or every new leader would land all forks.
