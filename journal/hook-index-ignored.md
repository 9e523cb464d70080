# A commit ignored what its hook staged and unstaged

**Found by** an independent tester (a model).

**How it showed.** A file from a hook's `git add --force` was left out, and one that it had unstaged was committed.

**Cause.** The hook's index was discarded.

**Fix.** Its new files that the commit would omit are added to git's real index, so the check for credentials still applies. An unstaged change fails the commit, except in a merge, which takes the whole tree.

**Cost.** Two more runs of git after `pre-commit`. With a read-only `.git`, a hook that stages such a file fails the commit.

**Test.** `commit_follows_what_a_hook_stages_and_unstages` in `crates/weir/tests/e2e/git_directory/hooks.rs`.
