# A `.git` of an earlier release is migrated once, with grafts under its private commits

## Problem

A `.git` of 0.4.0 stayed in a legacy mode for ever. It omitted SHA-256 submodules, so weir guessed which commits git had copied, and missed a squash. Its parents were unverified, which took two more fields in every link.
Both 0.4.0 and 0.5.0 also wrote commits with the ids of an export, which [local ids](local-commit-ids.md) must end.

## Options

| Option | Result |
|---|---|
| Rebuild only without private commits, and otherwise keep the old commits as bases | The legacy code stays. A replacement must link each old commit to its new one, which relates a server's history again. git ignores the replacement of a shallow commit, so a branch on an imported commit could not be merged |
| Rewrite the private commits | Their ids and signatures change, also those that were pushed to another remote |
| **Write weir's commits again, and replace each private commit that has an old parent** | Chosen. Private ids stay, git sees no old commit, and no later code knows the old format |

The new ids are substituted in git's text files, so branches, reflogs, `ORIG_HEAD` and a stopped rebase follow. The record with the map of ids is saved first, and the substitution can be repeated. The other order fails:
whether a parent is kept depends on a hub's answer, so a repeated migration can choose other ids.

git finds a note by its commit's id, so the first version detached every note on one of weir's commits. Each ref in `refs/notes/` gets one more commit, which has those notes under the new ids too.

Commits that only a reflog or a remote's ref names get no graft, since they may be a server's. `shallow` stays until `git gc` prunes it, because `git fsck` follows the real parents.

## Cost

One update writes each recorded commit again, and asks for one merge base for each parent of an abridged commit. It writes no blob.

- A pull that is in `HEAD` at the upgrade is grafted like any private commit, so it must be undone first.
- A private commit of 0.4.0 lacks the SHA-256 submodules, so it seems to delete them, and `weir commit` refuses until the entries are restored.
- The migration runs in the update after the first command. If git moved `HEAD` in such a `.git` before that, the command fails, since the move has ignored the submodule.
