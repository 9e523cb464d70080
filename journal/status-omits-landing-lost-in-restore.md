# `status` omits a commit whose landing a restore has undone (open)

**Found by** an independent tester (a model).

**How it shows.** An agent runs `commit --push` on `main`, and the hubs are then restored from an earlier backup. `weir push` sends the commit again and lands nothing.
`weir heads` lists it as a fork, but `status` in the tree that made it does not.

**Cause.** The tree's `UnlandedSet` forgets a commit once it has landed.

**Not fixed.** Two fixes were considered, and neither was built:

- List the checked-out commit if it is a fork. That also names other agents' forks, which `push` must not land, and misses a tree that has moved on.
- Keep each landed commit with its epoch, and return it to the set in a new one. That needs a new record in each tree, which grows with every landing. Any later `push`
  would then land old work again, even if its revert was lost too, so `status` needs a list that `push` does not act on.

**Test** (expected to fail). `reclone::restored_hubs::status_lists_a_commit_whose_landing_the_hubs_have_lost`. It also checks the README's remedy.
