# A forced merge or a squash turns landings into edits

**Found by** an audit (a model).

**How it showed.** After `git pull --allow-unrelated-histories` of an export, or `git pull --squash` from a copy of the tree's `.git`, `weir commit` took the pulled landings as the task's own changes. If one was reverted meanwhile, the task landed it again.

**Cause.** An export has none of weir's headers, and a squash does not move `HEAD`.

**Fix.** A merged history that is unrelated, and has a commit with the author, time and subject of one that weir wrote, is this repository's. weir refuses that merge, and applies both checks to the commit in `SQUASH_MSG`. Another project's history is still an edit.

**A committed squash** leaves `ORIG_HEAD` at the commit's parent, and its source in `FETCH_HEAD`. weir refuses a private commit on `ORIG_HEAD` that makes a change of a fetched commit to some file, if that commit is from a copy
of this history (`weir-gitdir/src/squashes.rs`). Each sign alone would refuse honest work: a refused pull and a reset write `ORIG_HEAD` too, and [a mere fetch](git-pull-relands-reverted-work.md) can hold the user's own edit. A cherry-pick is exempt.

**Cost.** One failed `open` for each command. After git has made a private commit on `ORIG_HEAD`, up to 16 fetched commits are compared with it. `git checkout FETCH_HEAD -- FILE` of an export, committed with git directly after a reset or a stash, is refused too.

**Open.** A later reset, stash, merge or rebase replaces `ORIG_HEAD`, and a later fetch `FETCH_HEAD`. Nothing in `.git` then tells the squash from copied files. Nor is an export recognized that ends before all of the tree's commits, or a copy without a landing.

| Not built | Why |
|---|---|
| Refusing every commit that equals a reverted landing's change | A scoped leaf lacks those landings, and an agent may apply one again on purpose |
| New commit ids in a copy of `.git`, so that git refuses the merge | A harness that copies a tree would lose the ids that it has recorded |

**Tests** in `crates/weir/tests/e2e/git_directory/isolation.rs`: `forced_merge_of_an_export_and_squash_from_a_copy_are_refused_until_they_are_undone` and the four whose names start with `committed_squash`.
`committed_squash_from_a_copy_is_refused_after_a_reset` is expected to fail.
