# A full disk blocked a tree after space had returned

**Found by.** An independent tester (a model).

**How it showed.** After one command on a nearly full disk, every commit and git itself failed until the daemon restarted.

**Cause.** The placeholders of `.git` were installed in part. The open handle had no barrier, so it parsed the placeholder of `packed-refs` as refs.

**Fix.** A failed installation invalidates the handle, and the next one finds the placeholders.

**Cost.** None.

**Test.** `commit_works_again_after_a_full_disk_interrupted_the_invalidation_of_git` in `crates/weir/tests/e2e/disk_space.rs`.
