# A reused branch name means its earlier landing

**Found by** an independent tester (a model).

**How it shows.** A git commit is made, an agent then lands a task of the same name, and the git commit is pushed with force and lands. The name means the agent's commit.

**Cause.** Landed heads that do not descend from each other rank by the times of their commits. A closing manifest depends on its parent alone, so that two leaders write the same one, and cannot hold the order of the landings.

**Tried.** The git server added an empty manifest with a later time, as it does after a deletion. The test then passed. That was not kept: the name then means the empty manifest, which is another known wrong answer,
and it cannot help commits of weir, or those pushed before the other landing.

**Test:** `reused_branch_name_means_the_commit_that_landed_last`, an expected failure.

The same after the landing of an empty manifest [is fixed](landed-branch-means-earlier-empty-landing.md).
