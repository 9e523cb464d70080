# A child of a reverted fast-forward lands (open)

**Found by** an independent tester (a model).

**How it shows.** A commit on `main` lands as a fast-forward and is reverted. Its agent's next commit lands without it. Had the first landed as a merge, the next would be refused.

**Cause.** After a fast-forward the commit is itself a tip. Its author's next commit has the same parent and branch as that of any agent who checked out that tip.

**Why it is open.** No code was tried, since the manifests do not tell the two apart. Refusing every child of a reverted tip would refuse unrelated work after each revert, and
agents may share an author and a token. Landing every commit as a merge would tell them apart, but changes the documented outcome of a push.

**Test:** the expected failure `child_of_a_reverted_fast_forward_is_refused`.
