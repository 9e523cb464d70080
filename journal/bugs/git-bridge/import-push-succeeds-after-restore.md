# `git import --push` succeeded for commits that no hub had

**Found by** an independent tester (a model).

**Symptom.** A leaf had got imported commits from its feed, and every hub was then restored from an older backup. The same import on that leaf exited with 0, and no hub had the branch.

**Cause.** A commit that is already on the leaf makes no write, so the push waited for nothing.

**Fix.** The head of each imported branch is written again, so the hubs must acknowledge it with its history. A first fix did that only with `--push`,
so a separate `weir push` still succeeded without them. Its author (a model) saw that by reading.

**Cost.** One manifest is pushed for each branch of the source, on every import. Not measured.

**Tests.** The two `*_the_commits_that_the_leaf_got_from_its_feed` in crates/weir/tests/e2e/reclone/restored_hubs.rs.
