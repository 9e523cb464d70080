# Journal

Why weir works as it does. Each entry gives a problem, the options that were tried with their numbers, and the choice.
An entry describes the code of its time; [docs/](../docs) describes today's.

- [design/](design) has one entry for each design decision. A rule that closes a class of bugs is one.
- [bugs/](bugs) has one entry for each single bug, by area. The file's name states the bug. A case that an entry calls open
  may have been closed since: the open ones are the [known issues](../README.md#known-issues) and the [limits](../docs/reference/limits.md).
- [open-leads.md](open-leads.md) has the suspected bugs that nobody has reproduced or fixed.

## Design entries

| Entry | Subject |
|---|---|
| [administration](design/administration.md) | Identity, membership changes and backups |
| [artifact-format](design/artifact-format.md) | The artifact format |
| [backup-epochs](design/backup-epochs.md) | A backup belongs to one epoch |
| [baseline](design/baseline.md) | The baseline commit, and what tuning gained over it |
| [baselines](design/baselines.md) | Choosing a manifest's baseline |
| [blame](design/blame.md) | Blame |
| [blob-deltas](design/blob-deltas.md) | Blob deltas or whole blobs |
| [cancelled-commits](design/cancelled-commits.md) | `push` compares git's refs with those that weir wrote, and reads no reflog |
| [cheap-trees](design/cheap-trees.md) | A mounted tree that costs only its changes |
| [checking-landings](design/checking-landings.md) | Checking landings |
| [checking-shared-leaves](design/checking-shared-leaves.md) | Checking shared leaves, tokens and the passed tip under faults |
| [checkout-writes](design/checkout-writes.md) | How a checkout writes a file |
| [closed-heads](design/closed-heads.md) | Closed heads that cost nothing |
| [cold-reads](design/cold-reads.md) | Reads that miss the page cache |
| [command-line](design/command-line.md) | Where a command runs |
| [components](design/components.md) | Splitting Hub and Replica into components |
| [credentials-at-every-entry](design/credentials-at-every-entry.md) | The search for credentials on every path that adds new work |
| [damaged-leaves](design/damaged-leaves.md) | A leaf that has lost a frame stays damaged until a reclone |
| [deferred-set](design/deferred-set.md) | The deferred set |
| [disk-pacing](design/disk-pacing.md) | Making background work yield the disk |
| [diverging-agents](design/diverging-agents.md) | Merges and checkouts of diverging agents |
| [explicit-bootstrap](design/explicit-bootstrap.md) | Only a signed command starts a group |
| [failing-calls](design/failing-calls.md) | Failing each system call in turn |
| [failover](design/failover.md) | Leaving a bad hub within a second |
| [listing-tasks](design/listing-tasks.md) | The open tasks that change a path |
| [partitioned-site](design/partitioned-site.md) | How long a read waits for hubs that its own does not reach |
| [overload](design/overload.md) | A shortage of CPU costs throughput in proportion |
| [idle-connections](design/idle-connections.md) | The packets that 30,000 identities cost a hub |
| [leader-placement](design/leader-placement.md) | The leadership moves to a voter with better links |
| [concurrent-position](design/concurrent-position.md) | The position file is synced while the log is |
| [confined-closing](design/confined-closing.md) | When a confined token's landing closes another agent's head |
| [landing-admission](design/landing-admission.md) | A task is admitted before its push |
| [fairness](design/fairness.md) | Sharing a hub between clients |
| [fan-out](design/fan-out.md) | Getting every push to 3,000 leaves |
| [faults-and-final-answers](design/faults-and-final-answers.md) | Final answers under faults |
| [feed-and-lanes](design/feed-and-lanes.md) | Feeding 250 leaves from a hub, beside 1 GB pushes |
| [finding-changes](design/finding-changes.md) | Finding what changed |
| [fsmonitor](design/fsmonitor.md) | git's fsmonitor hook |
| [untracked-cache](design/untracked-cache.md) | Why only a mounted tree gives git an untracked cache, and how its server decides |
| [twelve-thousand-agents](design/twelve-thousand-agents.md) | The hubs' capacity with 12,000 agents, and the hard cases of old tasks |
| [full-size-0.7.0](design/full-size-0.7.0.md) | 3,000, 12,000 and 30,000 agents after the speed work, and what stands in the way |
| [merging-into-a-task](design/merging-into-a-task.md) | What a merge of `main`, its resolution and a small commit cost a task |
| [git-update-overlap](design/git-update-overlap.md) | git's trees are written while a checkout writes its files |
| [finding-damage](design/finding-damage.md) | Damage that nobody was told of |
| [fleet-on-machines](design/fleet-on-machines.md) | The fleet workload on real machines |
| [where-the-time-goes](design/where-the-time-goes.md) | A handoff at full size: its limit, its phases, and why the slowest are slow |
| [release-comparison](design/release-comparison.md) | 0.6.0 beside 0.5.0 on the performance pages' benchmarks, and each regression |
| [fleet-under-faults](design/fleet-under-faults.md) | The fleet under faults, and at ten times its size |
| [fleet-workload](design/fleet-workload.md) | The fleet workload |
| [following](design/following.md) | How 250 leaves follow one hub |
| [full-replica-handoff](design/full-replica-handoff.md) | The handoff between 3,000 full replicas |
| [fuzzing](design/fuzzing.md) | Fuzzing the parsers |
| [gap-commits](design/gap-commits.md) | Every abridged commit has a gap commit, and git's `main` needs a proof |
| [shared-git-packs](design/shared-git-packs.md) | A leaf packs each blob once, and its trees link the packs |
| [git-history-prefetch](design/git-history-prefetch.md) | git's history arrives while a checkout writes its files |
| [git-bridge](design/git-bridge.md) | The git bridge |
| [git-directory-migration](design/git-directory-migration.md) | A `.git` of an earlier release is migrated once, with grafts under its private commits |
| [git-directory](design/git-directory.md) | A `.git` in every working tree |
| [git-index](design/git-index.md) | git's index is spliced, and every command updates `.git` |
| [git-faults](design/git-faults.md) | A lost pack is written again, and git's lock is never deleted |
| [git-guards](design/git-guards.md) | A guard that git would apply is applied, or the commit fails |
| [git-lfs](design/git-lfs.md) | Git LFS |
| [git-server](design/git-server.md) | Serving stock git |
| [handoff-tail](design/handoff-tail.md) | What is left in the handoff's tail |
| [handoff-with-git](design/handoff-with-git.md) | The benchmark's handoff ends with git status, and runs on one host |
| [healing](design/healing.md) | Asking again for what is missing |
| [history-checker](design/history-checker.md) | The history checker |
| [hooks-during-merges](design/hooks-during-merges.md) | During a merge, hooks run on a commit of its automatic result |
| [http-cursors](design/http-cursors.md) | Cursors that cannot skip a manifest |
| [http-writes](design/http-writes.md) | What an HTTP write promises, and how it streams |
| [imports-see-the-whole-repository](design/imports-see-the-whole-repository.md) | An import decides from the whole repository |
| [index-memory](design/index-memory.md) | Bounding the index's memory |
| [land-option](design/land-option.md) | `--land` is a separate option, and `--push` stays a push |
| [landing-boundaries](design/landing-boundaries.md) | One push is one landing, a failed landing changes nothing, and a landed stack is closed |
| [landing-index](design/landing-index.md) | A hub's merge bases with a landing, without a walk |
| [landing-numbers](design/landing-numbers.md) | The leader numbers landings and deletions, and a closed branch's name means the highest number |
| [landing-queue](design/landing-queue.md) | The landing queue |
| [large-pushes](design/large-pushes.md) | A 1 GB push on real links |
| [leaf-feed-cost](design/leaf-feed-cost.md) | What a leaf spends on its feed |
| [leaf-growth](design/leaf-growth.md) | What a following leaf stores |
| [ledgers](design/ledgers.md) | Tags, check results and policy |
| [line-diff](design/line-diff.md) | A diff that is not quadratic |
| [links-in-git](design/links-in-git.md) | The links that protect unpushed commits are always in `.git` |
| [load-generator](design/load-generator.md) | Measuring a handoff |
| [local-commit-ids](design/local-commit-ids.md) | A tree's `.git` shares no commit id with any other repository |
| [log-and-summaries](design/log-and-summaries.md) | The log, and a summary written after each fsync |
| [log-at-any-age](design/log-at-any-age.md) | A log whose pages do not slow down with age |
| [lost-batches](design/lost-batches.md) | Lost batches |
| [lost-pages](design/lost-pages.md) | After lost pages, files are distrusted by event and not by path |
| [mainline-on-protected-branches](design/mainline-on-protected-branches.md) | A merge on a protected branch has the checked-out commit as its first parent |
| [many-trees](design/many-trees.md) | What broke with a thousand trees on one leaf |
| [merge-bases](design/merge-bases.md) | Virtual merge bases by replay |
| [merge-storms](design/merge-storms.md) | Making a merge storm end |
| [merges](design/merges.md) | The merge algorithm |
| [mounted-handoff](design/mounted-handoff.md) | What a mounted tree adds to a handoff, a search and a new sandbox |
| [mounted-trees](design/mounted-trees.md) | A working tree that FUSE serves |
| [new-branch-names](design/new-branch-names.md) | A new branch never joins a protected one |
| [node-runtime](design/node-runtime.md) | The runtime around the state machines |
| [ordered-cancellation](design/ordered-cancellation.md) | The cancellation of a fork is an entry in the tip log |
| [outlines-on-hubs](design/outlines-on-hubs.md) | Storing a manifest once on a hub |
| [own-writes](design/own-writes.md) | Storing a leaf's own writes once |
| [parallel-verification](design/parallel-verification.md) | Verifying a feed on several cores |
| [passed-tips](design/passed-tips.md) | `main@passed`, pauses and stack checks as further records of the tip log |
| [prior-art](design/prior-art.md) | What weir takes from Fossil, git, Mercurial and Mononoke |
| [private-commits](design/private-commits.md) | A command refuses while git's HEAD has work or a position that weir lacks |
| [protocol-2](design/protocol-2.md) | Protocol 2 |
| [pushers](design/pushers.md) | Recording which token pushed a commit |
| [rebuilds](design/rebuilds.md) | Rebuilding and restoring a hub |
| [reclone](design/reclone.md) | Freeing a leaf's disk without eviction |
| [sandbox-boundary](design/sandbox-boundary.md) | Two views of a sandbox's tree, threads that the kernel confines, and a budget for reading its `.git` |
| [confined-tokens](design/confined-tokens.md) | Limits to branches and paths, and tokens that an issuer signs offline |
| [cost-of-0.7.0](design/cost-of-0.7.0.md) | What the fixes of 0.7.0 cost the handoff |
| [exact-mounted-files](design/exact-mounted-files.md) | Serving a mounted tree's files exactly |
| [hub-admission](design/hub-admission.md) | A hub bounds its work for clients, and busy is not broken |
| [leader-recovery](design/leader-recovery.md) | What a new leader must close |
| [nearest-tag](design/nearest-tag.md) | A hub finds the tag that `git describe` names |
| [tree-identities](design/tree-identities.md) | An outbox and connections for each tree's token |
| [two-terabytes](design/two-terabytes.md) | What 2 TB of files showed: local copies, verification and the rebuild |
| [removal-before-revocation](design/removal-before-revocation.md) | Every member stores a removal before the hub is revoked |
| [renames](design/renames.md) | Choosing among renames |
| [power-loss-on-one-host](design/power-loss-on-one-host.md) | The history checker under power losses |
| [push-admission](design/push-admission.md) | Which pushes an overloaded hub refuses |
| [repairing-main](design/repairing-main.md) | Finding and reverting the landings that break `main` |
| [replacing-a-dead-mount](design/replacing-a-dead-mount.md) | Replacing the mount of a killed server |
| [replication-design](design/replication-design.md) | How hubs replicate and acknowledge |
| [resets-by-content](design/resets-by-content.md) | After a reset or during a merge, the state decides, and not who made it |
| [restarted-voters](design/restarted-voters.md) | What a voter may do after a restart |
| [restores-and-revocations](design/restores-and-revocations.md) | The cluster's directory remembers what a restore forgets |
| [silent-voter](design/silent-voter.md) | Restarted hubs go on without one silent voter |
| [retrying-commands](design/retrying-commands.md) | Making exit status 4 safe to retry |
| [reverted-landings](design/reverted-landings.md) | Landing a fix of a reverted task |
| [rollback-detection](design/rollback-detection.md) | Noticing that a hub was rolled back |
| [rolling-upgrades](design/rolling-upgrades.md) | A release works beside the one before it until the cluster is finalized |
| [sandbox-accounting](design/sandbox-accounting.md) | A leaf accounts for its sandboxes' writes |
| [sandboxes](design/sandboxes.md) | Sandboxes without sockets, and read-only leaves |
| [saved-tree-state](design/saved-tree-state.md) | A tree's state is one record in two slots |
| [scoped-clones](design/scoped-clones.md) | A hub's CPU for a scoped clone |
| [scoped-fetches](design/scoped-fetches.md) | What a scoped leaf fetches, and from whom |
| [scoped-leaves](design/scoped-leaves.md) | Syncing part of a repository |
| [scrub-rate](design/scrub-rate.md) | The scrub's rate |
| [search-scheduling](design/search-scheduling.md) | Searches of mounted trees, and who gets the cores |
| [shared-content](design/shared-content.md) | One copy of the content for a leaf's mounted trees |
| [showing-tips](design/showing-tips.md) | When a committed tip may be shown |
| [simulator](design/simulator.md) | The simulator |
| [sites](design/sites.md) | Voters in several sites |
| [small-push-throughput](design/small-push-throughput.md) | The throughput of small pushes |
| [soak](design/soak.md) | What a day's pushes showed |
| [socket-api](design/socket-api.md) | A library of operations, and a daemon that does no more than its caller could |
| [stale-leaves](design/stale-leaves.md) | A leaf that is far behind, and a clone that decodes once |
| [stalls](design/stalls.md) | One stalled party must delay no other |
| [store-index](design/store-index.md) | The index: checksummed sorted runs |
| [stored-mainline-index](design/stored-mainline-index.md) | Ancestry at any age |
| [synchronized-maintenance](design/synchronized-maintenance.md) | Every node doing its maintenance at once |
| [ten-times-the-agents](design/ten-times-the-agents.md) | What one machine showed of 30,000 agents on 1,000 leaves |
| [tip-log](design/tip-log.md) | The tip log: library, file, timers and rebuilds |
| [tips-on-leaves](design/tips-on-leaves.md) | Tips on leaves |
| [token-location](design/token-location.md) | Where a leaf keeps its token, and a log file that another program replaced |
| [uncertain-merge-bases](design/uncertain-merge-bases.md) | When a replay of merge bases may be trusted |
| [what-a-commit-takes](design/what-a-commit-takes.md) | What a commit takes |
| [working-tree-durability](design/working-tree-durability.md) | Surviving a power loss without syncing the checkout |
| [write-path](design/write-path.md) | The store's write path |
