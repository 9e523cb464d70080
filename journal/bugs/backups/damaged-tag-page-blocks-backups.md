# A damaged page of tags failed every later backup

**Found by** a tester (a model), who damaged one frame of a backup in both its files. Each `backup create` then exited with 4, and said that a good copy was being fetched.

**Cause.** The update listed the tags offline, before any pull or repair.

**Fix.** On damage it keeps the tags of its epoch's file, pulls without showing new tags, repairs, and updates again. Repairing first was rejected: the repair's pull does not check that the hubs were not rolled back.

**Cost.** None without damage.

**Test:** `restores::update_repairs_a_backup_whose_page_of_tags_is_damaged_in_both_files`, which fails with 0.6.0.
