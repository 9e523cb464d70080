# The revert of a merge in a task removed landed work

**Found by** two independent testers (models).

**How it showed.** A leaf whose scope lacked `main` reverted a merge of `main` into a task. On any leaf, so did the revert of a merge of another task that had started at a newer `main`.
Landing the revert removed other agents' files.

**Cause.** The guard looked only at the branch of the merge's direct parents, and only at tips that the leaf showed.

**Fix.** It confirms the tips, fetches them, and asks by ancestry whether the merge brought in a landed commit that its mainline lacked. For a merge that has itself landed, it looks for commits of the protected branch.

**Cost.** The revert of a merge in a task needs a majority of the hubs, and otherwise ends with exit status 4. Other reverts are unchanged.

**Test:** `unintended_landings::no_leaf_reverts_a_merge_that_brought_landed_work_into_a_task`.
