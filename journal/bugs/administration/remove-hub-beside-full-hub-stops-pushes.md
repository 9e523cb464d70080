# A plain removal beside a full hub stopped pushes

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Of three hubs one had a full disk. `remove-hub` drained another, which cannot be undone.

**Cause.** The check that two hubs remain counted every hub that answered.

**Fix.** It does not count one whose disk is full.

**Cost.** That removal needs `--force`.

**Test:** `disk_space::hub_with_a_full_disk_is_removed_and_does_not_count_as_a_remaining_one`.
