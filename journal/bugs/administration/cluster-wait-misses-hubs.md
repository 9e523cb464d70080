# `cluster wait` succeeded beside dead or stalled hubs

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| With an old copy of `admin.toml`, it exited with 0 while two added voters were dead, and `cluster status` had no rows for them | Both asked only the file's hubs | They also ask every peer that a hub names. `wait` omits a hub that no other names any more |
| It exited with 0 while a hub's disk had hung for 14 s | The hub's state stays `serving`, and the stall was only in a text | The status has `is_stalled`. `wait` counts that, and a tip log that cannot be written |

The line about the leader is now the last of `cluster status` also after recent traffic, as the runbooks say.

**Cost.** One more round of requests with an old copy, and one more field in the status.

**Tests.** `old_copy_of_the_directory_waits_for_added_hubs_and_not_for_removed_ones` in `crates/weir/tests/e2e/former_members.rs`, and
`a_stalled_hub_is_absent_although_it_serves` in `crates/weir/src/admin/status.rs`.
