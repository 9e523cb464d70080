# An archive of a `--no-git` tree had its token

**Found by** a tester (a model).

**How it showed.** An archive without the root's `.git` had `.weir/secret/.git/token`. The sandboxes' tokens were in it too.

**Cause.** Only the name of an inner directory hid them.

**Fix.** They are [extended attributes](../../design/token-location.md) of empty files.

**Test.** `an_archive_of_a_shared_leaf_without_git_has_no_token` in `crates/weir/tests/e2e/identities/secrets.rs`.
