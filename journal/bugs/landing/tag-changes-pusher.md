# A tag changed a commit's `pushed_by`

**Found by** an independent tester (a model).

**How it showed.** Another token tagged a commit within a second of its push, through a hub that was 0.25 s behind. In 3 of 6 cases every hub then named the tagger as its pusher.

**Cause.** `weir tag` pushes a commit again if its hub lacks it, as after a restore. Hubs [order two pushes](../replication/replicas-disagree-on-pusher.md) by whole seconds, and then by name.

**Fix.** Unless the commit is the leaf's own and unpushed, the hub must lack it for 3 s first, or for half the command's timeout if that is shorter.
The first fix could take the whole timeout, so `--timeout 3` never pushed. Another tester found that, and `tag_with_a_short_timeout_keeps_time_to_push_a_lost_commit` shows it.

**Cost.** That wait, for the tag of a commit that the hubs have lost. Two real pushes of one commit within a second, as by `weir land` of another agent's new commit, are still ordered by name.

**Test.** `tag_through_a_lagging_hub_keeps_the_pusher` in `crates/weir/tests/e2e/pushers.rs`.
