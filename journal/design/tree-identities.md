# An outbox and connections for each tree's token

## Problem

Agents on one machine are fastest on one leaf, and a leaf had one token. With 0.5.0 in sandboxes made by `unshare`:

| The sandbox | Result |
|---|---|
| Sets its own `WEIR_TOKEN` | Refused. `pushed_by` was always the leaf's |
| The leaf's token is revoked | Every push failed. After a restart with the token `b`, another agent's pending commit had `pushed_by: b` |
| Is deleted while the hubs are down | Its commit was pushed later, with nothing to say that it was pending |

So no policy, quota or revocation could name one agent.

## Decision

Each token is an *identity* with its own stream in the log, its own `Outbox` and its own `HubLinks`. The wire protocol is unchanged: a hub sees one more client.

| Question | Options | Choice, and why |
|---|---|---|
| Where the writes are | One stream with a tag on each write; a stream each | A stream each. The outbox, with its audit, coverage and damage rules, then needs only an origin and a suffix for its notes. A tag would have put a filter into each of them, and 0.5.0 would push tagged writes under its own token |
| Streams without end | A new origin for each tree; numbers that are used again | Used again, since the store's vector and its notes never shrink. A note holds the last write of the earlier tokens, below which no audit goes. A handle of a removed identity is disabled before its number is free |
| Connections | One connection with a token on each message; the leaf's hub and failover; failover for each | Failover for each. The first changes the protocol and the hubs' accounting. With the second, one throttled token looks like a slow hub and moves a thousand others |
| When to connect | For each push; always; on use | On any command of the tree, for two minutes. The handshake then precedes the push, and a revocation closes a live connection, so no periodic check of the token is needed |
| Cost of a poll | All identities; those with work | Those with work. A heartbeat does not make an identity active |

`HubLinks` dials by itself, so a connection's owner is found from the numbers that were allocated during its call. A list of its connections would have been one more thing to keep
right in every later change of the failover, and a miss would send the leaf's token. A push also asserts its connection's identity.

## Independence

Three things could still tie one identity to another.

1. **Content.** A commit leaves out a blob that the store has. If only a refused outbox has it, no hub does.
2. **Fetches.** A hub asks any client for what it lacks, so it would take a revoked token's commit over another connection, with no `pushed_by`.
3. **Parents.** A tree could check out a neighbour's unpushed commit and build on it.

One table of unacknowledged ids, with their owners, answers all three. It is empty in a leaf with one identity.

- The first idea for content was a `Repository` whose `contains_artifact` hides such blobs. That misses every path that names a blob without writing it, such as a mounted tree's stored file.
  Instead `begin_write`, through which every write passes, copies what its records reference from other outboxes.
- The table is conservative: after a restart it lists all that the unacknowledged writes hold, although an acknowledgement may only have been lost.
  Keeping it exact would need a note for each write. Instead a waiting command asks the hub, and a manifest that the hub shows leaves the table.
- A manifest that was visible already is not listed. `land` writes its commit again, and a revoked token could otherwise withhold the tip of `main` from the whole machine.
- Hiding such manifests from `log` and `heads` too would need a visible set for each identity in the store. It gains no secrecy, since a commit reaches the hubs within milliseconds and every token reads everything. Not built.

### What the first rule missed

A tester (a model) ran each command that takes a revision against a neighbour's unpushed commit, while the neighbour's token was valid, read-only or revoked. Those that name the commit waited and reported no id. Four other paths failed:

| Path | Result | Now |
|---|---|---|
| `close ID --push`, after the neighbour's unpushed close of it | It took the neighbour's closing manifest for its own, and pushed that under its own token | It writes its own |
| `worktree add --token-file`, at an unpushed commit of the leaf's own token | The wait used the leaf's identity. The new tree's `tag` then pushed that commit | The wait uses the new tree's identity |
| A merge without a message that the neighbour had made too | The manifest was visible, so it was not written. The next commit timed out, and named an id that was never stored | It is written again, so both outboxes have it |
| A branch's name or `merge --all-heads`, while a refused token's commit is a head | Each timed out, for as long as the leaf kept that commit | After 2 s they take the heads that another machine would see |

For the last, asking whether the hubs refuse the owner's token was rejected: a read-only token or a quota shows only as a failed push. Not waiting at all would give an older head while an ordinary push is in flight.
A branch with no published open head still waits. The tests are in `crates/weir/tests/e2e/identities/withheld.rs`.

## Removal

A forced removal keeps the identity until its outbox is empty. Dropping it would lose commits whenever the hubs are down, and the leaf would then show manifests that no hub ever gets.
A refused token's identity therefore stays, and tries again once a minute.

`reclone` moves the leaf's own commits through the hubs, so at first one revoked token prevented it for good. It now copies the other outboxes. It does so last, offline, and after the
new store's directory has lost the name under which a later attempt would resume it: a leaf that is online could serve those commits to a hub, and between two attempts a number may pass to another token.

## 1,000 trees on one leaf

One run on a busy machine (32 cores, load 75 to 150, `fast` profile): 60,000 files, `--no-git`, three local hubs, four commands at a time. No command failed.

| | 50 trees | 1,000 trees |
|---|---|---|
| `worktree add`, p50 | 112 ms | 526 ms, and 1,160 ms for the last 100 |
| First `commit --push`, p50 | 26 ms | 109 ms |
| The daemon's anonymous memory, threads and descriptors | 94 MB, 159, 587 | 940 MB, 3,010, 11,066 |
| The servers' PSS | 97 MB | 1,543 MB |
| The idle daemon's share of a core | 1% | 14% |
| `daemon stop`, while it closed one tree at a time | 0.1 s | 8.2 s |

The growth of `worktree add` has not been profiled. The first suspect is `build_detached_command`, whose `pre_exec` makes the daemon fork all its mappings for each server.
