# A repeated `check set` or `tag` took a newer commit

**Found by** an independent tester (a model).

**How it showed.** `check set task unit passed` and `tag tested task` ended with exit status 4. The branch gained a commit, and the repeats passed and tagged that one.

**Cause.** [The fix for other commands](../commands/repeated-command-takes-newer-revision.md) left these two out, so each run resolved its revision again.

**Fix.** Unless the revision is a full id, both record its commit before they send anything, and a repeat takes that one. `push` does not delete these records, since it completes neither command.
If the tree has checked out another commit and the revision's meaning has changed, the repeat may be a new command, so it fails once.

**Cost.** Two fsyncs of a directory, and write access to the tree, unless the revision is a full id. Not measured.

**Test:** `retries::retried_check_and_tag_take_the_commit_of_the_first_attempt`.
