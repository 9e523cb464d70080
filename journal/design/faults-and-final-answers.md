# Final answers under faults

A client retries exit status 4 and gives up on any other, so a crash, a partition or a timeout must never produce a permanent
code, or a success that is not true.

## Tokens and hubs while two hubs are absent

The history checker got `not_found` from `token revoke` for a token whose creation was acknowledged. Its two holders were down, and
the command trusted whatever the other hubs knew; it checked only that they were not all recovering. Reading the code showed a worse
case: after a rotation that only those two hold, `revoke` finds the older token of that name, revokes it and reports success.

Two hubs hold each acknowledged change, so the merged view is complete when at most one hub is unreachable or recovering.

| Option | Problem |
|---|---|
| Make only an unknown name retryable | The rotated token survives a successful `revoke` |
| Refuse every command on an incomplete view | A leaked token that every live hub knows stays valid while two hubs are down |
| Let `create` go on if it sees no clash | Two active tokens get one name, depending on which hubs were up |
| **`revoke` revokes what it sees and then ends with 4; `create` and `list` end with 4** | With two hubs gone for good, no token can be created until one is removed |

`add-hub`, and the removal of a known hub, work on an incomplete view, since they are how it becomes complete again.

## Other permanent codes

These came from reading every conversion of an error in the command line, the HTTP API and the git bridge. Each has a test.

| Cause | Was | Is |
|---|---|---|
| A request body that is cut off | `invalid_input` | `unavailable`; malformed chunk framing is still `invalid_input` |
| A stopping hub cancels a request's blocking work | `internal` | `unavailable` |
| `EACCES` or `EPERM` from `connect`, which has the error kind of a wrong certificate | `incompatible` | `unavailable` |
| A daemon or a hub is killed while it starts | `internal`, `io` | `unavailable` |
| git is killed during an import or an export | `invalid_input` | `unavailable` |
| `remove-hub` of a dead hub while a second is down | `invalid_state` | `unavailable` |

A ref that moves during an import now gives `unavailable` too; no test provokes that race.

A merge on a scoped leaf was meant to fail with `history_missing` if its hub lacked the merge base. No test reached that branch, and
none could: it matched `not_found`, and the hub's refusal converts to `unknown_id`. Repairing the match would have been wrong. A
hub shows a manifest only with its ancestors, so one that lacks them is behind, and a test with a partitioned hub shows the same
merge succeeding later. The branch was removed.

## Secrets in working trees

`token create --output` wrote its secret wherever it was told to, and `cluster init` refused a non-empty directory only in a weir
tree, not in a git checkout. Adding the file to a `.gitignore` was rejected: that file is tracked, so the next checkout can remove
the rule. In a weir tree a secret must now be in a directory that ignores itself. git has exclude files that no checkout changes,
and a home directory may be a git checkout, so there `git check-ignore` decides.
