# A sparse checkout without its flags committed deletions

**Found by** an independent tester (a model).

**How it showed.** After `git read-tree HEAD` in a sparse checkout, `weir commit` deleted every file outside the patterns. git's own commit kept them.

**Cause.** weir read only the index's flags, which `read-tree` drops. `git add` also applies the patterns.

**Fix.** An absent file outside the patterns is unchanged while git's index has it.

**A variant,** `rm -rf .git && weir git init`, deletes the only record of the patterns, possibly before any weir command has seen it. The tree is then that of a deliberate deletion,
and git commits it as one too. A notice was no fix. `weir git init` now records the absent files as ambiguous, so a commit of their deletion needs `--allow`, also if it is deliberate
(`files_outside_the_sparse_checkout_of_a_deleted_git_directory_are_not_deleted`). [The case without `weir git init`](deleted-git-directory-hides-sparse-checkout.md) has its own entry.

**Cost.** A scan that finds a deletion reads git's configuration. `weir git init` scans the tree.

**Test.** `sparse_checkout_without_flags_in_the_index_deletes_only_what_git_does` in `crates/weir/tests/e2e/git_directory/settings.rs`.

**A fault of the first fix,** found by a tester (a model): a file that the tree had added outside the patterns could not be deleted. The patterns now apply only if the index has no flag at all
(`file_that_was_added_outside_a_sparse_checkout_can_be_deleted`).

**A fault of the second,** found by a tester (a model): one flag set after `read-tree` made all other absent files deletions. The flags do not tell the two cases apart, so such a
deletion now needs `--allow` (`file_outside_a_sparse_checkout_is_not_deleted_if_only_others_have_flags`).
