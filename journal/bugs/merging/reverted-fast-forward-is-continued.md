# A child of a reverted fast-forward landed

**Found by** an independent tester (a model).

**How it showed.** A commit on `main` landed as a fast-forward and was reverted. Its agent's next commit landed without it. Had the first landed as a merge, the next would have been refused.

**Cause.** After a fast-forward the commit is itself a tip. Its writer's next commit has the same parent and branch as that of any agent who checked out that tip, and agents may share an author and a token.

**Fix.** A commit says whether it continues its parent, and the leader follows that chain through the fast-forwards, with the check that tasks get. By default it does if the authors are equal.
A working tree knows whether it made the parent, and writes the extension `continues` where that differs from the default. git, the HTTP API and 0.5.0 cannot tell, so the default refuses them in both histories. The rule waits for finalization.

| Other option | Why not |
|---|---|
| Land every commit as a merge | It changes the documented outcome of a push, and doubles the log of agents that push to `main` |
| Refuse every child of a reverted tip | It refuses unrelated work after each revert or deletion, and misses a grandchild |
| Only a mark that trees write | It misses git, the HTTP API and older leaves |
| Compare the files of the last 16 commits with the same author and pusher (7568c69b, undone) | With the default author and token, an unrelated commit was refused because someone had replaced a recent file. A 2 MB file stalled the branch's queue, and one commit of another author hid the revert |

**Cost.** The check is linear in the chain, as for a task with many landings, and runs only for a source on the protected branch that is not a fast-forward itself.

**Tests:** `child_of_a_reverted_fast_forward_is_refused`, `later_descendant_of_a_reverted_fast_forward_is_refused_once_finalized` and `reverted_fast_forward_refuses_only_the_tree_that_made_it`.
