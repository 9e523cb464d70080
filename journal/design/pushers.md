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
| The leaf answers not found, and pushes the manifest at once | Built first (b3ee75b0 has it). It had to supply a manifest whose push might come late or never |
| A flag on a push that says that the token made its manifests | Rejected on paper: a refused or damaged write is never pushed, and a sandbox may be gone once the child is acknowledged |
| **The reply to a fetch records what the push would have** | Chosen |

The first fix left seven orders with a null name, and each failed its test in `weir-sync/tests/protocol/pushers.rs`: the parent's write was refused, damaged, on the bulk lane or
behind a full window, the parent was not its write's last manifest, the hubs had lost it after its acknowledgement, or a hub fetched it from a peer. The last heals when the peer's batch
arrives, unless that peer loses its disk first.

So a reply lists the manifests that have a pusher. A hub believes a peer's names. From a client it takes only the list, and records the token of the connection if that may write, so a client can
claim nothing that it could not have pushed. The batch has the form of 0.5.0, so only the message needs a capability. A leaf or hub of 0.5.0 names nobody, as before.

A leaf must know its own manifests after their acknowledgement too. A first guess was to compare the manifest's location with its outbox's batches, but the index keeps the latest copy, which
the feed brings back. So the index has one more entry for each manifest that the leaf writes. Its cost was not measured.

A hub must record a confined token that supplies a commit, or the leader would ignore its limits. A tester (a model) rolled back all hubs, and found that `pushed_by` then named that supplier for another token's commit.
So a supplier is recorded with the greatest time. Queries hide it, any real pusher replaces it, and the text keeps the form that 0.5.0 parses.

**What stays.** If a leaf supplies a commit that it did not write, or under another of its tokens, as after a restore from a backup, the commit has no pusher. A full leaf knows the name, but a hub that believed it would let any token
blame another. The same holds for a leaf's own acknowledged commits from before a `reclone`.

Only a proof that the leaf cannot make would tell a true name from a false one. These were worked out on paper, and none was built:

| Proof | What stands in the way |
|---|---|
| The first hub signs the name and the manifest's id with its certificate's key | The signature must travel with the batch to every full leaf. Batches reach leaves of 0.6.0 as they are, and those take a text with a further part for a name. It also costs a signature for each push, and the certificates of lost hubs must be kept |
| A MAC of 48 bits in the count of revocations, which old leaves ignore | The hubs share no secret: each has only its own key, and leaves read all admin records |
| The token signs its manifests | It changes their ids, so two trees no longer make the same merge. Hubs hold only a token's hash, and a restore may have lost that too |

So the name is `null`, which means unknown, and the leader [treats such a commit as confined](../bugs/landing/commit-without-pusher-becomes-tip.md).

## The busiest tokens

A counter for each token would give Prometheus 3,000 series on each of 12 hubs, and counters for only the current top ten would restart
whenever a token left the list. So a hub reports rates, as gauges. It counts exactly, in two windows of 30 s: only authenticated names enter the
table, so a sketch such as Space-Saving would save no memory that matters. The list is the union of two rankings, because one import can have
most of the bytes and almost none of the requests. These options were compared on paper.
