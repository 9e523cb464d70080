# Pushes were shown landed branches that fetches were not

**Found by** an independent tester (a model), as four regressions of [an earlier fix](landed-branch-accepts-non-fast-forward.md).

**How it showed.** Once `docs` had landed, the open `docs/api` could not be forced or deleted. `--force-with-lease` failed after `git fetch --prune`. An unchanged `git push --mirror` deleted landed branches.
With 256 of them, a push and a fetch took 1,552 ms instead of 258 ms.

**Cause.** Each push listed every landed branch that had ever been pushed or named, before the open ones. The next fetch deleted those refs again.

**The first fix** showed a push only the last 16 that were named after their landing, for ten minutes. Fetches and pushes still disagreed in that time, so a lease failed, and a mirror push deleted the name.
A tester (a model) found that `git pull --prune; git push --force-with-lease` failed on each repeat. A forced push was also refused once, and a deletion found no ref, unless a fetch by name preceded them.

**No rule without memory exists.** A forced and an unforced push send the same bytes, and so do a deletion and a pruning push. Only the client can tell them apart, and only for a branch that it is shown.
That listing precedes the push's names, and a lease compares it with the last fetch. So a server that forgets nothing must list every landed branch, of which a fleet has millions,
and one that lists none must accept [every diverged push](landed-branch-accepts-non-fast-forward.md) or none.

**Fix.** Fetches and pushes get one listing, without a timer. It has the last 256 branches that git pushed to this server, also after they have landed and after a restart, and the last 16 that clients named after their landing.
An open branch takes precedence over a landed one that git cannot hold beside it. That one is then dropped: at first it returned when the other landed,
and a tester (a model) found that each such change made a plain `git pull` fail (`landed_branch_does_not_return_after_an_agents_branch_has_displaced_it`).

**Cost.** `git fetch --prune` no longer drops a pushed branch when it lands, and `git push --prune` from a clone without it deletes it. A stock remote does both.
After `docs` has landed, a clone needs a `git fetch --prune` to track a new `docs/api`; a stock remote refuses that branch until `docs` is deleted.
That stays open (`pull_succeeds_after_an_agents_branch_has_displaced_a_landed_one`, expected to fail). git cannot store both tracking refs, and a server cannot delete one in a clone. It could only hide the open branch, or never list the landed one, which is the bug above.
That test was once replaced with a comparison against a stock remote on which `docs` had been deleted. A tester (a model) showed that to be weaker, since nobody deletes it here, so it was restored.
Each listing looks up the heads of up to 272 more branches. With 256 of them, a push and a fetch took 607 ms instead of 383 ms: the mean of ten, once, in a development build on an overloaded machine.

**Tests** in crates/weir/tests/e2e/git_server/landed_branches.rs. `pushed_branch_behaves_as_on_a_stock_remote_after_it_has_landed` runs each command against the server and a bare repository, and compares the exit status,
the listing and the remote-tracking branch.
