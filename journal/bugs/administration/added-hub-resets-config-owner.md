# `add-hub` reset the owner of a token's configuration

**Found by** an independent tester (a model), in the fix for [removed hubs in such a file](token-config-keeps-removed-hubs.md).

A `ci.toml` that had been given to another user became the operator's again, with mode 600, at each change of hubs.

**Cause.** The update replaced the file with a new private one.

**Fix.** The new file gets the group, ACL, mode and owner of the old one.

**Cost.** Only root can keep another user as the owner. If the operator is not in the file's group either, the new file is private.

**Test.** `updating_the_hubs_keeps_the_owner_and_the_mode` in `crates/weir-node/src/config/tests.rs`.
