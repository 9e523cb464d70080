# Recording which token pushed a commit

With 3,000 tokens, nobody could tell which had pushed a bad commit. The author is whatever the committer says, and only the
first hub's log had the sender, where no query could find it. The rejected options were rejected on paper.

| Where the name lives | Result |
|---|---|
| In the manifest | The client writes the manifest, so it could name anyone, and a hub cannot add to it without changing its id |
| In the landing manifest only, which the leader writes | A client could push a lookalike, and readers would need a second rule |
| In the batch's `sender` on every replica | Quotas count by that field, and an old log's hub names would pass for tokens |
| **Beside the batch, in the log, and indexed by manifest** | Chosen. It travels with the batch, also from disk to a hub that has lost its own |

A batch has one name, so the leader starts a new batch wherever consecutive landings have different requesters. The index
entry shares the table of scope facts. That table has no Bloom
filter, so it is searched before a write only for a manifest that the store had already. The cost of the extra entry and of
the extra batches was not measured.

If two tokens push the same manifest to two hubs at once, every replica names [the earlier](../bugs/replication/replicas-disagree-on-pusher.md). A scoped leaf
receives no batches, and so no names.

## A parent that its hub fetched

The history checker, on a loaded machine, found one commit in 13,325 for which no hub named a token. The hub's log had the push of its child first, and then the commit as a fetched artifact from its own tree's token.
The later push added nothing. A protocol test gets that order by rejecting the parent's push until its backoff exceeds the hub's delay of 100 ms before a fetch.

| Option | Result |
|---|---|
| Name the token that supplies a fetched manifest | Wrong: a leaf also supplies other tokens' commits |
| Store a pushed manifest again if it has no pusher | Wrong: `weir tag` would claim old commits |
| Remember the supplier on the hub until it pushes | Lost in a failover |
| **The leaf answers not found, and pushes the manifest at once** | Chosen |

The leaf still supplies a manifest whose write is refused, damaged, on the bulk lane or behind a full window, because its push might come late or never. Such a commit can still have no pusher.

## The busiest tokens

A counter for each token would give Prometheus 3,000 series on each of 12 hubs, and counters for only the current top ten would restart
whenever a token left the list. So a hub reports rates, as gauges. It counts exactly, in two windows of 30 s: only authenticated names enter the
table, so a sketch such as Space-Saving would save no memory that matters. The list is the union of two rankings, because one import can have
most of the bytes and almost none of the requests. These options were compared on paper.
