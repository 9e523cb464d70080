# A child of a reverted fast-forward landed

**Found by** an independent tester (a model).

**How it shows.** A commit on `main` lands as a fast-forward and is reverted. Its agent's next commit lands without it. Had the first landed as a merge, the next would be refused.

**Cause.** After a fast-forward the commit is itself a tip. Its author's next commit has the same parent and branch as that of any agent who checked out that tip.

**Fix.** A commit on the branch continues the last 16 commits before it there that have its author and its pusher. If the merge is clean and the tip has undone one of them, the landing is refused.
Agents may share an author and a token, so a commit counts only if each of its files was reverted, and a root commit never does. Refusing every child of a reverted tip was rejected: that would refuse unrelated work after each revert.

**Cost.** An agent that shares both with the reverted commit, and built on it, must merge the tip first. A merge of such a commit computes up to 16 more diffs, which was not measured.

**Tests:** `child_of_a_reverted_fast_forward_is_refused` and `only_its_pusher_continues_a_fast_forward_that_was_wholly_reverted`.
