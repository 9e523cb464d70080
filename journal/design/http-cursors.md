# Cursors that cannot skip a manifest

## Problem

`/v1/events` must be resumable, and `/v1/timeline` is paged. Both follow the timeline, whose order is local: two hubs link
concurrent pushes in different orders, and a restart or an index rebuild may reorder one hub's. A client behind a load balancer
does not know which hub it resumes on. A skipped event is the worst failure here, because nothing reports it: a build never starts.

## Options

These were compared by counterexample, not by timing.

| Cursor | Result |
|---|---|
| The ordinal | Skips silently. Hub 1 has `a b`, hub 2 has `c a b`: resuming at 2 on hub 2 repeats `b` and never sends `c` |
| The ordinal and the last id | My first idea, and wrong. `a b` and `c b a` agree on ordinal 2, and `c` is skipped |
| The hub's name and the ordinal | Wrong after the hub is replaced, restored or rebuilds its index |
| A random epoch per process start, and the ordinal | Safe, but every restart invalidates every cursor, and each client replays millions of manifests |
| A version vector | Valid on every hub, but it names batches, not visibility. A manifest becomes visible when its *last* reference arrives, so the hub would have to recompute the closure at the old vector |
| **The ordinal and a checksum of the set before it** | Chosen |

The checksum is the wrapping sum of the first 8 bytes of each id, kept in each timeline row, so it does not depend on order. A hub
accepts a cursor exactly when its own first *n* manifests are the same set, and then what follows is exactly what the client has not
seen. It costs 8 bytes a manifest and one index read a request. I also considered deriving it without the column, by subtracting
later ids from the visible digest; that scans the timeline from the cursor to its end before the first byte, and would make paging
backwards quadratic.

Hubs have equal prefixes whenever no push was in flight, so cursors often survive a failover. When one does not, the client gets
`invalid_cursor` and falls back to an earlier cursor or to `start`. How often that happens at peak load is not measured; I expect
it to be common between hubs, so a consumer should prefer one hub. The sum is not a defence against a writer who searches for
colliding ids, which could make a client skip events after a failover. [A hash of the set](../bugs/landing/cursor-checksum-collides.md) beside it is.

The first event of a stream is `ready`, with the starting cursor. Without it, a client that is disconnected before its first
manifest has no position, and resumes at a later "now".

## The other lists

| List | Cursor | Why |
|---|---|---|
| Files | The next path | A tree is immutable, and its layers are sorted |
| Heads, deferred | The last id | The order is the same on every hub |
| Ancestors of a manifest | The walk's pending ids, and a count to skip | See below |

A skip count alone makes a full listing quadratic. The pending ids alone are unbounded: after a merge of 3,000 heads they would be
a 128 KB URL. So the cursor moves to the pending ids whenever there are at most 64, and counts from the last such point otherwise.
A scoped leaf always counts, because its generations are only hints and a restarted walk could repeat a manifest.

## A page is bounded in bytes, too

P4 wants the exact missing set of each deferred manifest. In a chain of *n* manifests that each lack one blob, the reports total
*n*²/2 entries: 5 billion at 100,000. This appeared twice.

- The first resolver of missing sets memoized a whole set for each link, so even one report was quadratic in memory. It now keeps a
  graph and walks it for each root.
- `POST /v1/push` returned `missing` for every manifest of the request, so one 30 MB request could have exhausted a hub's memory.
  I found that by rereading the code after fixing the first. The response now holds one page of reports, and null for the rest.

Truncating each list was the alternative, but then `missing` would no longer be exact. Instead a page ends at the record that takes
it to 16 MiB, and always holds at least one whole record.

## The log of a part of the history

Two faults came from treating a scoped leaf's store as a full one.

**Order.** The walk took stored generations as its order. A manifest's generation is fixed when it becomes visible, so after three
widenings parents were listed before their children. Rewriting the descendants' generations when an ancestor arrives would make the
timeline mutable, for one query. The walk now computes depths again over the manifests whose history is incomplete, which is none on a full
leaf. For `log --all`, depths put an old, long fragment before a new tip that has no parents here, so it orders by time, raised above each parent's.

**Paths.** `log -- PATH` named the commit at the horizon as the one that added every file. It now leaves out a commit whose parent is absent,
and marks the list `truncated`. That is true but useless at depth 1, so the leaf first asks a hub, and lists by itself only if none can answer.

With hundreds of concurrent branches the pending ids never fall to 64, so every page counted from the start: 100,000 records took 2.8 s and
a million over 200 s. Pending ordinals would fit a cursor, but mean nothing on another hub. The cursor is unchanged, and a node keeps its last
16 walks, so only a page that moves to another process counts.
