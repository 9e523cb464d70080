# A close that no hub accepted changed the leaf's other trees

**Found by** a tester (a model).

**How it showed.** After `close` in a sandbox with a read-only token, `merge --all-heads` in another tree left that head out, and another tree's `push` forgot its commit as closed.

**Cause.** The store has one set of heads, and only the open ones were checked for being withheld.

**Fix.** A tree's queries know its identity. They reopen the heads that only a withheld manifest has closed, for branch names, `heads`, merges and landings. `heads --long`, `--path` and exports [followed later](refused-close-hid-head.md).

**Test.** `a_close_that_the_hubs_refuse_changes_no_head_and_no_landing_of_another_tree` in `crates/weir/tests/e2e/identities/accounting.rs`.
