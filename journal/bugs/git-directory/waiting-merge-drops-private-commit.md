# A merge that waited for git's lock dropped a private commit

**Found by** an independent tester (a model).

**How it showed.** `weir merge` started while `git commit --all` held `index.lock`. Both ended with 0, but git's commit was then only in the reflog, and its change was an edit. A checkout was not refused either.

**Cause.** Commands check for private commits first, and wait for the lock later.

**Fix.** A command fails with exit status 4 if the private commit of `HEAD` changed during its wait. The retry makes every check again.

**Cost.** A `weir commit` that waited for a `git commit` must be repeated too. A git commit that ends between the check and the wait is still not noticed; its change stays as an edit.

**Test:** `git_directory::splicing::merge_that_waits_for_a_git_commit_leaves_it_on_its_branch`.
