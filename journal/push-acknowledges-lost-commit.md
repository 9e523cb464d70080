# `push` succeeds without a commit whose frame is lost (open)

**Found by** an independent tester (a model), on the real programs.

**How it shows.** A leaf's last frame, with an unpushed commit, is destroyed in both files. `push` succeeds, no hub has the tree's commit, and `checkout --force` times out.

**Cause,** from reading. The outbox reports only a lost batch that it still lists, and `push` does not check that the tree's commit is stored.

**Why it is open.** It was found too late, and no fix was tried. `push` should fail if the tree's commit is not visible after the leaf's recovery.

**Test:** the expected failure `stores::push_fails_if_the_last_frame_had_an_unpushed_commit_and_is_destroyed`.
