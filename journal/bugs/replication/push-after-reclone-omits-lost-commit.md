# After `reclone` and a restore, `push` succeeded although no hub had the commit

**Found by** an independent tester (a model). A leaf pushed a commit and ran `reclone`, and the hubs were then restored from an
earlier backup. `push` exited 0 with "nothing to push", and no other leaf could check the commit out.

**Cause.** A leaf finds lost writes by asking its hub about its outbox, and the new store's outbox starts empty.

**Fix.** `reclone` reads the old outbox, and gives the new store a note with the ids of the leaf's commits. The audit asks about those
that the store shows, and appends each absent one as a new write; the hub fetches its files and ancestors from the leaf. The note
survives further reclones. The cache of recent acknowledgements, which had the same blind spot, is now cleared at a change of hub.

**Rejected** on paper: writing the manifests into the new outbox. That stores them twice, and a leaf whose token has become read-only could never
push them. Copying the outbox needs delta bases that the new store lacks.

**Cost.** `reclone` reads the leaf's own writes once (not measured). The note has 32 bytes for each commit without an own child. Until the leaf has made
32 more writes, the first push on a connection takes one more round trip for each 1,024 of them. A commit that `reclone` dropped, and a blob
that no commit names, are not sent again.

**Test.** `reclone::restored_hubs::push_sends_the_commits_from_before_two_reclones_again`, for a scoped and a full leaf.
