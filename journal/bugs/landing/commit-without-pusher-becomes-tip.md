# After a restore, a confined token's refused commit became the tip

**Found by** a tester (a model).

**How it showed.** The hubs refused a `--path docs` token's change of other files, lost it in a restore, and got it back from a full leaf. `branch protect` then made it the first tip.

**Cause.** A manifest that another leaf supplies has no pusher, and the leader took that for an unconfined token.

**Fix.** Once the cluster has had a confined token or an issuer, or has been rebuilt, such a commit counts as confined: it is no first tip, and the leader does not land it by itself. It applies after finalization at 0.7.0.

**Cost.** In such a cluster, unconfined tokens' commits that return in this way stay forks too, until someone runs `weir land`.

**A second case.** The first fix asked only for a confined token, and a backup from before the first one restores a cluster that has never had any. Every restore signs a second command to form a group, so that counts too.
Treating every commit without a pusher so was rejected on paper: those that 0.3.0 stored have none, and a cluster that has lost nothing should still protect their branches at their heads.

**Tests.** `commit_that_has_lost_its_pusher_in_a_restore_does_not_enter_a_branch` and `commit_of_the_first_confined_token_enters_no_branch_after_a_restore_has_lost_both`.
