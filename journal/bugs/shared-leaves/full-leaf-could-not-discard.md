# `reclone --discard-removed` failed on a full leaf with a read-only token

**Found by** a tester (a model).

**How it showed.** Restored hubs lacked a removed sandbox's commit. `push` recommended `reclone --discard-removed`, which failed each time with "the hub is behind this leaf".

**Cause.** A full leaf's reclone required the hubs to have every manifest of the old store, and a write token to push the missing ones.

**Fix.** The discarded commits are exempt from that check, like [the copied ones](reclone-pushed-sandbox-commit.md).

**Left.** A full leaf keeps a commit on which another lost manifest depends. It also [kept unrecorded ancestors](discard-kept-unrecorded-ancestors.md).

**Cost.** Not timed. One more query to the hub.

**Test.** `a_full_leaf_discards_the_lost_commits_of_a_removed_tree` in `crates/weir/tests/e2e/identities/accounting.rs`.
