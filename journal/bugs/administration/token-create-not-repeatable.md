# `token create` could not be repeated after exit status 4

**Found by** an independent tester (a model).

With one of two hubs down, `token create` timed out, and its repeat failed with `already_exists`. Nobody had the secret of that token.

**Cause.** One hub had stored the record, and the command discarded the secret.

**Fix.** The failed command leaves an empty file, `discarded-token-HASH`, in the cluster's directory. The repeat revokes that token as it adds its own. If the directory is read-only, the hint still says to revoke it first.

**Cost.** The file stays if no hub stored the token.

**Test.** `repeated_token_create_replaces_only_the_token_of_a_failed_attempt` in `crates/weir/tests/e2e/replaced_hubs.rs`.
