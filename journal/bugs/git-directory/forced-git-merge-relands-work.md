# A forced merge or a squash turns landings into edits

**Found by** an audit (a model).

**How it showed.** After `git pull --allow-unrelated-histories` of an export, or `git pull --squash` from a copy of the tree's `.git`, `weir commit` took the pulled landings as the task's own changes. If one was reverted meanwhile, the task landed it again.

**Cause.** An export has none of weir's headers, and a squash does not move `HEAD`.

**Fix.** A merged history that is unrelated, and has a commit with the author, time and subject of one that weir wrote, is this repository's. weir refuses that merge, and applies both checks to the commit in `SQUASH_MSG`. Another project's history is still an edit.

**Cost.** One failed `open` for each command.

**Open.** Once git has committed a squash, nothing in `.git` tells it from copied files. Nor is an export recognized that ends before all of the tree's commits. Refusing every commit that equals a reverted landing's change was not built:
a scoped leaf lacks those landings, and an agent may apply one again on purpose.

**Tests** in `crates/weir/tests/e2e/git_directory/isolation.rs`: `forced_merge_of_an_export_and_squash_from_a_copy_are_refused_until_they_are_undone` and, expected to fail, `committed_squash_from_a_copy_is_refused`.
