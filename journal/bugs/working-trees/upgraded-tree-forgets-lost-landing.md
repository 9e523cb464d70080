# After a restore, `push` does not repeat a landing that 0.4.0 requested

**Found by** an independent tester (a model).

**How it shows.** A commit on `main` lands under 0.4.0, after the backup that precedes the upgrade. That backup is restored later. The commit is a fork, `unlanded` is empty, and `push` succeeds without landing it.

**Cause.** Only `.weir/landed` says which commits a tree has landed, and 0.4.0 did not write it.

**Open.** No fix was written. The log would have to be guessed from the tree's commit or the leaf's pushes, and neither says whether this tree's landing succeeded. The guess would land a fork that the tree had only checked out, or one that a policy had refused. That is worse than a fork which `weir heads` lists. The upgrade now ends with a second backup.

**Checked** with 0.4.0: one tree ran `commit --push`, and another of the same leaf and author checked that commit out. Their `.weir` directories had the same file names, apart from an empty `unlanded` directory in the first,
which any earlier commit on `main` leaves too. The journals' contents were not compared.

**Test:** `push_lands_a_commit_whose_landing_by_an_earlier_release_the_hubs_have_lost`, an expected failure.
