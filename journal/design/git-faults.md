# A lost pack is written again, and git's lock is never deleted

Both faults were found by reading the code, and then reproduced in tests.

## A power loss before a pack is synced

An update syncs its record at once and its pack 0.5 s later. The repair of a lost pack cleared the record's commits and wrote the position again. A commit at a cut gets its parents from the private branches of that
moment, so the new commits had other ids. In the test, `git fsck` then failed, since a private commit had lost its parent. By the code, older private branches would also be refused as another tree's.

| Option | Result |
|---|---|
| Sync the pack before the record | Three more files and a directory in each handoff, and a shared pack can have 150 MB. It does not repair a deleted pack |
| Drop only the commits of the lost pack | A private commit on one of them still has no parent |
| **Write every recorded commit again, before anything reads an object** | Chosen. The record and the manifest determine each byte. A gap commit's header named an id that the record lacked, and now has |

The repair no longer counts as a move, so `HEAD`, its private commits and the index stay. It replaced a second reader of the index, which guessed without the base commit, and an error of its own.
A commit whose manifest a reclone has dropped cannot be written again; if its object is gone too, it leaves the record with its descendants. Nothing determines a migration's grafts, so that one pack is synced first.

## `index.lock`

An update waited 2 s for the lock and then deleted it. Its holder can be a `git commit` in an editor, or a `git status` on a saturated machine. That command then fails, or renames the next holder's half-written lock to `index`.

| Option | Result |
|---|---|
| Delete it if no process has it open | `git commit` closes the file while its editor runs, and a daemon in a container sees no process of the host |
| Delete it if it is older than the boot | A restored virtual machine steps its clock, and keeps its processes |
| Leave it, and publish the index anyway | The holder then puts the old position's index back, and git shows the checkout as staged changes |
| **Wait before the tree changes, and fail after 10 s** | Chosen. It is git's own rule, and the command has changed nothing |

The price is that the lock of a killed git stops weir's writing commands too, until someone deletes it; the error says so. A git that takes the lock between that wait and the placeholders keeps the update pending instead.
