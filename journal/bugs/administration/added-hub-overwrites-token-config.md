# `add-hub` overwrote a token's configuration

**Found by** an independent tester (a model).

`cluster add-hub ci` replaced `ci.toml` in the cluster's directory, which held the only copy of a token.

**Cause.** Any file that was not that hub's configuration counted as absent.

**Fix.** `add-hub` and `replace-hub` end with `already_exists`, before any change, if `NAME.toml` exists and is not a hub's configuration.

**Cost.** A hub's damaged configuration must be deleted before `add-hub` issues it again.

**Test.** `added_hub_does_not_overwrite_the_configuration_of_a_token` in `crates/weir/tests/e2e/administration.rs`.
