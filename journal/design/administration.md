# Identity, membership changes and backups

## Problem

A false confirmation breaks P1, so a hub's identity must be unforgeable. Hubs must be added, removed and restored under
load without consensus, also when the cluster is at its worst: a hub with an empty disk waiting for a dead peer (I9).

## Identity

A certificate names the hub (`NAME.hub.weir.internal`), not only its address. With addresses alone, two entries that
lead to one machine would count as two copies, and a gateway or a test's proxy would fail verification. Certificates never
expire, because an expiry or a wrong clock would partition the whole cluster at once. The price is that a removed
name is never used again. Wire protocol and HTTPS share a port through ALPN, so a hub has one address.

## Membership changes: what failed

| First attempt | How it showed | Now |
|---|---|---|
| `replace-hub` publishes the addition and the removal together | The test that replaces every hub under load timed out. A removed hub may make no new connection, so it never met its replacement, and never saw two copies of its data | A live hub is removed after its replacement serves. A dead one goes at once, since the replacement would wait for it |
| `remove-hub` waits for the hub to report that it has drained | The simulator: one broken link leaves it draining for ever | It also ends when the hub has no peers and each member's log is on another member |
| Any live hub may be removed | The simulator: it may hold the only copy of what a recovering hub lost | Refused while a hub recovers, or for a dead hub while another is down |
| The directory takes addresses from the cluster | Behind proxies each hub knows its peers by other addresses, and the command wrote those into `client.toml` | A file keeps the addresses that it has |

A change goes to every hub directly instead of to one. A recovering hub takes nothing else from clients, and it may be
waiting for exactly this removal. Each step is idempotent, so "run it again" is the only recovery procedure.

## A removed hub that restarts

One record both ended a hub's membership and revoked its certificate, so a hub that restarted while it drained stayed `draining`
for ever. I had called that harmless, since every push that it confirmed is on another hub too. It is not if that other hub loses its
disk: the only copy is then on a live machine that no member admits, and the empty hub serves without it.

| Option | Verdict |
|---|---|
| Admit every removed hub | A stolen machine could read and write for ever |
| Admit it for some time after the removal | Needs clocks that agree, and a slow drain outlasts any limit |
| The members revoke it when it reports `removed` | They cannot sign, and a dead hub never reports |
| **Two records: drain, then revoke** | Two reserved generations of the existing record, so stored removals keep their meaning |

The draining hub dials every member, whatever the order of their names, because `remove-hub` has already taken its address out of their files.

## Backups

| Option | Verdict |
|---|---|
| Copy a running hub's directory | Races with index merges; needs access to the machine; copies damage unnoticed |
| A backup request inside the hub | A store method was declared for it, then dropped: it needs a privileged API, and writes to the hub's own machine |
| **A full leaf without a working tree** | Online, remote, incremental, resumable and hash-checked, with no new code in the hub. Leaves and hubs have one store format, so a restore is a file copy and a verification |

It pulls from every serving hub in turn, since an acknowledged push need not be on any given one yet. A restored hub
looks like one with an old disk, which I9 already handles.

Hash-checking on arrival was not enough. One flipped bit in an older part left every later `backup create` at exit status 0, and
the restore refused the backup on the day that the hubs were gone. A leaf's scrub would need years to cover 2 TB in the minutes that
updates run. A pass over the frames' CRCs would be cheaper than a verification, but it is not the test that a restore applies, so
`create` runs that very test and repairs from the hubs while they still exist. The price is a read of the whole backup in each run.

A restore that was killed left files that blocked its repeat, and a hub would have opened them. Copying into a temporary directory
and renaming it fails on a mount point. Copying the format file last stops a hub, but does not tell a repeat whose files these are.
A marker file does both. A repeat skips a file by size and modification time: size alone is wrong once the backup has been
updated, because a pre-written segment fills without growing, and run numbers are used again.

Writing the restore raised the question of a directory from the wrong cluster. Connections carried the repository id, but
stores did not, so such a hub would have replicated foreign history that can never be removed. A store now records its
repository.

## Faults that only real processes showed

- **Ports.** `cluster up` probed random free ports and released them for the hubs. I judged a collision negligible. With
  30 test clusters starting together, one happened in the third run: 90 ports among 22,768 collide 16% of the time. The
  first fix left a connection in `TIME_WAIT`, which on Linux fails other probes but not the hub's own bind. Under gVisor it
  fails the hub's too, in 4 of 4 starts. The probe now holds an abstract socket named after the port until the command exits.
  Such names belong to the network namespace, exactly as ports do; a lock file would have needed a directory that all users share.
- **The lock on the pid file** is not quite "the hub runs". A killed hub holds it for some milliseconds more, so `cluster up`
  skipped that hub in 2 of 3 tries; it now checks again while it waits. And a holder in another PID namespace has the id 0,
  which read as no holder, so `cluster down` reported running hubs as stopped.
- **The position file** was written once a second. The test that stops a hub, rolls its disk back and starts it again
  found it serving at once: the last second was not recorded. A clean stop now records it. After a crash that second is still
  known only to peers.
