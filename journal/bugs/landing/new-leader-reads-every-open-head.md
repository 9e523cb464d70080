# A new leader read every open head before it answered a repeated landing

**Found by** a tester (a model). The journal had noted the job's missing bound.

**Symptom.** With 1.6 million open heads and one check result, a repeated landing took 2.3 and 2.9 s after a failover. With 4 million, the leader used a core for 7 s, and 380 MB more.

**Cause.** The first closing job listed all open heads, and looked each up in the ledger, to find those that a landing had included.

**Fix.** [A paged job of its own](../../design/leader-recovery.md) takes 2,048 heads at a time, and reads the ledger only for those that have landed. The repeated landing now takes 0.01 s. That entry has the cost.

**Test.** `repeated_landing_is_answered_while_a_new_leader_searches_for_open_heads` in crates/weir-landing/tests/landing/closing.rs.
