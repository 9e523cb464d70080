# A revocation waited for the replacement of a hub

**Found by** an independent tester (a model).

While `replace-hub` waited for its new hub, `token revoke` timed out, and the leaked token stayed valid.

**Cause.** Both took the lock of the cluster's directory. **Fix.** A revocation writes no file there and commutes with every other change, so it takes no lock. **Cost.** None.

**Test.** `token_is_revoked_while_a_replacement_holds_the_lock_of_the_directory` in `crates/weir/tests/e2e/replaced_hubs.rs`.
