# The forks of an exported stream were imported on one branch

**Found by** an independent tester (a model).

**Symptom.** After `weir git export > FILE` and an import elsewhere, all forks were heads of `weir/export`, instead of `weir/heads/ID`.

**Cause.** An export writes every commit on one temporary ref. For a commit that no branch reaches, the import took the ref on which the stream made it.

**Fix.** It prefers a ref that finally names the commit, which may also be a tag.

**Cost.** Such a commit becomes another manifest than in 0.4.0. One that is already stored is still recognized.

**Test.** `forks_of_an_exported_stream_are_imported_on_the_same_branches_as_from_a_repository` in crates/weir-git/tests/bridge/exported_refs.rs.
