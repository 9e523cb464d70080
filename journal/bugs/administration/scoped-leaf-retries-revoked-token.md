# A scoped leaf reported a revoked token as retryable

**Found by** an independent tester (a model).

After `token revoke`, `checkout BRANCH` and `tag NAME` on a scoped leaf ended with exit status 4, so an agent would repeat them without end.

**Cause.** Once a leaf had tried every hub, it failed each lookup at once with `unavailable`, whatever the hubs had answered.

**Fix.** It keeps the latest final refusal and fails lookups with that, until a hub accepts it or the refusing hub fails in another way.
Commands that go on without a hub, such as choosing a new branch name, also go on after such a refusal.

**Cost.** None.

**Test.** `revoked_token_fails_a_lookup_finally_and_leaves_local_work_possible` in `crates/weir/tests/e2e/scope.rs`.
