# A tree cannot leave a commit that its store has lost (open)

**Found by** an independent tester (a model).

**How it shows.** A leaf's last frame, with an unpushed commit, is lost in both files. `weir checkout main --force` then always times out. The files are intact.

**Cause,** from reading. An update and its recovery start from the difference between two manifests, and the command waits for the old one.

**Not fixed,** and not tried for lack of time. A fix needs the old files from the tree's index, and must tell a lost commit from one that a hub has.

**Test** (expected to fail). `forced_checkout_leaves_a_lost_commit` in `crates/weir/tests/e2e/known_issues/working_tree.rs`.
