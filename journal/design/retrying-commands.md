# Making exit status 4 safe to retry

Agents run `weir` in loops with nobody watching. The command line promises that exit status 4 is always safe to retry, and
that a repeated `commit --push` returns the commit that it made the first time. A command can end with 4 because a hub
is slow, because the daemon stopped, or because the daemon was killed at any instruction.

## Recognizing a repeated `commit --push`

| Option | Result |
|---|---|
| "Nothing to commit, but the outbox is not empty: push that" | Rejected on paper. The daemon pushes by itself, so the outbox is often empty by the time of the retry, and in a shared leaf it holds other agents' commits |
| Write a marker when the command fails with 4 | Rejected on paper. A killed process writes no marker |
| **No state: if nothing has changed and the checked-out commit has this author and message, it is this command's commit** | Chosen. It costs nothing unless the commit has already failed with "nothing to commit" |

Two cases needed more. A commit that concludes a merge has no `-m`, so its retry looked like a usage error; the default
message is a function of the parents, so it is compared instead. `commit PATH` of a deleted file looked like a mistyped
path on the retry; a path is now accepted if the checked-out commit deleted it.

The cost is that a successful `commit -m M --push`, repeated, succeeds again instead of saying "nothing to commit".

## Commands that change the meaning of their arguments

After `revert HEAD`, `HEAD` is the revert, so a repeat undoes it. The first answer was to give `revert` no `--push`, on the
guess that it then never ends with 4. It does, whenever the daemon dies or pauses before its answer arrives.
`close BRANCH` had the same fault in a milder form: its retry closed a head that the branch had gained meanwhile. And a
`merge` or `land` that had left conflicts was retried into exit status 1, with `land` advising to commit the markers.

| Option | Result |
|---|---|
| No state: a revert of one's own revert returns it | Rejected on paper. A deliberate second `revert HEAD` would report success and do nothing |
| Refuse `HEAD` and branches in `revert` | Rejected on paper. It is the commonest form, and leaves `close` and the conflicts |
| The daemon keeps a record until it has sent the outcome | Rejected on paper. It can die between deleting the record and sending, or send to a client that has timed out |
| **The daemon records where the command started, and the client deletes the record after it has the outcome** | Chosen. Only the process that exits knows its exit status |

The record is a symlink named by a hash of the parsed command, without global options. It counts only while the working
tree is at the recorded manifest, or at the revert of the recorded target on top of it. `revert` and `close` fsync its
creation and deletion; a merge does not, since repeating one is harmless. The tests need no timing: a proxy on the
daemon's socket lets the command finish and drops its exit status.

Those tests passed, and a run with real kills still found two faults. Four agents looped over `commit`, `revert`, `close`,
`checkout HEAD~2` and `land` for 40 s while their daemon was killed 231 times. No revert or checkout went wrong, but:

- A plain `commit` was retried into "nothing to commit", four times. It now keeps a record too.
- A kill between the daemon's result and its exit status gave the caller two JSON documents, a success and an error. The
  client now holds a document back until the status has arrived. My proxy had dropped the result too, and so hid this.

After both fixes the same loop ran 4,137 commands through 142 kills and 252 retries, with no failure, wrong file or duplicate.

## The duplicate that the test found

I believed that the rule above was enough, because the working tree journals a commit before it stores it. A test then
ran four agents in a `commit --push` loop on one leaf while its daemon was stopped 4 times and killed 8 times, and
compared the number of manifests with the number of successful commands. **4 of 10 runs had one or two manifests too
many**, out of 245 to 483 commits. Nothing was lost.

A leaf sends a commit to its hub while its own write and fsync run, which saves one fsync in every acknowledgement. A
kill between the send and the write leaves the commit on the hubs and not on the leaf. The working tree correctly rolls
back, and the retry has a new timestamp, so it is a second manifest with the same tree: a fork.

| Option | Result |
|---|---|
| Send only after the local fsync | Not tried. It puts an fsync into every push to prevent a harmless, rare fork |
| Send after `write`, before `fdatasync` | Not tried. It closes the window for a kill but not for a power loss, and splits the store's flush job in two |
| **Record the timestamp before committing, and reuse it if the record is still there** | Chosen. **0 of 30 runs** have a duplicate |

A manifest depends only on its header and its tree, so the same time gives the same id. The record is a symlink, made
and removed with one system call each and never fsynced. After a power loss it may be gone, and the fork is then still
possible; it merges cleanly. [The record has since got an fsync](../bugs/working-trees/power-loss-duplicates-commit.md).

## Effects after the caller has gone

With a daemon, the process that the agent kills is not the one that does the work. `checkout ID` can wait 30 s for ID,
and would then rewrite the files of an agent that had moved on. Likewise a request can sit in the socket of a paused
daemon, and run after the client has timed out. So the daemon's first act is a write to the client, which fails if it
has gone, and every wait checks the socket for a hang-up before the command goes on. Work that has begun to write is
finished, because that is the state that the next command would produce anyway.

## Retries that could never succeed

A damaged blob makes a read fail with status 4 while the node fetches it again. Without a daemon the process exited
first and the knowledge went with it, so every retry would have failed in the same way. A command now waits for the
repair before it exits, and `checkout`, `restore`, `merge`, `land` and `worktree` then run again by themselves.

## Whose push a command waits for

`commit --push` first waited for the leaf's whole outbox, so in a shared leaf one agent's 1 GB file held up every other
agent, although their small writes had overtaken it in the other lane and were acknowledged. It now waits for its own
manifest. That is enough, because a hub confirms a manifest only when it is visible, with all that it needs. The
acknowledgement can arrive before the command asks, since the push runs beside the local fsync, so the outbox remembers
the last 256 manifests; for an older one it waits for everything, as before. In the test, a 16 MiB commit sits behind a
20 kB/s link (14 minutes) while a commit, a `land` and a merge of another working tree return. Without a daemon the
command still waits for everything, since nothing would push the rest.

## Smaller findings

- A daemon pushes with the token that it started with, so `WEIR_TOKEN` on a command was ignored. Honouring it would need
  an outbox and a connection for each token, and commits made without `--push` would have to store theirs. The daemon
  refuses the command instead, before it has any effect.
- `clone` asks for the repository's size only after 0.3 s, and a small disk can be full before that. The check now also
  runs when the disk fills up, so that the error has both sizes and the remedy.
- A clean merge is deterministic, so `merge --push` often yields a manifest that arrived from another agent and is not in
  this leaf's outbox. `acknowledged_by` would have named the hubs of some earlier push. The manifest is now pushed anyway.
- For the same reason `blob put` sends content that the leaf already holds.
- The argument parser answered `weir add .` with "a similar subcommand exists: 'land'", which an agent might obey. git's
  command names now get their real equivalents.

## One record in place of three

The sections above grew three mechanisms: a record of the starting point, a record of the commit's time, and the rule for
`commit --push`. Failing disks and a reading of the code found a fault at each joint.

| Fault | Cause | Now |
|---|---|---|
| A `revert` on a full disk, repeated, made two reverts and two heads (225 trials of a sweep of failing calls) | The time was deleted on an error, though the manifest might have left | The time is in the operation's record, which stays. The error has the manifest's `id` |
| Renaming a field would have made an interrupted `revert HEAD` a new command | The key hashed `Debug` output | It hashes the socket API's JSON, without unset parameters, so a new option changes no key |
| After `close --push` timed out and `weir push` finished it, the next `close` exited 0 and closed nothing | Only the same command removed the record | The caller marks a record whose push timed out, and `push` removes those |

The last has a variant that no record decides: the daemon finishes the push by itself, the branch gains a head, and the
same `close` comes again. Closing the new head may discard work that the caller has not seen, and exit status 0 would be
untrue. It now fails once, and names both. An expiry time was the alternative, and would be wrong on one side of it.

A socket client would leak records if it had to delete them, and its second `revert` would silently do nothing. So the
daemon deletes them unless asked not to. I first had it do so after the reply; a next request on a new connection could
then have found the record, so it does so before. A repeated `commit --push` is still recognized without a record.
