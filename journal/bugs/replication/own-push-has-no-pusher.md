# A leaf showed no pusher for the commit that it had just pushed

**Found by** a tester (a model).

**How it showed.** After `commit --push`, `weir log` on the same full leaf had `pushed_by: null` in 2 of 40 tries, and every time while the leaf's relay was paused.

**Cause.** The name comes with the hub's batch, which the feed brings after the acknowledgement.

**Fix.** `log`, `show` and `heads --long` ask a hub, for at most 2 s, about each listed commit that has no name and that the leaf has pushed. Two options were rejected on paper. Naming the leaf's own token is wrong if another pushed the same merge first, or if the token has changed. Waiting for the feed would slow every push.

**What stays.** A scoped leaf has no names. A commit that the hubs get back from another leaf has none either. The hubs would have to sign each attribution with keys that outlive a restore, and every batch and leaf would have to carry the signatures; that was not built. Such a commit now [counts as a confined token's](../landing/commit-without-pusher-becomes-tip.md).

**Test.** `leaf_names_its_own_token_as_soon_as_its_push_has_returned`.
