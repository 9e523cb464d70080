# git's fast-forward of `main` to a pushed branch lands as a merge

**Found by** a tester (a model). **It is open.**

**How it shows.** After `git push origin feature`, `git merge --ff-only feature` and `git push origin main`, the server's `main` is a merge with the pushed commit's tree. `git pull` fast-forwards to it, and nothing is lost.

**Cause.** The first push stored the commit on the branch `feature`, a manifest never changes, and a tip must be on its own branch.

These fixes were reasoned through, and none was built:

| Fix | Why not |
|---|---|
| Land a pointer on `main` as a fast-forward | git's next commit is a child of the commit, not of the pointer, so it lands as a merge. The old tip also stays a head |
| Make the commit on `feature` the tip | A tree takes its branch from the checked-out manifest, so commits on `main` would go to `feature`, also on leaves of 0.6.0 |
| A landing that git sees as its source | Programs of 0.6.0 would give it and all later commits other git ids |
| Store a copy of the commits on `main` | It would work without a new format, but checks belong to the originals, and copies are recognized only within limits |

**Test.** `fast_forward_of_main_to_a_pushed_branch_makes_its_commit_the_tip`, in crates/weir/tests/e2e/git_server/merged_branches.rs, is an expected failure.
