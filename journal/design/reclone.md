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

## Resuming a clone

A clone that was killed could be resumed, but one that timed out deleted its download, so with a short `--timeout` no number of
retries finished. It now keeps the directory if the error is retryable and anything has arrived. A store keeps the scope
that it began with, so a resumed clone with other options would have silently had the first scope; the marker now names the scope.
