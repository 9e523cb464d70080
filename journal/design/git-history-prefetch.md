# git's history arrives while a checkout writes its files

## Problem

After the files were written, the update of a scoped leaf's `.git` made its own requests, one after another: each earlier commit of the task, the merge bases of the fork point and the previous one, and the fork point's
first parent for its gap commit. Each fetch also waits for the leaf's fsync.

## Options

| Option | |
|---|---|
| Put that history in the reply to the handoff's fetch | Not built. It needs a new message and a fallback. The first parent's blobs and baselines would delay the files, also for trees without a `.git` |
| Take the order of two landings from their numbers | A new protection, a rebuild or a change of leader can leave a landing behind, so a number proves no ancestry |
| Update `.git` later, and return first | git would then see a false history |
| **Send the same requests as soon as the commit is visible, together, from a thread** | Chosen. It changes no message, and the update asks again for whatever the thread has not got |

The fork point usually arrives with the commit, as its baseline. So one round trip remains, beside the writing of the files. A checkout that writes its files faster than that still waits for the rest of it,
and a task of several commits takes one round trip for each.

In one trace of a handoff on loopback, the update waited for no hub. The gain was not timed.

## What one fetch could still gain

The update now writes the checked-out commit's trees before it needs any history. On 231 machines, with round trips of 2 to 4 ms and before that change, the stage `git` took a mean of 100.6 ms for a handoff's 1,457 files,
and 89.4 ms for the 1,342 files of a task's start, which has no task to fetch. At about 0.04 ms a file, that leaves some 7 ms for the task's history, its CPU included. So the message was not built.
