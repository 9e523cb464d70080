# Reverting a merge on an old tip, or a merge that had landed, removed others' work

**Found by** two independent testers (models).

**How it showed.** An agent on an old checkout of `main` merged a newer task and reverted that merge, which also removed every landing in between. So did the
revert of a task's merge of an already landed task, once the merge itself had landed.

**Cause.** The guard passed every merge on a protected branch, although only a landing's first parent has all earlier work. For a merge that had landed, it
looked only for commits of the protected branch itself.

**Fix.** One rule covers every merge but a landing: it is refused if it brought in something of the last tip that did not contain it. A binary search along the
tip's first parents finds that tip. Exempting all merges with ordered parents was rejected, since git makes such merges on old tips too. A first version compared a merge on a protected
branch with that branch alone, and so missed a protected task that had merged `main`; that now holds only for a merge on `main`.

**Cost.** Reverting such a merge needs a majority, and a scoped leaf fetches about ten older tips. Not measured.

**Tests:** `unintended_landings::merge_on_an_old_tip_is_reverted_only_if_it_brought_in_no_landed_work` and
`landed_merge_of_a_task_is_reverted_only_if_that_task_landed_with_it`, and `merge_of_main_into_a_protected_task_cannot_be_reverted`.
