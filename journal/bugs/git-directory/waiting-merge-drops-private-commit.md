# A merge that waited for git's lock dropped a private commit

**Found by** an independent tester (a model).

**How it showed.** `weir merge` started while `git commit --all` held `index.lock`. Both ended with 0, but git's commit was then only in the reflog, and its change was an edit. A checkout was not refused either.

**Cause.** Commands check for private commits first, and wait for the lock later.

**First fix.** A command failed if the private commit of `HEAD` changed during its wait. That missed a commit between the check and the wait, which lasts as long as a merge waits for its revision, or `land` for the leader.
It also missed a plain `git commit`, which holds only `HEAD.lock` when it moves the branch.

**Fix.** A command remembers the private commit of its first check. Once its placeholders keep git from starting another, it waits for both locks and compares. A difference ends it with exit status 4, and the retry makes every check again.
`land` checks again before its checkout or merge.

**Cost.** The `HEAD.lock` of a killed git stops weir's writing commands, as it stops git's.

**Tests:** `git_directory::splicing::merge_that_waits_for_a_git_commit_leaves_it_on_its_branch`, and `git_directory::concurrent_commits`.
