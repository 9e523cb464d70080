# A hub with a full disk could not be removed

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `remove-hub` and `replace-hub` timed out for ever, also with `--force`.

**Cause.** They wait for the state `removed`, which `disk_full` overrode.

**Fix.** `draining` and `removed` take precedence. Such a hub also stops answering reads, as any removed one does. One that has restarted stays `recovering`, and is removed like one that is cut off: once it has no last copy.

**Cost.** None.

**Test:** `disk_space::hub_with_a_full_disk_is_removed_and_does_not_count_as_a_remaining_one`.
