# A mount over `.git` hid its excludes and its sparse checkout

**Found by** the author of [the check for hidden rules](../working-trees/hidden-ignore-rules.md) (a model).

**How it showed.** With an empty directory mounted over `.git`, a commit took the files that `.git/info/exclude` ignores, and deleted those outside a sparse checkout.

**Cause.** The absent files were read as no rules. The same held for an empty mount over `.git/info` or `.git/info/exclude`.

**Fix.** Such mounts count as unreadable rules, so a new file needs `--allow`. So does a deletion if all of weir's `.git` is masked. The files of a pending merge are exempt.
A sandbox may also mask an absent `.git`, so the root's mask counts only if the tree had one. `.weir/.git` shows that for weir's own, and is no longer changed under a mask. `.weir/foreign-git` shows it for another.

**Rejected on paper.** A copy of the rules in `.weir` lacks those that were added since the last weir command.

**Cost.** Without a daemon outside it, such a sandbox needs `--allow` even if `.git` has no rules. A `.git` that weir did not make, and has never seen unmasked, cannot be told from none.

**Tests.** `excluded_file_is_not_committed_if_the_git_directory_is_masked` and the two after it in `crates/weir/tests/e2e/working_tree/environments.rs`.
