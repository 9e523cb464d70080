# A tree could not leave a commit that its store had lost

**Found by** an independent tester (a model).

**How it showed.** A leaf's last frame, with an unpushed commit, was lost in both files. `weir checkout main --force` then always timed out. The files were intact.

**Cause.** An update and its recovery start from the difference between two manifests, and the command waited for the old one.

**Fix.** If the commit has not arrived after half the timeout and a pull, the files that differ from the target move to `.weir/lost-ID`. The journal then forgets
the commit, and an ordinary first checkout follows. Rejected on paper: a diff from the index, which may be stale, and would destroy the only copy of the work.

[A mounted tree](lost-commit-blocks-mounted-tree.md) has its own entry.

**Cost.** A forced checkout reads the journal once more.

**Tests.** `stores::forced_checkout_leaves_a_lost_commit_and_saves_its_files`.
