# A plain removal of a dead hub left a push with one copy

**Found by** a developer (a model), from reading, and reproduced on the real programs.

**How it showed.** A large push was on two hubs behind a slow link. One died, and `remove-hub` succeeded at once. If the other died next, a backup and a second
removal each counted one absent hub, and went on without the push.

**Cause.** "Each push is on two members" is what lets those commands tolerate one absent hub. A revocation ended it, and nothing restored it first.

**Fix.** Without `--force`, a dead hub stays draining until every other member has applied the removal, and has then been seen with a second copy of all its batches.
A draining hub counts as absent, now also in the removal of another.

**Cost.** The command lasts as long as that copy, and can end with exit status 4. `--force` skips the wait, so `cluster wait` must follow it.

**Test:** `removals::holders_of_a_push_that_die_in_turn_are_neither_removed_nor_omitted_from_a_backup`. The first version also made a sole survivor wait before its
replacement had been added, which two existing tests caught.

An independent tester (a model) then found that the wait left out a holder that was itself draining. It now includes those:
`dead_hub_is_not_revoked_while_a_draining_one_has_the_last_copy`.
