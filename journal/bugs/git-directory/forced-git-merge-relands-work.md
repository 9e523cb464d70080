# A forced merge or a squash turns landings into edits

**Found by** an audit (a model).

**How it showed.** After `git pull --allow-unrelated-histories` of an export, or `git pull --squash` from a copy of the tree's `.git`, `weir commit` took the pulled landings as the task's own changes. If one was reverted meanwhile, the task landed it again.

**Cause.** An export has none of weir's headers, and a squash does not move `HEAD`.

**Fix.** A merged history that is unrelated, and has a commit with the author, time and subject of one that weir wrote, is this repository's. weir refuses that merge, and applies both checks to the commit in `SQUASH_MSG`. Another project's history is still an edit.

**Open: a committed squash.** With `git commit -m`, nothing in `.git` tells it from copied files. Nor is an export recognized that ends before all of the tree's commits, or a copy without a landing.

**An attempt that was undone** (80d535df). A squash leaves `ORIG_HEAD` at the commit's parent, and its source in `FETCH_HEAD`. weir refused a private commit on `ORIG_HEAD` that made a change of a fetched copy to some file.
A tester (a model) met that condition without a merge: any earlier fetch, `git stash` and `git stash pop`, and a git commit that undoes the task's own edit. There was no `--allow`, and the hint dropped that commit.
The check also missed each squash that a reset or a fetch followed.

| Not built, or not kept | Why |
|---|---|
| That check, without the versions that the tree's own commits have, and without commits that follow a reset | A pull that git refuses as unrelated writes both files too. `git checkout FETCH_HEAD -- FILE` and a commit then leave what a squash does |
| Reading the source from git's default message, `Squashed commit of the following` | It is exact, but `git commit -m` replaces it |
| Refusing every commit that equals a reverted landing's change | A scoped leaf lacks those landings, and an agent may apply one again on purpose |
| New commit ids in a copy of `.git`, so that git refuses the merge | A harness that copies a tree would lose the ids that it has recorded |

Left to try: the fsmonitor hook runs within `git commit`, while `SQUASH_MSG` exists, and could record its source. A tree without a daemon has no such hook.

**Tests** in `crates/weir/tests/e2e/git_directory/isolation.rs`: `forced_merge_of_an_export_and_squash_from_a_copy_are_refused_until_they_are_undone` and `git_commit_of_a_file_that_a_fetched_export_also_has_is_an_edit`.
`committed_squash_from_a_copy_is_refused` is expected to fail.
