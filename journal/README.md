# Journal

Why weir works as it does. Each entry gives a problem, the options that were tried with their numbers, and the choice.
An entry describes the code of its time; [docs/](../docs) describes today's.

- [design/](design) has one entry for each design decision. A rule that closes a class of bugs is one.
- [bugs/](bugs) has one entry for each single bug, by area. The file's name states the bug.

## Design entries

| Entry | Subject |
|---|---|
| [administration](design/administration.md) | Identity, membership changes and backups |
| [artifact-format](design/artifact-format.md) | The artifact format |
| [baseline](design/baseline.md) | The baseline commit, and what tuning gained over it |
| [baselines](design/baselines.md) | Choosing a manifest's baseline |
| [blame](design/blame.md) | Blame |
| [blob-deltas](design/blob-deltas.md) | Blob deltas or whole blobs |
| [checking-landings](design/checking-landings.md) | Checking landings |
| [checkout-writes](design/checkout-writes.md) | How a checkout writes a file |
| [closed-heads](design/closed-heads.md) | Closed heads that cost nothing |
| [cold-reads](design/cold-reads.md) | Reads that miss the page cache |
| [command-line](design/command-line.md) | Where a command runs |
| [components](design/components.md) | Splitting Hub and Replica into components |
| [deferred-set](design/deferred-set.md) | The deferred set |
| [disk-pacing](design/disk-pacing.md) | Making background work yield the disk |
| [diverging-agents](design/diverging-agents.md) | Merges and checkouts of diverging agents |
| [failing-calls](design/failing-calls.md) | Failing each system call in turn |
| [failover](design/failover.md) | Leaving a bad hub within a second |
| [fairness](design/fairness.md) | Sharing a hub between clients |
| [fan-out](design/fan-out.md) | Getting every push to 3,000 leaves |
| [faults-and-final-answers](design/faults-and-final-answers.md) | Final answers under faults |
| [feed-and-lanes](design/feed-and-lanes.md) | Feeding 250 leaves from a hub, beside 1 GB pushes |
| [finding-changes](design/finding-changes.md) | Finding what changed |
| [finding-damage](design/finding-damage.md) | Damage that nobody was told of |
| [fleet-on-machines](design/fleet-on-machines.md) | The fleet workload on real machines |
| [fleet-workload](design/fleet-workload.md) | The fleet workload |
| [following](design/following.md) | How 250 leaves follow one hub |
| [full-replica-handoff](design/full-replica-handoff.md) | The handoff between 3,000 full replicas |
| [fuzzing](design/fuzzing.md) | Fuzzing the parsers |
| [git-bridge](design/git-bridge.md) | The git bridge |
| [git-directory](design/git-directory.md) | A `.git` in every working tree |
| [git-lfs](design/git-lfs.md) | Git LFS |
| [git-server](design/git-server.md) | Serving stock git |
| [handoff-tail](design/handoff-tail.md) | What is left in the handoff's tail |
| [healing](design/healing.md) | Asking again for what is missing |
| [history-checker](design/history-checker.md) | The history checker |
| [http-cursors](design/http-cursors.md) | Cursors that cannot skip a manifest |
| [http-writes](design/http-writes.md) | What an HTTP write promises, and how it streams |
| [landing-queue](design/landing-queue.md) | The landing queue |
| [large-pushes](design/large-pushes.md) | A 1 GB push on real links |
| [leaf-feed-cost](design/leaf-feed-cost.md) | What a leaf spends on its feed |
| [leaf-growth](design/leaf-growth.md) | What a following leaf stores |
| [ledgers](design/ledgers.md) | Tags, check results and policy |
| [line-diff](design/line-diff.md) | A diff that is not quadratic |
| [load-generator](design/load-generator.md) | Measuring a handoff |
| [log-and-summaries](design/log-and-summaries.md) | The log, and a summary written after each fsync |
| [log-at-any-age](design/log-at-any-age.md) | A log whose pages do not slow down with age |
| [lost-batches](design/lost-batches.md) | Lost batches |
| [merge-bases](design/merge-bases.md) | Virtual merge bases by replay |
| [merge-storms](design/merge-storms.md) | Making a merge storm end |
| [merges](design/merges.md) | The merge algorithm |
| [mounted-trees](design/mounted-trees.md) | A working tree that FUSE serves |
| [node-runtime](design/node-runtime.md) | The runtime around the state machines |
| [own-writes](design/own-writes.md) | Storing a leaf's own writes once |
| [parallel-verification](design/parallel-verification.md) | Verifying a feed on several cores |
| [prior-art](design/prior-art.md) | What weir takes from Fossil, git, Mercurial and Mononoke |
| [protocol-2](design/protocol-2.md) | Protocol 2 |
| [pushers](design/pushers.md) | Recording which token pushed a commit |
| [rebuilds](design/rebuilds.md) | Rebuilding and restoring a hub |
| [reclone](design/reclone.md) | Freeing a leaf's disk without eviction |
| [renames](design/renames.md) | Choosing among renames |
| [replication-design](design/replication-design.md) | How hubs replicate and acknowledge |
| [restarted-voters](design/restarted-voters.md) | What a voter may do after a restart |
| [retrying-commands](design/retrying-commands.md) | Making exit status 4 safe to retry |
| [reverted-landings](design/reverted-landings.md) | Landing a fix of a reverted task |
| [rollback-detection](design/rollback-detection.md) | Noticing that a hub was rolled back |
| [sandboxes](design/sandboxes.md) | Sandboxes without sockets, and read-only leaves |
| [scoped-clones](design/scoped-clones.md) | A hub's CPU for a scoped clone |
| [scoped-fetches](design/scoped-fetches.md) | What a scoped leaf fetches, and from whom |
| [scoped-leaves](design/scoped-leaves.md) | Syncing part of a repository |
| [scrub-rate](design/scrub-rate.md) | The scrub's rate |
| [showing-tips](design/showing-tips.md) | When a committed tip may be shown |
| [simulator](design/simulator.md) | The simulator |
| [sites](design/sites.md) | Voters in several sites |
| [small-push-throughput](design/small-push-throughput.md) | The throughput of small pushes |
| [soak](design/soak.md) | What a day's pushes showed |
| [socket-api](design/socket-api.md) | A library of operations, and a daemon that does no more than its caller could |
| [stalls](design/stalls.md) | One stalled party must delay no other |
| [store-index](design/store-index.md) | The index: checksummed sorted runs |
| [synchronized-maintenance](design/synchronized-maintenance.md) | Every node doing its maintenance at once |
| [tip-log](design/tip-log.md) | The tip log: library, file, timers and rebuilds |
| [tips-on-leaves](design/tips-on-leaves.md) | Tips on leaves |
| [what-a-commit-takes](design/what-a-commit-takes.md) | What a commit takes |
| [working-tree-durability](design/working-tree-durability.md) | Surviving a power loss without syncing the checkout |
| [write-path](design/write-path.md) | The store's write path |
