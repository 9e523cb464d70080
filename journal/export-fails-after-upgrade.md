# An export of 0.3.0 with an agent's Git LFS file cannot be continued

**Found by** an independent tester (a model).

**Cause.** 0.3.0 exported such a file's content, and 0.4.0 a pointer, so the commit has another id and git refuses to move the branch. The changelog did not say so.

**Open.** The changelog has the upgrade step. Restoring the old ids was rejected: it would change those that 0.4.0 has served for the same manifests.
No one conversion gives both releases' ids. Reading 0.3.0's `weir-commits` would give a manifest different ids in different exports, and make that cache irreplaceable; it was not tried.

**Test.** `export_continues_one_that_has_the_content_of_an_lfs_file` in crates/weir/tests/e2e/known_issues/git.rs is expected to fail.
