# An offline `git cherry-pick main..BRANCH` brought deleted files back

**Found by** an independent tester (a model), as a regression of [linking landings only by their history](former-tip-is-false-git-ancestor.md).

**How it showed.** A scoped leaf pulled past 80 landings, lost its hubs, and checked out `main`. `git cherry-pick main..private` replayed the old fork point as a root, and its deleted files landed again.
So did a rebase in which the agent ran `git commit` at a false conflict.

**Cause.** `main` had no parents, and [the first fix](offline-rebase-restores-deleted-file.md) recognized only the copies that the reflog attributes to a rebase.

**Fix.** If neither the history nor a hub answers, landings are linked by their terms and times, as in 0.4.0. The link is only in a replacement, and is recorded in `assumed_parents`, so
each update asks again. For landings that stay unlinked, a copy of one of weir's root commits is recognized in any reflog entry.

**Rejected.** Only recognizing copies: a copy with a new message, or `cherry-pick --no-commit`, leaves nothing to recognize, and the false conflicts remain. That takes only an outage,
where a false link also takes an abandoned tip. Refuting links by generation: on a scoped leaf it is only a hint.

**Cost.** An offline scoped leaf again takes an abandoned tip for an ancestor, until an update reaches a hub. [A later fix](offline-leaf-assumes-ancestry.md) replaced this one. With private commits, reading git's index also reads them and weir's root commits.

**Tests.** `offline_scoped_leaf_replays_only_private_commits`, `cherry_pick_without_a_merge_base_brings_no_deleted_file_back` and `false_assumed_parent_is_removed_when_a_hub_answers` in
`crates/weir/tests/e2e/git_directory/ancestry.rs`.
