# Finding what changed

## Problem

Every commit starts by finding the changed files, and the commit is the first half of the handoff. `lstat` of 60,000 files costs 164 ms of CPU.
That is 24 ms on 8 idle cores, which meets the 30 ms target of `status`, but 40 to 80 ms on an agent's machine, and ten times that at 600,000 files. A missed change is
worse than a slow one.

## Watcher against scan

Both are built, as one piece of code: a scan takes a set of paths, and the watcher only chooses the set. The figures are in
[docs/performance/working-loop.md](../../docs/performance/working-loop.md). After five edits the watcher is about 30 times faster, and its cost does
not depend on the tree. It loses twice: it must first add its watches, and after an overflow it pays for the events and then for a full scan.
The daemon does both in the background when it can. The watcher is the default, and the scan is what remains when it cannot run.

- **No reader thread, and no marker file to wait for.** inotify queues an event before the write returns, so draining the queue at the start of a command
  is an exact barrier. That is why this uses inotify directly and not the `notify` crate, whose thread and channel would lose that order.
- **The watcher is never trusted for an overwrite.** An update looks at each of its paths itself.
- **An untracked-files cache**, as git has, would skip `getdents` for unchanged directories: about a quarter of a scan's CPU in a profile. It only helps the
  fallback, so it was left out.

## Writes that have no event

A directory's watch misses two kinds of write: through a mapping that stays open, and through a new hard link in an unwatched directory.

### Two wrong answers

My first answer was a full background scan, at most once a minute. It looked cheap at 250 ms of CPU. On 100 real machines the handoff's p99 tripled in
seconds 65 to 70, when the eight trees of each machine ran it together, and that thread took 6.7% of a machine, whose caches were often cold. The second was
an audit of 128 files a second, with a full scan whenever a commit found nothing. It was cheap, and I documented the delay as a limit. But a commit of one
ordinary and one such edit succeeded with half of the change, and the audit needed up to 8 minutes for 60,000 files. That is a wrong answer, and no audit
rate fixes it. The commit "Find writes through mappings and outside hard links at once" removed the audit.

### What the kernel tells

On Linux 7.3, with a shared mapping whose descriptor is closed:

| | ext4 | tmpfs | overlayfs on ext4 |
|---|---|---|---|
| The first store changes mtime | Yes | Only if the page was not read first | Yes |
| A second store, 20 ms later, changes mtime | No | No | No |
| `F_SETLEASE` with `F_RDLCK` fails while the mapping exists | Yes | Yes | **No** |
| It succeeds after `munmap` | Yes | Yes | Yes |

So a full `lstat` scan is not exact either: it misses the second store. And overlayfs, which had been on the list of watched file systems, hides a mapping
from the lease. It is now always scanned.

### Options

Only the first and the last were built. The others fail on an argument.

| Option | Why not |
|---|---|
| Scan at every command | 164 ms of CPU for each commit. It remains the fallback |
| `fanotify` on the whole file system | Needs `CAP_SYS_ADMIN`, and each of eight daemons would get the events of all |
| Search `/proc/*/maps` for writable mappings | Grows with the machine's processes, misses other users and namespaces, and does nothing for links |
| `IN_OPEN` on directories, and count opens against closes | inotify merges equal consecutive events, so a reader's close can cancel a writer's open. Nothing for links |
| Hold a lease on every file | 60,000 descriptors, and every writer waits for the daemon |
| A lasting `IN_OPEN` watch on each inode | The probe's own `open` is an event that looks like anyone's. A build queues one for every use of a header |
| **A one-shot watch on each inode, and a lease probe** | Chosen |

The rule is short: **a tracked file either has a watch, and had no writer once that watch existed, or every command examines it.** A writer needs an `open`,
which fires the watch through any name. The order is open, add the watch, probe, `fstat`, so the daemon never sees its own `open`. Running out of watches, an
overflow, another user's file and a hard link are all the same case: no watch.

Two further changes make it better than a scan. A fingerprint is not kept if the file had a writer when it was read, so a mapped file is hashed by every command
until it is unmapped, with or without a daemon. That also applies to a large tracked log that stays open, which is the price. And an ignore file that has no
watch is read again, since a silent write to it changes what is untracked below it.

### What it costs

Adding a watch takes seven system calls and 12 to 19 µs of CPU, 0.7 to 1.1 s for 60,000 files, in the background. A profile is flat: `open`, the lookup in
`/proc/self/fd` and the mark's allocation. Firing one costs the opener about 7 µs. A search of the whole tree fires every watch, so the daemon spends about as much CPU
after it as the search did, and a command that comes at once pays for a full scan. I considered leaving files unwatched until their `lstat` calls had cost as much as a watch,
and chose the commit's latency: an agent usually thinks for seconds between a search and a commit.

I overlooked that weir itself opens files, twice:

| Symptom | Cause | Change |
|---|---|---|
| Repeated checkouts of 1,120 files took 158 µs of CPU a file, from 125 | Each file was watched 5 ms after it was written, and the next checkout fired the watch: 30% of the profile | Up to 4,096 files that changed in the last 30 s stay unwatched |
| One `status` in 20 took 65 ms, in two runs of six | Inferred, not traced: the flush after a first commit opens over 8,192 files between two polls, and a long refresh delayed the next poll tenfold | Polls every 100 ms during a flush, and a burst of 3 s before refreshes are held to a tenth of the time |

With the first change, those checkouts took 100 µs a file, other changes included. Its price is on the commit: in the handoff benchmark with 24 trees, finding changes
takes 3.2 ms at p50 and 28 ms at p99, where it took 0.1 and 1.1 ms with the audit. I kept the limit, since a watched file would cost the checkout, which is on the same path, more than
its `lstat` costs the commit. No other limit was measured. The second change was run only on a busy machine, where the slowest of 40 `status` commands took 31 ms.

A third silent change turned up while listing what a scan sees and inotify does not: a mount inside the tree. One `poll` of `/proc/self/mountinfo` for each command finds it.

The lease has a side effect that I found no way to remove. It exists for one system call, and another process's non-blocking `open` for writing in that time
gets `EAGAIN`. A blocking one waits, and signals the daemon, with `SIGIO` unless `F_SETSIG` names a signal that is ignored.

### Sharing the watches

The limit is per user, about 120,000 with 16 GB, and the kernel does not say how much is used. A fixed share for each tree is wrong both for one tree and for eight.
Growing until `ENOSPC` starves an editor, and the next tree's directories. So the trees claim blocks of 512 from half of the limit, by byte-range locks on
`/proc/sys/fs/inotify/max_user_watches` itself: no file is created, and a claim ends with its process. Containers with their own `/proc` do not see each
other's locks, so a tree that does meet `ENOSPC` returns half of its watches.

### Claiming the quota

Trees claim watches in blocks, by locking bytes of one file. Each claim first searched from the start, with three calls for each block of another tree, and
24 trees under a high limit stalled their commands for seconds ([baseline.md](baseline.md)). The runs on real machines had that code too, but with 8 trees and
a quarter of the limit their wait for the tree's lock stayed under 100 ms in the three runs that we examined, so we missed it there.

| Option | Verdict |
|---|---|
| Start at a random block, so that a tree's locks are adjacent and coalesce | Not built. When the blocks are nearly all taken, trees meet at the end of each other's runs and interleave again |
| **At most 256 blocks, whatever the limit; continue after the last claim; test a block before locking it** | Chosen. A tree passes over the blocks once, and a test counts the calls. It wastes up to one block a tree, and a 257th tree examines every file |

### A fleet machine's default limit

A machine with 8 GB allows 68,460 inotify watches. Thirteen trees of the fleet workload have 780,000 files, and their 65,000 directories alone nearly use that up, so every commit scanned.

| Option | Verdict |
|---|---|
| `IN_OPEN` on directories, and probe a file only after an open | Finds mappings, if the queue is drained between the probe's `open` and its lease. But a new hard link elsewhere has no event in the file's directory, and the directories do not fit either |
| That, with one fanotify mark on the file system for link counts | Needs `CAP_SYS_ADMIN`. An `open_by_handle_at` of an uncached name, as NFS and virtiofs servers use, has no parent to report to |
| Unprivileged fanotify | Its own limit is 73,764 marks |
| Scan while the commit is pushed | The command cannot return before the scan has ended |
| Raise the sysctl when the daemon is root | Changes the whole host behind its operator |
| **fanotify with `FAN_UNLIMITED_MARKS`, and a mark where inotify has a watch** | Chosen where it is permitted. The argument for exactness is the same, and the tests of silent writes run with both |

| Finding a commit's changes on the fleet's machines | p50, ms | p99, ms |
|---|---|---|
| inotify, default limit | 115 | 300 |
| inotify, 2,000,000 watches; three groups of machines | 10 to 11 | 34, 43, 589 |
| fanotify, default limits; the same groups | 1.1 to 1.8 | 32, 39, 32 |

It beats the raised limit because an event names its process. A checkout's and a flush's own opens no longer end a watch, so the 4,096 recently changed files that every command examined are gone.
With inotify we also saw full scans of cold directories in the middle of a run, up to 957 ms in a commit, presumably after overflows. With fanotify the daemons logged no overflow.
The remaining tail fits a commit right after a task's start, which examines the files of that checkout.

**An unprivileged daemon under the default limit still scans.** I found no exact way to learn of a new hard link without a watch on its inode.

### Searches

With a daemon, ripgrep took twice as long. I expected the cost to be the events, but with the daemon paused most of it was gone: the rescan and the new watches ran beside the next search.

| Option | Verdict |
|---|---|
| Drop all file watches after a search, and add them again after 12 commands | A prototype's slowest of six searches took 660 ms instead of 906, but each later commit took 90 ms more |
| **Refresh only once no watch has fired for 30 ms, and stop when new watches fire** | Chosen. A search's end is usually followed by new watches within two seconds, so later commits are as fast as before |
| Read the queue fast enough that it never overflows | Not built: it spends CPU beside the search, and a search on many cores wins anyway |
| **A second queue for the files** | Chosen, since an overflow of the directories' queue makes [git examine everything](fsmonitor.md). It halves the number of trees that a user can watch |

On two cores of a busy machine, where a search alone took 390 to 590 ms, the slowest of six in a row fell from 927 to 694 ms with fanotify, and from 914 to 682 with inotify.
What remains with fanotify is the kernel's: a profile put 24% of a first search into queueing events, and 10% into `fanotify_merge`, which searches a long queue. Closing the group as soon as a search starts would end that, and needs a thread that waits on the queue.

### Mounts

Any mount in the daemon's namespace used to rescan every plain tree. Now only a tree does that has, or had, a mount below its root. A directory that is moved into the tree can bring mounts along without an event, so the table is also read after a scan that adds a watch.
A scan during which anything was mounted is repeated, since it may have seen a mount that has gone again.

An update looks for masks only at those mount points, and does not look up the blobs of a visible manifest before it reads them. A patched build of 0.5.0 without the two checks took 51 to 76 ms for a mounted checkout of 4,800 files, instead of 80 to 160.

## Edits within a timestamp tick

A file that is edited twice in one tick, at the same size, keeps its metadata. git's rule is to distrust entries as new as the index, and hash them again. weir
uses that for files that it reads. For files that it writes, the rule would make the commit after each checkout hash every file of that checkout, and the first
status after a clone hash 617 MB.

| Option | Cost for each written file | Flaw |
|---|---|---|
| Hash it again at the next command | A read and a hash, on the handoff's path | |
| Hash it again in the background | The same CPU | Needs a daemon |
| Set the mtime one tick back | One `futimens` | On a file system with 1 s ticks, `make` can take the source for older than its output |
| **Set the mtime to the precise time, and trust the entry if mtime differs from ctime** | One `futimens` | None found |

Any write sets mtime and ctime to the same value, so no write can reproduce metadata in which they differ. It needs no knowledge of the tick: where the file
system rounds both to the same value, the entry is simply not trusted. The tests round timestamps to 4 ms, 1 s and 2 s, since the test machine's kernel has
fine-grained ones that would hide a mistake.

A `write` sets the timestamps first and copies afterwards, so a file can change under a reader with no later timestamp. I first distrusted a file for 10 ns
a byte after its last change. Then every `status` hashed a 4.4 GB file again, for 9 s each, until 44 s had passed. Now the reader calls `lseek(SEEK_DATA)`,
which takes the inode's lock. During a 600 MB write, `pread` returned in 0.1 ms and the seek waited until the write had ended.

## The stat cache on disk

It is never fsynced, and is tagged with its manifest, so a stale one is brought forward by a diff. Time to open one of 60,000 files after scattered commits, on a busy machine:

| Format | Open, ms |
|---|---|
| A snapshot and a log of changed entries, decoded at once | 28 |
| The same, with each directory decoded on first use | 28 |
| **A snapshot and a log of changed directories, each decoded on first use** | **10** |

I expected lazy decoding alone to do it. But replaying the changed entries touched nearly every directory, and so decoded it. Logging whole directories writes
about twelve times more, in the background, makes loading "the last one wins", and took less code.

## Threads and ignore rules

Work runs on scoped threads, started only above a size. A shared pool would keep threads in every idle leaf, and a commit that is blocked on the store's
back-pressure would hold up another tree's command.

Each wave of untracked directories first started with empty caches, so it opened every ancestor and read its ignore files again. `status` on 1,000
nested directories took 6.7 s, and on 2,200 over 40 s. Small waves now share their caches, and the first takes 0.2 s.

Patterns come from `gix-ignore`. The `ignore` crate compiles globs to regular expressions, takes `{a,b}` for an alternation where git does not, and needs UTF-8
patterns. Rules are loaded only for a directory with an untracked name. On the crate sources that cargo had downloaded (18,958 files, with their own
`.gitignore` files), weir selected the same 18,845 files as `git ls-files --others --exclude-standard`.

## Mappings on tmpfs and overlayfs

Both were documented limits, and both are where sandboxes put a tree. A commit silently lacked the bytes.

| File system | Option | Verdict |
|---|---|---|
| overlayfs: a store into a dirty page, with no lease to reveal the mapping | Trust a file only after 35 s, when the kernel has written it back | Depends on a sysctl |
| | `fdatasync` before reading, which write-protects the pages | Flushes the device's cache even for a clean file. It is used on network file systems |
| | **`FS_IOC_FIEMAP` with `FIEMAP_FLAG_SYNC`** | Reaches the upper file, writes back only dirty pages, and fails if that layer is tmpfs, which is the probe that I needed |
| tmpfs: no timestamp changes at all | Use atime, which `mmap` sets | Rearming it changes ctime, and `noatime` defeats it |
| | **Trust no fingerprint without a watch** | A file is hashed once its watch exists, and otherwise by every command. Exact, and slow without a daemon |

## The watch quota across containers

Each mount of `/proc` has its own inodes, so three containers all claimed blocks 0 to 2. A namespace file such as `/proc/self/ns/user` is one inode for the whole kernel, and takes byte-range
locks. Trees now lock both the user and the time namespace, since Docker's containers share the first and bubblewrap's the second.
