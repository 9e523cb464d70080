# A hook's stash of some paths undid part of a merge

**Found by** an independent tester (a model).

**How it showed.** `pre-commit` ran `git stash -- .`. The merge was committed without the other side's change, and its landing undid that.

**Cause.** The check ran only if `MERGE_HEAD` was gone, and a stash with paths keeps that.

**Fix.** It also runs if the hook has left a stash, and then counts only the files whose whole change is gone. Counting every edit refused a formatter that stores a backup, as a tester (a model) found.

**Cost.** One or two more git processes for a merge with that hook. Not measured.

**Test.** `hook_that_stashes_some_paths_does_not_undo_a_merge` in `crates/weir/tests/e2e/git_directory/hooks.rs`.

**An edit after the stash** still hid the loss, as a tester (a model) found. An edited file now counts too if the hook's index no longer stages it. The same test covers that.
