# A release works beside the one before it until the cluster is finalized

## Problem

Every release up to 0.5.0 raised the protocol version, so an upgrade stopped all 12 hubs and 3,000 leaves at once, and a downgrade needed a backup. A new command line
also refused its leaf's old daemon until somebody ran `daemon stop`.

## What 0.5.0 tolerates

0.5.0 cannot be changed, so the design had to start from what it does. Five hubs and four leaves ran handoffs and landings while 0.5.0 with one small patch played the next release.

| The next release had | Result |
|---|---|
| A new capability bit, bytes after Hello and Welcome, a gated message and a manifest extension | Every hub went up and down again. 439 handoffs and 439 landings, none failed. The slowest handoff of three runs on a busy machine: 211, 331 and 267 ms |
| Version 5 in Hello | Every connection that it dials is refused |
| A new message without a gate | Old hubs close the connection, in a loop, and the new hub is isolated |
| A new Raft command | Three old followers disconnect from the leader, which stays the leader. Landings stop |
| A new admin record while old hubs run | They drop every connection that brings it, and `token revoke` still succeeds |
| The same once all hubs are new | Old leaves, `clone` and `backup create` work. A returning old hub stays `recovering` |

## Options

| Option | Verdict |
|---|---|
| Raise the version, and speak both | Two codecs for ever, and it does nothing for what is stored or forwarded |
| Capability bits alone | Enough for a message to one node. A Raft entry, a batch or an admin record outlives the connection that carried it, and reaches a hub that was down or is downgraded later |
| Switch formats when every peer announces the bit | No downgrade after the last hub restarts, which is when a bad release is most likely to be noticed |
| Finalize through the Raft log | Ordered, but it needs a majority, is lost with a rebuilt group, and is itself a new Raft command |
| **Bits for messages, and a signed admin record for the rest** | Chosen. Admin records already reach every hub, position file and backup, merge in any order, and precede other messages on a connection |

## Finalization without a lock

The command cannot stop an operator from downgrading a hub between its check and its push. A prepare phase would only move that window. Instead the race is made harmless: the hub that takes
the record checks its connected members again, and every hub that has the record refuses older ones, with the remedy in the refusal. The downgraded hub keeps its data, and joins once it is upgraded.

The first plan relied on the record alone to keep old hubs out, as the last row above suggests. That fails if all hubs are downgraded: they agree to log "ignoring the admin record", and go on without
whatever the new records restrict. 0.5.0 refuses a store that has any other `weir-store-format-` file, and prints the file's suffix. So a finalized hub creates one whose suffix names the release. A backup is
a leaf's store, which 0.5.0 may keep updating, so it has no such file; restoring it into 0.5.0 hubs remains possible.

## The daemon

| Question | Choice |
|---|---|
| When to ask for the version | Only after a refusal, so the common path has no added request. 0.5.0 refuses an unknown field before it looks at the version, so both refusals count |
| Who stops the old daemon | The new daemon, on the connection that reported the old version. If the command did it, a killed command would leave no daemon, and a slow one could stop the daemon that another had just started |
| Commands in the gap | A lock file makes them wait. Otherwise one of them takes the leaf, and a long `wait` keeps the new daemon out |
| Whose environment | The old daemon's, from `/proc`. With the command's, a daemon that was started with `WEIR_TOKEN` would silently change identity |
| Sandboxes | A command with another user, root directory or namespace does not restart the daemon, which would then run without a network or without the other trees |

Two things stay as 0.5.0 has them. A stopping daemon ends the waits of its running commands after 100 ms, with status 4. Hiding its socket until it is idle would avoid that, but 0.5.0 does not say when it is idle, and
a crash in between would leave a daemon that nobody can reach. And the server of a mounted tree is not restarted. 0.5.0 cannot hand over its FUSE descriptor, so a restart breaks every open file and current directory,
and a write between the unmount and the mount would go to the directory below. Its protocol only grows, so it keeps working with the new daemon.

## Pins

A list of samples does not notice a new variant. An exhaustive match beside it would, but only for the enums that somebody remembered. The test asks the decoder instead: it changes each byte of each sample, takes
a byte for a tag if the error calls that value unknown, and requires a sample for every value that is accepted there. The first version took any "unknown" error for that, and was misled by changed lengths, which move other bytes
into a tag's position. The error must name the value that was written. The pinned bytes came from compiling the same samples against the source of 0.5.0.

## Cost

Three bytes in each handshake, one match for each sent message, and one fsync in a hub's life. A command without a daemon tries to open one more file. Nothing is added to a handoff.

In five runs of `weir-check upgrade` on a quiet machine, the slowest handoffs took 189, 231, 283, 308 and 191 ms, and the slowest landings 240, 216, 271, 231 and 167 ms. A stopping leader
already handed over its leadership in 0.5.0, so that needed no change. Building 0.5.0 adds 134 s to CI with 8 jobs on a busy machine, and the tests about 50 s.
