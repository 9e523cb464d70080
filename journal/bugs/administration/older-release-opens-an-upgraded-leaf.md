# An older command line opened an upgraded leaf, and its commit never landed

**Found by** a tester (a model), with 0.5.0 beside 0.6.0. While the daemon was down, the older command committed on `main` in the files of its own release. `status` then listed nothing as unlanded, and `push` succeeded without a landing.

**Cause.** Nothing kept an older release out of a leaf whose state had been migrated.

**Fix.** Opening a leaf for writing gives its store the file `weir-store-format-3-requires-0.7.0`, which 0.6.0 refuses by name. So its commands, mount servers and git servers work only through the new daemon, and a daemon that they start exits.
A backup does not get the file, since a downgrade restores it into hubs of 0.6.0.

**Cost.** One `stat` for each opening, and one fsync of the directory in a store's life. `weir verify` of 0.6.0 no longer reads such a leaf.

**Test:** `upgrades::daemons::the_older_release_does_not_open_an_upgraded_leaf_itself`.
