# Finding what changed

## Problem

Every commit starts by finding the changed files, and the commit is the first half of the handoff. `lstat` of 60,000 files costs 164 ms of CPU.
That is 24 ms on 8 idle cores, which meets T16, but 40 to 80 ms on an agent's machine, and ten times that at 600,000 files. A missed change is
worse than a slow one.

## Watcher against scan

Both are built, as one piece of code: a scan takes a set of paths, and the watcher only chooses the set. The figures are in
[docs/performance/working-loop.md](../docs/performance/working-loop.md). After five edits the watcher is about 100 times faster, and its cost does
not depend on the tree. It loses twice: its first scan also adds 5,000 watches, and after an overflow it pays for the events and then for a full scan.
The daemon does the first scan in the background. The watcher is the default, and the scan is what remains when it cannot run.

- **No reader thread, and no marker file to wait for.** inotify queues an event before the write returns, so draining the queue at the start of a command
  is an exact barrier. That is why this uses inotify directly and not the `notify` crate, whose thread and channel would lose that order.
- **The watcher is never trusted for an overwrite.** An update looks at each of its paths itself. A missed event can delay a commit of an edit, but cannot lose it.
- **An untracked-files cache**, as git has, would skip `getdents` for unchanged directories: about a quarter of a scan's CPU in a profile. It only helps the
  fallback, so it was left out.

Two kinds of write have no event: through a mapping that stays open, and through a new hard link in an unwatched directory. My first answer was a full
background scan, at most once a minute. It looked cheap at 250 ms of CPU. On 100 real machines the handoff's p99 tripled in seconds 65 to 70, when the eight
trees of each machine ran it together, and that thread took 6.7% of a machine, whose caches were often cold. It also started over whenever a command interrupted
it. Now an audit checks 256 files every 2 s, keeps its position, and stops when it has seen the tree once after the last command.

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
