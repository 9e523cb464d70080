# Pushes were shown landed branches that fetches were not

**Found by** an independent tester (a model), as four regressions of [an earlier fix](landed-branch-accepts-non-fast-forward.md).

**How it showed.** Once `docs` had landed, the open `docs/api` could not be forced or deleted. `--force-with-lease` failed after `git fetch --prune`. An unchanged `git push --mirror` deleted landed branches.
With 256 of them, a push and a fetch took 1,552 ms instead of 258 ms.

**Cause.** Each push listed every landed branch that had ever been pushed or named, before the open ones. The next fetch deleted those refs again.

**Fix.** A push is shown only the last 16 that were named after their landing, for ten minutes. A refused push names its branch too. An open branch, or a more recent name, takes precedence.

**Cost.** A forced, diverged push to a landed branch is refused once, unless a fetch by name precedes it. Two tests gained that fetch.

**Open.** In those ten minutes a lease still fails, and a pruning push deletes the name. The protocol says neither whether a push is forced nor, at the listing, which refs it will update, so all clients get one listing.

**Tests** in crates/weir/tests/e2e/git_server/branches.rs: `landed_branch_does_not_hide_a_branch_with_a_conflicting_name_from_a_push`, `lease_on_the_absence_of_a_landed_branch_holds` and `pruning_push_keeps_a_landed_branch`.
`pruning_push_keeps_a_landed_branch_that_was_just_fetched_by_name` is an expected failure. No test checks the time.
