# A commit ignored what its hook staged and unstaged

**Found by** an independent tester (a model).

**How it showed.** A file from a hook's `git add --force` was left out, and one that it had unstaged was committed.

**Cause.** The hook's index was discarded.

**Fix.** Its new files that the commit would omit are added to git's real index, so the check for credentials still applies. An unstaged change fails the commit, except in a merge, which takes the whole tree.

**Cost.** Two more runs of git after `pre-commit`. With a read-only `.git`, a hook that stages such a file fails the commit.

**Test.** `commit_follows_what_a_hook_stages_and_unstages` in `crates/weir/tests/e2e/git_directory/hooks.rs`.

**Faults that a tester (a model) found in this fix.** A commit of some paths left the ignored file out. `git add --all` in the hook put other files into the real index, or failed there. Only files that git ignores are now
added, to the paths too (`commit_of_some_paths_takes_only_the_ignored_files_that_a_hook_adds`). A file that a formatter restored to a private commit's version counted as unstaged (`hook_may_restore_the_content_of_a_private_commit`).
