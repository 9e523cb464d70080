# One old fork of `main` made leader after leader resign

**Found by** a tester (a model).

**Symptom.** With a fork that was 150,000 landings old, a repeated landing took over 4 s after a failover. With 2.2 million landings, five leaders in turn gave up the leadership, and no landed branch was closed for 411 s.

**Cause.** A new leader's first closing job walked from the tip to the oldest open head of the branch. `already_landed` waited for that job, and the job's timeout ended the leadership.

**Fix.** [A paged job of its own](../../design/leader-recovery.md) looks each fork up in the mainline index. The repeated landing now takes 0.01 s. That entry has the cost.

**Test.** `repeated_landing_is_answered_while_a_new_leader_searches_for_open_heads` in crates/weir-landing/tests/landing/closing.rs.
