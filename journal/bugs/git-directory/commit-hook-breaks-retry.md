# A `commit-msg` hook broke the retry of `commit --push`

**Found by** an independent tester (a model).

**How it showed.** With a hook that adds a trailer, the repeat after exit status 4 failed with `nothing_to_commit`, and the commit never landed.

**Cause.** A clean tree runs no hook, so the repeat compared the unedited message with the edited one.

**Fix.** The command saves the message before and after the hook in `.weir/edited-message`, and a repeat with nothing to commit uses the edited one.
Running the hook again was rejected: one that adds a `Change-Id` gives another text each time.

**Cost.** One fsynced file for each commit in a tree that has this hook. Not measured.

**Test:** `retries::retried_commit_is_recognized_although_a_hook_edited_its_message`.
