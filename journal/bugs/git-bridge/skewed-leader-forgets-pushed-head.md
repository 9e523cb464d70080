# A new leader with a skewed clock let a git push overlook the last one

**Found by** a model, by reading. It was reproduced on the leader's state machine, and not on real processes.

**How it showed.** A push released its lock with a head that the leader did not have yet. A new leader whose clock differed by over 60 s told the next owner of no head, so a diverging push through a lagging hub could succeed too.

**Cause.** A head that the leader lacks 60 s after its release counts as lost in a restore, and that age compared two leaders' wall clocks.

**Fix.** A leader counts no head as lost in its own first 60 s, by its monotonic clock.

A skewed clock can also end a lease early. That is safe: the old owner's reservation or release fails, and its push is `not confirmed`.

**Cost.** After a restore that lost a branch's last head and kept its lock, pushes to that branch fail for 60 s from the election, and no longer from the lost push.

**What remains.** One leader's own clock may step by over 60 s while the head is on its way.

**Test.** `new_leader_with_a_skewed_clock_passes_on_a_head_that_it_lacks`, in crates/weir-landing/tests/landing/ledgers.rs.
