# `push` succeeded without a commit whose frame was lost

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A leaf's last frame, with an unpushed commit, was destroyed in both files. `push` succeeded, and no hub had the tree's commit.

**Cause.** The outbox reports only a lost batch that it still lists, and `push` did not check that the tree's commit is stored.

**Fix.** `push` reads the commit's id from the tree's journal, without opening the tree. It fails if that commit is not visible after half the timeout and a pull.
The first attempt waited for the whole timeout, and so left the pull no time.

**Cost.** Each `push` reads two small files.

**Test.** `stores::push_fails_if_the_last_frame_had_an_unpushed_commit_and_is_destroyed`.
