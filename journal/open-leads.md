# Leads that nobody has followed to the end

The [known issues](../README.md#known-issues) are the open bugs that have a test. These have none. Testers and authors (models) found each by reading, or saw it once.

## Could be a wrong answer

| Area | Lead |
|---|---|
| Tokens | Before `bootstrap`, an empty hub with an intact position file gives `/v1/membership` to a token that was revoked after the backup |
| Confinement | A confined receiver that overwrites the sender's file counts as editing it, and so closes that head. A restore from before the first confined token knows of none |
| HTTP | A proxy that holds a check result can still replace a later one |
| Shared leaves | `status` counts the commits that a restore lost only after a `push` |
| Shared leaves | The host's `push` orders no sandbox's pending cancellation |
| Shared leaves | A full leaf's `--discard-removed` keeps a commit on which another lost manifest depends, and ancestors that an earlier reclone no longer records as a sandbox's. A later reclone may push such an ancestor under the leaf's token |
| Shared leaves | After a kill that loses a close's acknowledgement, the head is open until a hub has answered, and `status` counts the write until the tree has a valid token |
| git server | Two pushes may both succeed if a late commit arrives and is repeated between the next owner's check and its write. Leases may break across leaders with skewed clocks |
| Imports | A branch that 0.6.0 closed as the source of `git push origin NAME:main` returns only with a new commit |

## Could be a failure or a stall

| Area | Lead |
|---|---|
| Hubs | Replies that wire clients do not read are bounded for each connection, not in sum. The state machine can still wait for a job in an allocator's arena |
| Hubs | With links of 20 to 60 kB a second, the limit on pushes lapsed while the link stayed slow, so that hub may miss the 60 s. Seen |
| Hubs | Branch streams stay open on healthy hubs while most voters' disks hang. Tags take 2 to 4 s with two hubs down, and fail during slow bulk transfers. A large landing over a slow link delayed another by 8 s |
| Operator | `--timeout 5` on the last forced removal expired before the revocation. Seen once |
| Shared leaves | `push --token-file` with an issued token cannot send a commit whose parent landing was lost. A disk without free inodes blocks `worktree remove --force` |
| Shared leaves | A paused server of a tree without a token delays `worktree list` and `reclone`. Sandboxes inherit `commit.gpgsign` without `gpg.*` |
| Shared leaves | A full leaf with a lost frame and a lost sandbox commit refuses the reclone instead of pushing that commit |
| Tokens | An owner with two state directories, as in a temporary container, replaces the ciphertext of the other, so a copy without attributes works only with the key of the last command |
| Upgrades | If the binary of 0.6.0 stays at its old path, its mount server cannot restart a killed daemon, and reads give `EIO` until `daemon start`. `cp -a` of a sandbox's tree that 0.6.0 added has a broken `.git` |
| git server | Pushing 2,500 refs took 53 s. An LFS download whose export takes over 30 s may time out. A branch that once had a commit dated after 9998 cannot be deleted |
| Tests | At a load of over 200, several tests timed out while a killed daemon exited. That fits [a thread in `syncfs`](bugs/working-trees/killed-process-keeps-leaf-lock.md), but no stack was taken |
| Tests | At a load of 170 to 270, `clone_that_times_out_keeps_its_download...`, `restored_cluster_removes_two_hubs...` and `leaf_without_a_preferred_hub...` each failed once. A mounted history check ran for over 25 minutes there, with dozens of stacked mounts on its shared trees |
| Hubs | The leadership still [moves without a fault](design/full-size-0.7.0.md), once or twice in a loaded run. `remove-hub` succeeded once and left a member isolated. With sites of two and three hubs, one large upload made its hub's landings time out. All seen |
| Shared leaves | The links that keep a log through `git clean -ffdx` are not synced, and a commit is confirmed even if its link fails. A forced `git push NAME:main` may hide dropped commits from an import |
| Speed | A full clone, and a plain tree's `pull`, `merge` and `git status`, are [slower than in 0.6.0](design/full-size-0.7.0.md#side-by-side-with-060). Seen in three alternated runs |

## Not tested on real processes

- A loss or a pause while every hub is busy; a flood of clones.
- Hundreds of trees, partitions of over three minutes, and imports on a full disk.
- Leaves on overlayfs, in container images or without root, since tokens became extended attributes.
- The order of git pushes in a partition with two servers, beyond the one case that was fixed.
