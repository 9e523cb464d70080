# An offline scoped leaf guessed the order of landings

**Found by** independent testers (models).

**How it showed.** With no hub in reach, git took an abandoned tip for an ancestor of later landings, so `git merge` dropped its work. Landings under 2 s apart stayed unlinked, and
`git cherry-pick --no-commit main..BRANCH` then brought deleted files back.

**Cause.** Such landings were linked by their terms and times, because [git replays an unlinked one as a root commit](offline-cherry-pick-restores-deleted-file.md).

**Fix.** Nothing is guessed, and a missing link is made safe.

- `weir pull` asks a hub whether the new tip descends from the tree's fork point, and keeps the answer (`weir-lib/src/operations/verified_tips.rs`).
- Without an answer, each landed commit's replacement repeats its parent, since `git rebase` skips merges. An empty merge precedes each root, and stops a cherry-pick of the range (`weir-gitdir/src/replacements.rs`).
- For shallow commits and tools that ignore replacements, `weir commit` refuses an index that adds back every file that a once unlinked root has and the fork point lacks.

**Rejected.** Refuting a link by the listed forks or the epoch: a scoped leaf sees no closed fork, and one epoch can hold two protections.

**Cost.** One merge-base query in a pull that skips history. If only the daemon fetched the tip, `git merge` and a cherry-pick of a range fail offline, and a rebase leaves an empty private commit.
Restoring all deleted files by hand in such a tree needs `--allow`.

**Tests.** In `crates/weir/tests/e2e/git_directory/ancestry.rs`: `scoped_leaf_without_a_hub_does_not_order_landings_by_their_headers`, `offline_scoped_leaf_replays_only_private_commits`,
`git_replays_no_landing_across_an_unknown_link` and `uncommitted_cherry_pick_without_a_merge_base_brings_no_deleted_file_back`.

A tester (a model) reported that `weir commit` refuses an offline rebase of a pushed task. The task may have landed and been undone, which only a hub knows, so the hint now names `weir pull`.
That refusal stays open: the leaf has the same manifests in both cases, and in one of them the commit brings undone work back. `offline_rebase_of_a_pushed_task_is_committed` is expected to fail, and first checks that the commit succeeds after `weir pull`.
