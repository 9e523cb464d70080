# A SHA-256 side branch changed the git ids of a `main` that began in weir

**Found by** an independent tester (a model).

**Symptom.** After such an import, a new git server used SHA-256, and existing clones could not fetch from it.

**Cause.** A new repository took the hash function of the imported roots, and such a `main` has none.

**Fix.** The first import of a SHA-256 root beside an existing `main` first writes a closed manifest on `weir/keep-hash-function`. With that, `main` decides. An export writes an
[alias](../git-directory/git-rebase-drops-sha256-submodule-upgrade.md) for a submodule of the other hash function, so that a SHA-1 repository can hold the side branch.

**Rejected.** Always letting `main` decide: that changes the ids that earlier releases serve, and those of an imported history when a `main` begins later. A mark in the imported root: one source must give the same manifests everywhere.

**Cost.** A repository has one hash function, so the side branch has its original ids only in an export to an existing SHA-256 repository.

**Open.** Nothing orders an import and a first commit that did not see each other, and a server may have served either first. Such an import, like one by 0.4.0, still gives SHA-256.
`side_branch_from_a_leaf_without_main_leaves_its_git_ids` is expected to fail.

**Test.** `side_branch_leaves_the_git_ids_of_a_main_that_began_in_weir` in crates/weir/tests/e2e/git/sha256.rs.

Another tester (a model) found that the import wrote no marker after that of a SHA-1 branch, or if its branch was `main` and stayed a fork. Now only an earlier SHA-256 root prevents it
(`side_branches_of_both_hash_functions_leave_the_git_ids_of_main` and `imported_fork_leaves_the_git_ids_of_main`).

## Later: the root of `main` decides

The marker inferred an order that nothing records. The rejected rule replaced it: the first commit of `main` decides, and no later import can change that. Existing mirrors and exports keep their hash function,
and `--object-format` gives a new one the other, which answers the objection about ids that were served already. The marker is neither written nor read.
