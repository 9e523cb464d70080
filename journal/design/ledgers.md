# Tags, check results and policy

## The problem

A tag must never have two targets, and a landing must see a `failed` that replaced a `passed`. Both need the leader's order. But a fleet
may record a result for every push, 7 million a day at 5,000 a minute, and the tip log's state is in memory and in each snapshot.

The options were compared on paper.

| Option | Decision |
|---|---|
| Entries in the tip log's state | Snapshots, backups' metadata and each hub's memory would grow with every result |
| A recent window in that state, flushed to the store later | Two places to look, and a second protocol for the flush |
| Artifacts without a leader, the newest winning | A landing could read an outdated `passed`, and two hubs could accept one tag name |
| Files on a reserved branch | No new format, but every timeline, event feed, export and listing would have to hide it |
| **Hash chains of pages in the store, with each head in a branch record** | Chosen |

Because a head is a branch record, the rules for tips apply unchanged: a voter stores the entry only once it has the page, and snapshots, backups and
rebuilt groups keep it. One page has all the requests that arrived while the previous one committed.

## Which pages count

A deposed leader leaves pages that never committed, and every store indexes them. We considered skip pointers, and a table of each term's last page.
Neither is needed: a store that has a head has its whole chain, so a page is in the chain if no other stored page has its number. Only after
a change of leader is a number ambiguous, and the next page then decides.

The index got a new table. We had assumed that this changes the format of runs, but their footer is padded with zeros, which read as an empty table.

## Cost

One run of each size, with three hubs on a busy machine. Six clients created the tags over HTTP, so a page has few entries.

| Tags | 300 | 30,000 |
|---|---|---|
| A hub's tip log file, with its preallocated space | 262,266 bytes | 262,405 bytes |
| `weir show TAG`, mean of 100 | 5.0 ms | 6.9 ms |
| `weir tag --list` | 7 ms | 156 ms |
| A scoped clone of one file | 30 ms, 0.3 MB | 192 ms, 13 MB |

The last row is the price of scoped leaves that hold every tag. Asking the hub for each name would make a `REV` mean different things
online and offline.

## Policy

The policy is in each record of its branch, and the sequencer applies it. A check at the receiving hub would race with a change of policy, and would miss the
landings that the leader starts itself: of a newly protected branch's heads, and of forks after a failover. Three more cases needed code.

- **An empty branch.** Its name resolved to its newest head, so a push could define it without passing. With a policy it now means nothing until a landing.
- **A delayed request.** A `passed` that timed out and was repeated could arrive again after a later `failed`. Each request has a nonce, and the leader ignores one that it has recorded.
- **Shared requests.** A hub merges equal landing requests. One that came after a check's acknowledgement could get the answer to one from before it, so the hub stops sharing then.

The simulator's `ledgers` profile passed 6,000 seeds. It finds the delayed request, as a planted bug, after about 1,300.
