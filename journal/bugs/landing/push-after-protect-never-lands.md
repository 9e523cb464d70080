# A commit that followed a protection never landed

**Found by** two independent testers (models).

**How it showed.** For up to 1 s after `branch protect`, or while the leaf's link was silent, a commit on that branch stayed a fork. `status` did not list it,
and `push` did not land it.

**Cause.** Hubs sent a scoped leaf its records once a second, and a leaf that had a feed trusted them.

**Fix.** A hub sends a new protection at once, and so before it acknowledges a later push. A tree also remembers each head that it makes, for as long as that
is a head, and `status` and `push` take it up if its branch turns out to be protected. Confirming the tips in each push was rejected: it would cost every push
a round trip to the leader, and a scoped leaf the newest tip.

**Cost.** One symlink is created and one deleted for each commit. Not measured.

**Tests:** `unintended_landings::implied::commit_that_follows_a_protection_lands_on_a_scoped_leaf` and
`push_lands_a_commit_that_was_made_before_the_leaf_heard_of_the_protection`. A first version forgot a head that had a child on another branch:
`commit_on_another_branch_does_not_hide_a_head_whose_branch_is_protected`.
