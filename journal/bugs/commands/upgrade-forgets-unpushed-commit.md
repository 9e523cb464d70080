# An upgrade from 0.3.0 forgot an older unpushed commit

**Found by** an independent tester (a model).

**How it showed.** An unpushed commit on `main` was neither listed nor landed if the leaf had written over 256 times since.

**Cause.** The migration searched only the last 256 writes.

**Fix.** It searches back until it has found every head of `main`, or to the first write.

**Cost.** The first command after the upgrade may read all that the leaf has written. Not measured.

**Test:** `compatibility::unpushed_commit_on_main_lands_after_the_upgrade_however_many_writes_followed_it`.
