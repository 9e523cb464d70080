# A successful git push left another commit as the branch

**Found by** an independent tester (a model).

**Symptom.** On a branch with two heads, a forced push succeeded and a fetch got the other head. A deletion left the branch listed.

**Cause.** A name means the newest head by time, and the pushed commit, or its pointer, kept the commit's own time. A deletion closed one head. The
new commits and the manifest that closes the replaced head were two writes, so a kill between them could leave both open, with a retry that is `Everything up-to-date`.

**Fix.** If another open head is newer, the push adds a pointer that is newer still. A deletion closes every open head. The commits, pointers and
closing manifests are planned before any is stored, and travel in one write unless they exceed 1 MiB.

**Rejected.** Closing every head on a forced push would hide agents' work that git was never shown.

**Cost.** A forced push makes one more write, for its blobs. Not measured.

**Test.** `a_push_decides_what_a_branch_with_several_heads_means` in crates/weir/tests/e2e/git_server/branches.rs. It fails with the previous release.

The tester's load also reported several open heads on force-pushed branches. Its check counted closed heads too. With `weir leaves --open`, a run of 24 faults
found one head on each branch, with the previous release and with this one.
