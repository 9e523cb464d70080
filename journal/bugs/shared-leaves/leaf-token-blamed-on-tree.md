# The refusal of the leaf's token was blamed on a sandbox's

**Found by** a tester (a model).

**How it showed.** The hint led to `worktree set-token`, which changed nothing.

**Cause.** Every `unauthenticated` in a sandbox got that hint.

**Fix.** It gets it only if the tree's own identity is refused.

**Test.** `the_refusal_of_the_leafs_token_is_not_blamed_on_a_sandbox` in `crates/weir/tests/e2e/identities/isolation.rs`.
