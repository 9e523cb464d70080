# A refused `land` blocked `reclone` on a leaf with a read-only token

**Found by** an independent tester (a model).

After `land` of another agent's commit was refused, `reclone` failed with `forbidden`, although the leaf had made no commit.

**Cause.** `land` pushes its source again, to learn which hubs hold it. No hub took that push from a read-only token, so it stayed in the outbox, which `reclone` must empty.

**Fix.** A hub acknowledges, from any token, a push of manifests that it shows already. At first that was one manifest, and another tester (a model) hit the same refusal by importing two known branches. That stores and fetches nothing. The leader then refuses the landing.
Dropping the write on the leaf was considered instead: a wait that starts after the rejection would take the empty outbox for an acknowledgement.

**Cost.** One index lookup for each manifest of such a push.

**Test.** `refused_landing_does_not_block_the_reclone_of_a_read_only_leaf` in `crates/weir/tests/e2e/reclone.rs`.
