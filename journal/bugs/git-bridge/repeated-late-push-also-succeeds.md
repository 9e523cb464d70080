# The repeat of a late git push and a diverging push both succeeded

**Found by** a model, by reading, and reproduced by another.

**How it showed.** A push ended with `not confirmed`, and its lease expired. A second push checked the branch. The first commit then arrived, and its repeat said `Everything up-to-date`. The second push succeeded too, and became the branch.

**Cause.** git sends nothing for a ref that it is shown at its commit, so that success took no lock, and left no head in the lock for the next owner to wait for.

**Fix.** A listing for a push looks up the lock of each branch that it shows, in the leaf's copy of the ledger. A head that the lock does not name, and that is no newer than an unreleased reservation, may be such a commit.
The server takes the lock without waiting, and records that head. If another push has the lock, the head is hidden, so git sends the push and it takes its turn.

| Rejected | Why |
|---|---|
| Checking the branch again just before the write | The window only shrinks, and the second server's hub may lack the commit |
| Always hiding such a head | `--force-with-lease` would fail in the client for good |
| Waiting for the lock | One slow push would delay the listing of every other |

**Cost.** One request to the daemon for each push, with a ledger lookup for each listed branch. A listing during another push's write adds a request to the leader and a second `git receive-pack`, and a forced push of that branch is refused then. Not measured.
Reservations need finalization at 0.7.0.

In one load of 100 s, four clients pushed to two branches through two servers, which were twice killed and twice paused for 23 s. None of 88 acknowledged commits was missing from its branch.

**Tests** in crates/weir/tests/e2e/git_server/faults.rs: `repeat_of_a_late_push_and_a_push_that_has_checked_the_branch_do_not_both_succeed` and `late_push_is_recorded_by_the_next_listing_and_can_be_replaced_with_a_lease`.
