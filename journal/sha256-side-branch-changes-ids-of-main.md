# A SHA-256 side branch changes the git ids of a `main` that began in weir (open)

**Found by** an independent tester (a model).

**Symptom.** After such an import, a new git server uses SHA-256, and existing clones cannot fetch from it.

**Cause.** A new repository takes the hash function of the imported roots, and such a `main` has none.

**Fix.** None was tried. Choosing SHA-1 for such a `main` would change the ids that earlier releases have served for the same history, so the choice has to be recorded.

**Test.** `side_branch_leaves_the_git_ids_of_a_main_that_began_in_weir` in crates/weir/tests/e2e/git/sha256.rs is expected to fail.
