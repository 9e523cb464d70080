# `origin/main` lacked a landed ancestor of a dropped commit

**Found by** an independent tester (a model), in 5 of 222 random runs. It was a regression from [another fix](push-follows-only-one-reset.md).

**How it showed.** On a scoped leaf, git dropped the last of three commits, and the others landed. After a reset to the first and a new commit, `origin/main` lacked the first.

**Cause.** The ancestors of a dropped commit stayed in `superseded-commits`, whose entries count as unlanded without a question to a hub.

**Fix.** A landing removes its source's ancestors from that set.

**Tried and undone.** A second set for those ancestors, whose entries did not count as unlanded. In 425 random runs, `origin/main` once had such a commit that had not landed, and once still lacked a landed one, after git had restored its child.

**Afterwards,** 2 of 348 random runs still differed. In one the tree had two merge bases with the tip, which no single commit can show. In the other, on a scoped leaf, `origin/main` was a commit and not its landing. That may have been [a tie of times](origin-main-precedes-landed-merge.md).

**Tests.** The three whose names start with `origin_main_` and mention a dropped or restored commit, in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.
