# A refused git push moved its branch

**Found by** an independent tester (a model).

**Symptom.** A commit with a repeated parent was refused because it would change its id, and the branch then was the rewritten commit.

**Cause.** The manifests were stored before the export that compared the ids.

**Fix.** A push first builds its manifests in memory. It refuses each ref that reaches a repeated parent, a shallow boundary, a stored commit with
another id or a missing LFS object, and each tag whose objects would change, and builds the rest again. The export still checks the result. If only
that finds a difference, as for a commit object without its blank line, the push gives the branch its previous commit again.

**Rejected.** Only undoing the move shows the wrong commit for a while, and for good after a crash. Exporting before the store needs blobs that the
leaf does not have yet.

**Cost.** A push with a refused ref parses its other commits twice. Not measured.

**Test.** `a_refused_update_changes_no_branch_and_the_others_of_its_push_succeed` in crates/weir/tests/e2e/git_server/branches.rs. It fails with the
previous release.
