# A refused close hid a head from `heads --long`, `heads --path` and exports

**Found by** the author (a model) of [the first fix](refused-close-changed-other-trees.md), and reproduced by another.

**How it showed.** A sandbox with a read-only token closed another's task. In the full leaf's other trees, `heads --long` listed the closing manifest in place of the task.

**Cause.** Those listings, and the git bridge's catalog, read the store's heads and not the tree's.

**Fix.** The listings undo withheld closes in each batch, as plain `heads` does. A tree's catalog does the same for exports and imports.

**Test.** `a_close_that_the_hubs_refuse_hides_no_head_from_a_listing_or_an_export`, in crates/weir/tests/e2e/identities/accounting.rs.
