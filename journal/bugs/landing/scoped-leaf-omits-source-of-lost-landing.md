# A scoped leaf omitted the source of a lost landing

**Found by** an independent tester (a model).

A leaf of depth 1 held a landing without its source. A restore lost the landing, and the source came back as a fork. The hubs listed it, and the leaf never did.

**Cause.** [A listing reopened](../replication/scoped-heads-diverge-after-restore.md) only manifests that the leaf had shown before the restore. The source arrived later, and its lost child retired it.

**Fix.** The parents of those manifests count too. A listed head that becomes visible without being a head is checked for that.

**Cost.** After a restore, a process that meets such a head reads the earlier timeline once, and keeps its parents in memory. It was not measured.

**Test.** `backups::scoped_leaf_lists_the_source_of_a_lost_landing_that_it_holds`.
