# A truncated or emptied pack is not repaired

**Found by** testers (models).

**How it showed.** git failed with `does not match index` after a synced pack was truncated, and `weir status` exited 0. After a power loss just after a commit, a pack of empty files broke git and later commits.

**Cause.** Only unsynced packs were checked. One with an empty `.keep` file that the older record did not name was taken for the user's, and the next update reused it by its name.

**Fix.** Each command compares the end of each of weir's packs with its index, as git does. A truncated one is deleted, also from the leaf's shared packs, and its objects are written again.
A writable pack with an empty `.keep` file and a wrong checksum is deleted too, and a new pack replaces a damaged one of its name. Damage in the middle of a synced pack is still not looked for, since that reads all of it.

**Cost.** By count, three files are opened for each pack, once a command. A tree has up to about 30 packs.

**Tests:** `crates/weir/tests/e2e/git_directory/pack_repair.rs`.
