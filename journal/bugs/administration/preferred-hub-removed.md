# `reclone` and `clone` failed after the preferred hub was removed

**Found by** an independent tester (a model). Both exited 1 with "there is no hub", the second with the `client.toml` that `replace-hub` had just updated.

**Cause.** Creating a leaf refuses a `preferred_hub` that is not among its hubs. `reclone` passed on the old name, and the update of `client.toml` kept it.

**Fix.** Both drop a preference for a hub that is no longer a member. The refusal stays, since it catches a mistyped name.

**Cost.** None.

**Test.** `reclone::clone_and_reclone_succeed_after_the_preferred_hub_is_removed`.
