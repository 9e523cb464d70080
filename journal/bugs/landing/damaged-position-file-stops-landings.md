# A damaged position file stopped landings

**Found by** an independent tester (a model), on the real programs.

**How it showed.** One file had lost its checksum, and had a flipped bit in its commit index. Two intact hubs elected no leader.

**Cause.** For the files of development builds, a body without a valid checksum still gave its last commit.

**Fix.** Such a body gives only its signed records.

**Cost.** A file of those builds does not tell its last commit at the first start. No release wrote one.

**Test:** `position_files_of_every_release_decode` in weir-sync.
