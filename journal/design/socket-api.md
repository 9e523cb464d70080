# A library of operations, and a daemon that does no more than its caller could

## The problem

The commands lived in the binary, took clap structs and printed. The daemon's protocol was argv in, stdout out. So a
harness had to start a process for each command, and on one core the two starts of a small handoff cost 5.7 ms of 11.

The daemon also resolved every path with its own mounts and permissions. With `second` bind-mounted over `first` in a
sandbox, `weir -C first commit` committed another agent's files. `blob put` stored the host's file where the sandbox had
its own. `git import` ran the daemon's git on the daemon's files. And `WEIR_TOKEN` went to whoever listened on a
`.weir/daemon.sock` in any parent directory.

## Typed operations

Each operation is now a serializable request with a serializable result, in `weir-lib`. The result is the `--json`
document, and the command line makes its text from it, so the socket API cannot lack anything that a command shows. That
found one thing that only the text had: whether a merge did nothing, now `already_merged`.

| Protocol | Result |
|---|---|
| Keep argv, and add JSON beside it | Rejected on paper: two paths through the daemon, and the new one tested only by its own tests |
| HTTP or JSON-RPC on the socket | Rejected on paper: the daemon must ask the client things in mid-request, and stream bytes both ways |
| **Lines of JSON, with raw bytes after a `byte_count`** | Chosen. The Python client is under 100 lines, and streams need no base64 |

The socket kept its name. A 0.3.0 daemon closes the connection when it reads `{` as a frame tag; three such drops in a
row give `incompatible`, and `daemon stop` then sends SIGTERM to the socket's peer. No code for the old frames remains.
The reverse is not handled: a 0.3.0 command times out on a new daemon.

## The caller's access

| Option | Result |
|---|---|
| The client reports the tree's device and inode | Rejected on paper. It prevents accidents, but any client of a documented API can claim them, and they say nothing of read-only or masked paths |
| The client passes a descriptor of the tree | Rejected on paper. It cannot be forged, but carries no Landlock rules, is awkward outside C and Python, and rules out a later transport of FIFOs for sandboxes that deny `connect` |
| Refuse every client in another mount namespace | Rejected on paper: sandboxes are why leaves are shared |
| Scan and write the tree in the client | Rejected on paper: the watcher and the stat cache are the daemon's whole gain |
| **Compare mount tables, and have the client prove access** | Chosen |

A path is resolved through both `mountinfo` tables to a device and a path within that file system. That gives identity,
read-only mounts and mounts inside the tree from the kernel, in one step. What no table shows, the client demonstrates: it
creates a file with a random name, or reads one with random content. The proof for a new tree is an empty directory,
because its parent may be a working tree, and a concurrent commit would take a file. Rules that differ within one tree
remain invisible, and a client in a sibling PID namespace reports its own table.

For git I first asked for a seam through which the daemon would have the client start git. That needs three pipes for each
child over one connection, and lets a daemon, perhaps started in a sandbox, run any git command line in a less confined
client. The bridge now runs in the client, and calls the store through requests. At first that cost one round trip for
each blob. Now an export reads a commit's blobs in batches of up to 512 or 4 MiB, and an import asks for up to 512 blobs at once
whether they are stored.

| 20,000 files of 4 kB, with a daemon, in seconds | `git import` | `git export` to /dev/null |
|---|---|---|
| In the daemon (0.3.0) | 2.3, 2.3, 3.0 | 0.28, 0.35, 0.37 |
| In the client, one request for each blob | 6.0, 4.1, 4.1 | 2.7, 1.7, 1.9 |
| 0.3.0 again, alternated with the next row | 2.5, 2.1, 2.8 | 0.34, 0.28, 0.47 |
| **In the client, in batches** | 2.9, 3.6, 2.5 | 0.66, 0.64, 0.67 |

The last two rows ran at a load average of about 100, the new build without LTO, and exported equal streams. I did not profile the
rest of the gap. Batches are not pipelined, and an export's batch ends with its commit, so many small commits still cost a few round trips each.

Without a daemon the bridge uses the store directly. I guessed that comparing namespaces in /proc was most of a request's
cost, and cached it for each connection. The export took 2.2 to 3.0 s before that, so the gain is within this machine's noise.

## Handoffs

`examples/time_handoff.py`, 300 two-file handoffs a run, alternated, with three hubs on the same machine. **The 32 cores
had a load average of 55 to 75 from other work,** which applies to every figure here. The new build had no LTO and the old one had.

| Median, in ms | Socket API | Command line | Command line of 0.3.0 |
|---|---|---|---|
| ext4, shared with builds | 20.1, 16.3, 15.5 | 32.2, 27.8, 26.4 | 26.7, 25.7, 21.4 |
| tmpfs | 10.9, 10.7, 11.0 | 30.8, 28.3, 30.0 | 24.5, 24.4, 25.3 |

Not starting processes saves 11 to 20 ms here. The command line is slower than it was, by an amount that I did not divide
between LTO, the access check and the other changes of this version. From Python an empty request takes 0.06 ms, and a
`diff` of a clean tree, with its access check, 0.45 ms.

[On idle machines](../../docs/performance/command-line.md#a-two-file-handoff) the median was 4.9 to 5.4 ms, against an aim of 5. A commit started a thread to overlap the journal's fsync with the store's,
although the store's write is asynchronous. Without that thread, `tree_sync` exceeds the store's flush by 0.04 ms instead of 0.28. The only later runs
were on other hosts, where the fsyncs and the checkout were slower too, so the gain is not shown end to end.

## Smaller decisions

- **A slow reader without a daemon.** `weir files | while read; do weir cat; done` deadlocked on the leaf's lock. Buffering
  all output would make `log | head` compute everything, so output is spooled only once stdout has been full for 0.1 s, and a
  list releases the leaf between two pages.
- **A copy restored over a leaf** keeps the lock's inode, since `cp` writes in place, but it deletes the socket. Comparing the
  socket's inode would also have stopped a daemon whose socket was only renamed, so the daemon checks the link count.
- **Proxies** follow git's variables, through hyper-util. Racing a direct connection would have spared the upgrade step for
  those who set a proxy and reach hubs directly, but would try a route that the user had not chosen. A name lookup
  outlives the attempt that began it, or one of 8 s would never finish within the 5 s of an attempt.
- **Code that was written twice.** Splitting a file, grouping records and the deadline of a transfer now exist once. `blob put`
  of 300 MB takes 1.6 to 2.0 s before and after. Two pairs stay apart. The hub's "is this push complete?" is a bounded hint
  that avoids a lock, while HTTP's must be exact. And each I/O context trait builds its own crate's error type.
