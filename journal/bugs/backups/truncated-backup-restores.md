# A backup that was not whole was created or restored

**Found by** an independent tester (a model), for the first row. The authors' manual listed the other two.

| How it showed | Cause | Fix |
|---|---|---|
| A copy with a new `backup.json` and an old log restored, without a revocation, a policy and a tag | The short log was noticed, and a second check that counted only manifests overruled that | That check also compares the log's bytes and its position. `backup.json` now has the position, which also holds across a repaired gap |
| `backup create` succeeded without the pushes of two hubs that were down | It pulled from whichever hubs served, and did not notice a failover during a pull | It counts the hubs that answered, and ends with exit status 4 if two did not |
| A backup held a tag without its commit | A page of tags does not reference commits, and travels in the small lane | It pulls again until no new tag lacks its commit |

A commit that is absent after a whole further round is absent on the hubs too, and does not fail the backup: otherwise one such tag would stop backups for good.

That left an update that fails or is killed, which could add a tag without its commit to a backup that was whole. A backup now stores the record of the tags under a key that no query or hub
reads, and shows it once it has the commits. Refusing such a backup would have left an operator who has lost every hub with nothing. Dropping the tags in the restore would have to open the copy, which
a repeated restore then takes for another store.

**Cost.** No backup completes while two members are down. Each update opens the store once more, or three times if it has new tags, and sends each hub a second pull. Not measured.

**Tests.** In `crates/weir/tests/e2e/backups.rs`: `backup_without_its_last_frames_is_not_restored_although_it_has_every_manifest`,
`backup_fails_while_both_holders_of_a_push_are_down`, `backup_whose_update_timed_out_restores_no_tag_without_its_commit` and `backup_has_the_commit_of_a_tag_that_was_made_while_it_ran`. weir-check no longer excuses a push whose hubs were both down.
