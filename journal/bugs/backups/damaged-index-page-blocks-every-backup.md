# A damaged index page failed every update of a backup

**Found by** an independent tester (a model), on the real programs.

**How it showed.** After one flipped bit in `N.run`, each `backup create` ended with exit status 4.

**Cause.** A read that finds such damage removes the checkpoint, so that the next start rebuilds the index. The check of tagged commits used a read-only store, whose removal stayed in memory.

**Fix.** That check opens the store for writing. The command fails once, retryably.

**Cost.** One more opening of the store.

**Test:** `stores::backup_is_updated_although_the_index_page_of_a_tagged_commit_is_damaged`.
