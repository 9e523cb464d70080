# Landings from `git pull` were committed as the task's changes

**Found by** an independent tester (a model).

**How it showed.** A tree pulled `main` from the git server. Another agent reverted one of those landings, and the task's landing brought it back.

**Cause.** A commit that this `.git` has no record of counts as private, so the parent stayed the old fork point.

**Fix.** If a private commit of `HEAD` is in a `main` that `FETCH_HEAD` has from an HTTP server, and that history contains one of weir's commits, its changes need `--allow`. Following the pull was rejected on paper: an exported commit does not name its manifest.

**Cost.** The `main` of another server with shared history is refused too, since a URL does not show whose it is. From reading, the check misses `git pull --squash`, a pull of only a task's branch, and a pull whose `FETCH_HEAD` a fetch of another branch has replaced.

**Test.** `landings_that_git_has_pulled_are_not_committed_as_the_tasks_changes` in `crates/weir/tests/e2e/git_server/trees.rs`.

**A task's branch, a squash, and a later fetch** are now refused too (`landings_in_a_task_that_git_has_pulled_are_not_committed`). Every branch from an HTTP server counts, apart from commits that the reflog shows
to be local. `SQUASH_MSG` and the reflog's `pull` entries name what `FETCH_HEAD` no longer does.
The cost is that a contributor's branch from another server needs `--allow`. Looking the commits up in the leaf was rejected on paper, since a leaf that is scoped or has not pulled lacks them.

**Open** once none of these records remains, as after a committed squash. Refusing each file that equals the fetched version was tried and undone: a tester (a model) showed that a mere fetch then refused the user's
own equal edit, and that one with `--filter=tree:0` made commits fail (`fetch_from_a_server_refuses_no_commit_or_merge`, `fetch_without_trees_refuses_no_commit`).
`landings_in_a_squashed_pull_are_not_committed_after_a_git_commit` is expected to fail.

**Also open:** once git has merged commits without trees, a commit fails on the missing object. Tolerating that in this check alone did not help.
`merge_of_commits_without_trees_can_be_committed` is expected to fail.
