# A child of a reverted fast-forward lands (open)

**Found by** an independent tester (a model).

**How it shows.** A commit on `main` lands as a fast-forward and is reverted. Its agent's next commit lands without it. Had the first landed as a merge, the next would be refused.

**Cause.** After a fast-forward the commit is itself a tip. Its author's next commit has the same parent and branch as that of any agent who checked out that tip.

**Why it is open.** The manifests do not tell the two apart. Refusing every child of a reverted tip would refuse unrelated work after each revert, and
agents may share an author and a token. Landing every commit as a merge would tell them apart, but changes the documented outcome of a push.

**Failed attempt** (7568c69b). A commit on the branch was refused if the tip had undone every file of one of the 16 commits before it with its author and pusher. Another tester (a model) broke that in three ways, and it was undone.
With the default author and token, an unrelated commit was refused because someone had replaced a recent file. The comparisons of a 2 MB file stalled the branch's queue. And one commit of another author in between hid the revert.
`commit_on_main_lands_although_a_recent_file_of_its_author_was_deleted` has the first case.

**Test:** the expected failure `child_of_a_reverted_fast_forward_is_refused`.
