# git found no merge base of `main` and an unlanded import

**Found by** an independent tester (a model), in 2 of 81 generated histories.

**Symptom.** After an import of 300 commits with merges, which had not landed, and a checkout of the newest, `git merge-base main HEAD` failed in the tree.

**Cause.** A tree's `.git` has 100 such commits. If that cut two branches, weir added their merge base, as the imported original in `shallow`. git takes no parents from the replacement of a shallow commit,
so the history ended there instead of at `main`.

**Fix.** An added merge base is always an abridged commit.

**Cost.** It has another id than in the imported repository. A `.git` that already has the shallow commit keeps it.

**Test.** `main_is_an_ancestor_of_an_import_that_merges_two_long_branches` in crates/weir/tests/e2e/git/unlanded_imports.rs.
