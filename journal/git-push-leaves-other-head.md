# A successful git push left another commit as the branch

**Found by** an independent tester (a model).

**Symptom.** On a branch with two heads, a forced push succeeded and a fetch got the other head. A deletion left the branch listed. After a load with
killed servers, force-pushed branches had several open heads.

**Cause.** A name means the newest head by time, and the pushed commit, or its pointer, kept the commit's own time. A deletion closed one head. The
new commits and the manifest that closes the replaced head were two writes, and after a kill between them the retry was `Everything up-to-date`.

**Fix.** If another open head is newer, the push adds a pointer that is newer still. A deletion closes every open head. The commits, pointers and
closing manifests are planned before any is stored, and travel in one write unless they exceed 1 MiB.

**Rejected.** Closing every head on a forced push would hide agents' work that git was never shown.

**Cost.** A forced push makes one more write, for its blobs. Not measured.

**Test.** `a_push_decides_what_a_branch_with_several_heads_means` in crates/weir/tests/e2e/git_server/branches.rs. It fails with the previous release.
