# Freeing a leaf's disk without eviction

A scoped leaf that follows a busy `main` grew by over 20 GB a day. Evicting artifacts would make "a visible manifest is
complete, and stays visible" conditional, so space is freed only on request, by replacing the store. The questions were how
to keep the user's work, and how to do it under a daemon that a dozen agents share. All rejected options were rejected on paper.

| Carrying unpushed commits over | Result |
|---|---|
| Copy the outbox | Its deltas need bases, and its manifests parents and baselines, that the new store lacks. Copying those needs a second implementation of the scope's closure |
| Compact the old store locally | Needs no hub, but the same second closure |
| **Push, and fetch them again** | Chosen. It uses only tested paths, and a push lands nothing. A leaf whose token cannot push cannot reclone while it has commits |

Only the results of a pending merge are copied, since no manifest names them and `restore` reads them.

| Replacing the store | Result |
|---|---|
| Stop the daemon, and start another | The new one would have the caller's token, proxy and sandbox, and a service manager would lose its process |
| Hold the leaf for the whole download | Every agent waits for a clone |
| **Download beside it, then catch up and exchange under a write lock** | Chosen. Connections stay open, and a test commits through three reclones without an error |

The exchange is one `renameat2`. Just before it the staging directory is renamed, since after a crash it might otherwise hold the
old store, which the next reclone would take for a download to resume. The new store must have reached the old one's tips
and vector, so a lagging hub cannot move the leaf backwards.

My first test replaced a 3 MB file six times on `main`, and `reclone` freed 4 kB of 18 MB: the new leaf of depth 1 held all
ten manifests again. The likely reason is that a manifest needs its baseline with that baseline's blobs, and chains have up to
about 60 links. With the six versions on another branch, the test frees over 12 MB. So what a reclone cannot free is the
content replaced along the tip's baseline chain.

## `reclone_after`

A shared leaf lives for weeks, so its daemon must replace the store by itself, and no agent may notice. The command could not simply be put on a timer. It downloaded everything, needed the leaf's token to push,
ended each waiting command with an error after holding all others back for a second, and closed every tree.

| Where the new store's data comes from | Result |
|---|---|
| Compact the log inside the running node | The shortest pause. But ordinals, sequence numbers and log positions are cached all over the state machine. Not built |
| Copy manifests and scope records | Needs no hub, and a second implementation of heads, tips and exemptions. Not built |
| **Copy the files, then pull** | Chosen. The hubs send the manifests, and the tested closure finds the files present. A hub thereby also proves that it has each manifest that leaves an outbox. While no hub answers, a leaf hardly grows |

Deltas stay deltas if their base is copied, so the copy goes from the oldest manifest to the newest. The leaf's own outbox is copied like those of the sandboxes.

The pause is the wait for running commands, a last catch-up, and the exchange.

| Change | What it takes out of the pause |
|---|---|
| A wait that is older than 100 ms returns, and the daemon runs its command again. Waits poll every 2 ms from 100 ms before | Up to 1.1 s, and an error for each such command |
| An attempt is given up after 50 ms, and that limit doubles every 16 attempts, up to 1.6 s | A long checkout, or a slow hub. The doubling bounds the disk of a leaf that is never idle |
| The next attempt waits until the commands that outlasted this one have ended | Without that, one client that does not read its output would pause all others, for longer and longer |
| The last catch-up skips each sandbox that has finished no command since the previous one, and each widening that it has repeated | A thread for each tree, and a round trip for each widening |
| The new leaf takes over the open trees, their `.git` handles, their mounts and the shared objects | Syncing and closing every tree. Afterwards, opening each again and decoding its files again |

We measured a leaf with 60,000 files and 13 sandboxes that each commit and push every 2 s, beside a writer that lands. The leaf, three hubs and the driver shared two cores of a busy machine.
A fourteenth sandbox asked for the daemon's status every 3 ms. Each column has three replacements, in alternating runs. No command failed.

| Around a replacement | `weir reclone` before | `reclone_after` |
|---|---|---|
| The longest wait for the status | 205, 232 and 242 ms | 14, 17 and 78 ms |
| The longest `commit --push` | 493, 766 and 808 ms | 85, 120 and 125 ms |
| The whole replacement, with hubs on the same machine | 3.2 to 4.6 s | 3.7 to 4.9 s |

The store had 112 MB after each. The exchange itself, which closes two stores, syncs directories and opens one, took 12 to 49 ms. The changes above were not measured one by one.

A command that has read input or written output is not repeated, and the exchange waits for it.

At first a repeated command was the retry that every operation already supports. A model that tested it found why that is wrong: a tree is not locked while its command waits, and a retry starts from what the tree has then.
`land --wait` landed the agent's next task instead of its own, and reported success. `commit --push` committed later edits, and `push` landed later commits.
So once an operation has chosen its commits, the rest of it is a closure that the connection keeps, and the next run calls only that (`continuation.rs`). Never yielding after that point would have been simpler, but on a leaf with required checks some `land --wait` is always running.
The same test found that the removal of any tree during the copy failed the replacement.

Some commands answer from local data when no hub is reachable, so the error of a wait that yields is marked as something else.

The trigger counts from the size of the log after the last replacement. My first version measured that at the next heartbeat, and a test that wrote 6 MB in that second never saw a second replacement.
The first size was also taken during the clone, whose download then counted as growth.
A test that kills the daemon at random moments found that the old store could stay until the next reclone. A starting daemon now deletes it.

### What a replacement frees

A shared leaf of the fleet seemed to grow by 19 GB a day. We sampled each part of one for 15 minutes, with 60,000 files. Its agents committed, pushed and landed, and made no handoffs. Each column is one run.

| | 500 landings a minute, 13 trees | 2,000, 3 trees |
|---|---|---|
| Log, summaries and index, GB a day | 3.1 | 12 |
| `git-packs` between two rebuilds, GB a day | 15 | 60 |
| `git-packs`, MB, of which the tree takes 163 | Up to 317 | 162 to 418, with three rebuilds |
| Each tree's own part of `.git`, MB | About 20, flat | About 20, flat |

So most of that figure is git's packs, which bound themselves. Only the store needs `reclone_after`.

With a limit of 10 MB, a replacement **enlarged** the store. It keeps the last hour's commits and drops the tips between them, so many deltas lost their base and became whole records. A delta at the chain's limit was also stored beside its copy.
Such a delta is now encoded on the last kept version at its path, and is replaced at the limit. With 6,000 files at 2,000 landings a minute, the log had 103 MB after 9 minutes before, and 67 MB after 10 now, which is about what it has without any replacement.
So a limit frees space only if it exceeds an hour's growth.

## Resuming a clone

A clone that was killed could be resumed, but one that timed out deleted its download, so with a short `--timeout` no number of
retries finished. It now keeps the directory if the error is retryable and anything has arrived. A store keeps the scope
that it began with, so a resumed clone with other options would have silently had the first scope; the marker now names the scope.
