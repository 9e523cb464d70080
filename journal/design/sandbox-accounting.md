# A leaf accounts for its sandboxes' writes

## Problem

Each token has [an outbox of its own](tree-identities.md), and the code that speaks for the leaf read only the leaf's. Testers (models) found that `push` succeeded
while a sandbox's commit was on one disk, and that a reclone or a tree's removal made the leaf forget which commits restored hubs needed back.

## Options

None was timed; each loser fails on a case.

| Question | Option | Result |
|---|---|---|
| How the leaf's `push` checks acknowledged commits | Let every outbox audit itself | A revoked token cannot ask, so `push` would fail although the hubs have everything. A thousand idle trees would connect |
| | Keep a removed tree's identity | Its token stays on disk for good, and is usually revoked |
| | **Ask over the leaf's own connection** | Any token may read. Only an identity whose commit is absent then connects |
| Where the ids of removed trees come from | A note that each removal extends | It is rewritten whole, so the log grows with the square of the trees. It lacks the trees that 0.6.0 removed |
| | **The index of outbox writes** | It exists already, and a removal writes nothing. A reclone carries the ids over in one note |
| Who sends a removed tree's commit | The leaf's token, or the next tree at that path | A revoked agent's commit would be published under another name (I16) |
| | **A token that the host gives** | `push --token-file`, for all or for chosen commits |
| How the host drops one | Mark the outbox as discarded | A new state, and `log` would still show the commit |
| | **A reclone that does not copy it** | No new state, and the commit is gone. It costs a download of the scope |

A hub may lack for a moment what two others have acknowledged, so `push` asks for two seconds before it calls a commit lost. A wrong verdict costs a repeated command.

## `status`

At first it made no request, and so [missed the commits that restored hubs had lost](../bugs/shared-leaves/status-missed-lost-sandbox-commits.md). It now asks the same question as `push`.
