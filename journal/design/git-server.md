# Serving stock git

## Problem

People and CI systems have only git. They must exchange work with 3,000 agents, through the same policy, while `main` moves 17 times a second and
millions of branches lie abandoned. Options without numbers were rejected on paper.

## Whose push it is

| Option | |
|---|---|
| `git receive-pack` into the mirror, then an import through the leaf's outbox | The hubs see the server's token, so `pushed_by` is wrong and `--allow-token` admits everyone. The mirror also holds commits that the hubs refused |
| **Index the pack in a temporary repository, and send its records to the hubs with the client's token** | Chosen. The server has no rule of its own to get wrong, and its own token may be read-only. The commit comes back through the feed and the export, so the mirror is a function of the leaf, and two servers agree |

## "Everything up-to-date" is an acknowledgement

git sends nothing, and succeeds, if the advertised ref has its commit. The first server assumed that its leaf may show a commit that one hub holds, and hid the branch of each
failed push. Only that process remembered it, so another or a restarted server seemed to break P1.

That guess was wrong, by a reading of the hub's code: the feed and a fetch both wait for two copies. The list of failed pushes is gone. Two other cases did reproduce, and each has a test:

| The advertised ref | Fix |
|---|---|
| A commit that was made on the server's own leaf, and is on no hub | After it lists the refs, the server waits for the acknowledgement of the leaf's outbox |
| A tag that the mirror has and the ledger lacks, as after a restore of the hubs | Only the ledger's tags are advertised |

Checkpoints are now made only of committed tips, too. Before `main` had a record, they named a fork.

| If the outbox is not acknowledged | |
|---|---|
| Push each advertised head again | Up to 1,000 manifests for each push, and it publishes others' commits under the client's token |
| Advertise no branch | Plain pushes would still work. But forced pushes and deletions fail for a reason that is false, and the import skips blobs that only the outbox has |
| **Fail, and name the cause** | Chosen |

## A push to a branch that always has moved

git itself refuses a push unless it descends from the advertised commit, which on `main` it never does. So a push is not shown protected branches. Then git knows no common
commit and sends its whole history. The mirror therefore keeps tips about 1, 2, 4, 8 and so on seconds old as refs that only pushes see.

## Which branches

| Option | |
|---|---|
| All open heads | 2 million refs are about 130 MB for each listing, and a clone takes every abandoned commit |
| The newest 1,000 | That is the last 12 seconds at peak, and each fetch would download them |
| **Export what a request's `ref-prefix` names** | Chosen. Up to 1,000 matches are listed, so a small team sees an ordinary server |

## Keeping up

`git fast-import` writes the objects, in a new process for each update. Writing packs in weir was the alternative; the lag's p99 was 1.1 to 1.3 s without it.

A task that merges `main` differs from its first parent in thousands of files, which an incremental export would send to git again. The export asks fast-import for
the other parent's tree instead. I checked that by a count of reads, and did not time it.

Flask's first export is 73 MB, and a clone 9 MB after `repack -adf`. I first ran that repack in the background, where it kept the small ones from running: 117 packs after 50 s.
It now runs once, before the server answers. Later merges prune nothing, so the id map needs no check of reachability.

With `repack --geometric` alone the mirror grew 70 to 85 MB for each 1,000 landings, because git tries no delta between the objects of one pack, and a task's five versions of a
file arrive in one. Merging the small packs with `--no-reuse-delta` first makes that 20 MB.

fast-import's memory passed 200 MB within 100,000 small commits. Exports now run in batches of 20,000, which also makes the first start resumable.

## Memory

The server held 620 MB after 20 minutes. With a hub's allocator settings it still rose, to 191 MiB after 150,000 commits on 60,000 files. heaptrack found no leak: of a peak of 146 MB,
65 MB were the id map's page cache, and nearly all the rest was cached manifests. Both have limits, but the first takes 100,000 commits to fill. The remainder of the resident
size is free memory in glibc's arenas, since any thread of the pool may run the next export.

Three servers followed one load of 131,000 commits on 8,000 files, once. The last had `MALLOC_ARENA_MAX=1`, which the server now sets by `mallopt`.

| Anonymous MiB after | 1 minute | 2 | 3 | 4 | CPU seconds, without git's |
|---|---|---|---|---|---|
| A page cache of 64 MiB | 75 | 95 | 117 | 141 | 38.5 |
| One of 8 MiB | 66 | 79 | 95 | 95 | 38.5 |
| **That, and one arena** | 57 | 64 | 66 | 66 | 38.8 |

The effect of one arena on many concurrent pushes was not measured.

## Slow fetches

A fetch of a second's landings took 3.4 s at first, and 8.6 s six minutes later. I blamed the outdated bitmap, then the deltas. For 30 landings:

| `git pack-objects` | Seconds |
|---|---|
| With the bitmap; without | 1.96; 2.01 |
| Without a search for deltas | 1.87 |
| With `pack.useBitmapBoundaryTraversal` | 7.83 |
| With a commit graph | 1.32 |

`git rev-list main ^main~30` alone took 2.3 s. The load generator dated its commits 1970, and git ends such a walk by date, so it visited the whole history.
The generator now uses the clock. The median is then 0.8 s. Agents whose clocks are years behind would have the same effect.
