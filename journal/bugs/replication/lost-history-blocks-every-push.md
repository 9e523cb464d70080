# After a restore, one commit blocked every later `push` and `reclone`

**Found by** two independent testers (models). A leaf of depth 1 had committed on a tip from after the backup, whose ancestors no remaining node had. After
the restore, `push`, `blob put`, `reclone` and any `commit --push` without a daemon exited 4 for ever.

**Cause.** The hub rejects that write as incomplete, the leaf retried it without end, and those commands wait for the whole outbox.

**Fix.** Neither side can decide alone that the history is gone. After such a rejection, a hub that reaches every member and holds all that they had
sends the absent references in a new message, Unresolvable. If the leaf lacks them too, the write fails one request with `history_missing` and leaves the
outbox; a note lists its commits. `push` in a tree that is at such a commit sends it again, so it never reports success for it. Closing
such a commit fails no push. `reclone` gives a final error if a tree needs a commit that the hubs lost.

**A fault of the first version.** `push` read that note from the store, which has it only after the next flush. On a loaded machine a second `push` therefore succeeded. It now asks
the outbox, also after its wait, since another tree's push may get the report.

**Rejected** on paper: giving up after a number of rejections, which would also give up during a split of the hubs; and pushing without requiring
visibility, which would acknowledge a commit that nobody can check out.

**Cost.** One message, one error code and one note. The error comes 2.5 to 5 s after the push, and only while every member is up; otherwise the push
stays retryable. It can come although a leaf that is offline has the history. The hubs keep the commit deferred, and show it when that leaf pushes.

**Test.** `reclone::restored_hubs::commit_on_lost_history_fails_finally_and_blocks_no_later_work`.
