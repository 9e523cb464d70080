# Leads that nobody has followed to the end

The [known issues](../README.md#known-issues) are the open bugs that have a test. These have none. Testers and authors (models) found each by reading, or saw it once.

## Could be a wrong answer

| Area | Lead |
|---|---|
| git server | A step of the leader's own clock may make it forget a pushed head that it still lacks |
| `git clean` | One that deletes a later segment of the log, but not the first, between a command's check of the links and the store's recovery may lose that segment's commits |
| `git clean` | If one deletes `.weir/state` just before a command rewrites it, the commits stay, but `push` does not land them |
| Mounts | A nested tree's server that stalls through a whole restart of the outer one may attach with dead state |
| git | On ext4 without a journal, a power loss can leave `.git` broken, or with a stale `MERGE_HEAD`, and `weir status` does not repair it. That file system cross-links inodes itself. Seen, also on 0.6.0 |
| Ledgers | Exports, backups and the resolution of names do not fail on a leaf whose hub has lost a ledger's page. The list of tags does, and has no test |
| Leaves | Once, a store continued in a copy that had been renamed over its log, [without reopening the leaf](bugs/shared-leaves/links-deleted-for-absent-sources.md). If so, a frame between the copy and the rename could go unnoticed |

## Could be a failure or a stall

| Area | Lead |
|---|---|
| Hubs | The batches that a hub reads for full leaves that catch up are bounded for each leaf, to 28 MiB, and not in sum. The state machine can still wait for a job in an allocator's arena |
| Hubs | With links of 20 to 60 kB a second, the limit on pushes lapsed while the link stayed slow, so that hub may miss the 60 s. Seen |
| Hubs | Branch streams stay open on healthy hubs while most voters' disks hang. The first tag after two hubs go down takes 2 s |
| Hubs | One of twelve runs at four times the capacity had [an election without a fault](design/push-admission.md). Links that become slow after a voter's demotion still stall landings |
| Leaves | While a leaf's hub has no room for a connection, idle identities dial it every 10 s. Five landings of old tasks timed out at a load of 370, once |
| Leaves | A leaf can stay at a slow hub if six others were slow first, or if it has just left the fast one for its silence |
| Operator | `--timeout 5` on the last forced removal expired before the revocation. Seen once |
| Mounts | A user's mount below a nested tree is detached with the outer tree's server. A sandbox in another PID namespace that starts after the seventh kill of its server misses the next mount |
| Mounts | `clone --mount` with a limit of exactly 15 descriptors hangs. Seen. A sandbox's view whose path the kernel has not cached cannot be copied to a new mount |
| Imports | With a required check, `git import --allow-divergence --push` of an outdated source left a fork of `main`, and each later `push` said that it had not landed. Seen once |
| git | One `git fsck` failed on a stale commit graph, probably from git's own repack |
| git server | Each pushed tag costs several processes and a request to the leader. An LFS download whose export takes over 30 s may time out |
| Tests | The history checker waits for a killed daemon's thread in `syncfs`, for 40 to 70 s each on a saturated disk |
| Tests | The mounted history check failed once at a load of 260, and can again. An unacknowledged commit lost its pusher with the only disk that had it, which is a known issue. A commit succeeded while a mount's server was killed, and git then failed until the next weir command |
| Tests | Seed 920057700 of `leaf-disks` fails at 7dc4acfd: two flipped bits of `log-end` beside a torn frame make a leaf report a loss, as [storage.md](../docs/internals/storage.md) says, and the check allows that only for a lost frame |
| Speed | A full clone, and a plain tree's `pull`, `merge` and `git status`, are [slower than in 0.6.0](design/full-size-0.7.0.md#side-by-side-with-060). Seen in three alternated runs |
| Speed | A new leader's pass over the whole mainline has not been timed on an aged repository |

## Not tested on real processes

- A leaf under a memory limit, and mounts without root.
- A leader whose disk reads hang while heartbeats overtake its batches; flushes of 25 s; links with a high latency.
- Forced git pushes and deletions during partitions, and rebuilds of shared packs that have deltas.
