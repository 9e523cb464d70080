# A test of the watch limit failed under load

**Found by** a developer (a model), in one run of the tests.

**How it showed.** `files_that_get_no_watch_are_examined_by_every_command` counted 5 unwatched files in place of 4, in 16 of 1,500 parallel runs. No run missed an edit.

**Cause.** Any mount in the namespace, such as another test's, makes the watcher scan the whole tree and add its directories' watches again. The kernel does not count
a watch that exists. The simulated limit did, so the files got three watches in place of four.

**Fix.** The simulated limit counts only new watches. The product and the test's assertions are unchanged.

**Test.** `files_that_get_no_watch_after_a_full_scan_are_examined_by_every_command` forces that scan.
