# No leader after a lost disk, while only a learner had the last entries

**Found in** the authors' own journal (models).

The leader sent a learner its promotion, and lost its disk before a voter had that entry. The other voters restarted, and took the learner's log as their bound. Nobody could be elected until an operator rebuilt the group.

**Cause.** No voter could reach that bound, and a learner needs every voter's vote, including the lost one's.

**Fix.** The lost disk is the one fault that P6 tolerates, so no hub was rolled back, and an entry that no intact voter has did not commit. The voters lower their bound to their own newest log. They do not if
any hub stores a record past it, or if a holder is a voter in its own configuration, which would mean that theirs is out of date. Waiving the lost voter's vote for the learner was rejected: with two voters it has no majority.

**Cost.** None.

**Tests.** `test_voters_give_up_entries_that_only_a_learner_and_a_lost_voter_had` in `crates/weir-consensus/tests/consensus/membership.rs`. The model has the step, and its `full/membership/waiver-*` checks hold.
