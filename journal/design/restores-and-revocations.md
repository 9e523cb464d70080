# The cluster's directory remembers what a restore forgets

## Problem

Admin records only accumulate, and belong to no epoch. A restore or rollback loses the newest ones, and a backup can bring back those that the hubs had lost. So [revoked and lost tokens and hubs became valid again](../bugs/backups/restore-revives-a-token-or-hub.md).

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Drop the lost records from the backup at `--accept-epoch` | Its batches are those of the hubs' streams, so it cannot. An older copy of the backup, or a hub that was away, would still bring them |
| Refuse `--accept-epoch` while the backup has such records | The old backup stays restorable, with the same result |
| Give admin records an epoch, or revoke a name up to a generation | Exact, but it needs new records and a finalization, and does not cover the tokens that exist |
| **Record tokens and removals in the cluster's directory, and sign what the hubs lack** | Chosen. The directory already had to outlive the hubs, and no format changes |

## The rule

| Command | Signs |
|---|---|
| `bootstrap`, `rebuild`, `finalize`, `remove-hub --force` | Each recorded revocation that the hubs lack |
| `bootstrap` and `rebuild`, when they start a group | A revocation of each recorded token that no hub has. Every hub has answered, so it is lost |
| `token revoke NAME` | The same for the lost tokens of that name |

- A token is recorded after its acknowledgement, so no concurrent command takes it for a lost one.
- Hubs that are all empty revoke no lost token. An operator who bootstraps them by mistake still restores the backup, and the position files would keep the revocation of every agent's token.
- A removed hub that the hubs list again may hold the only restored copy. It is removed in the ordinary way once there are voters, and not revoked at once.
- `finalize` records what 0.6.0 or another copy of the directory made.

What another copy of the directory did since then is unknown here, so the runbook still says to check `token list`.
