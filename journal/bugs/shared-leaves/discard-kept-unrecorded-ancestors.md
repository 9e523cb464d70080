# `reclone --discard-removed` kept a sandbox's earlier commits

**Found by** a model, by reading.

**How it showed.** A sandbox pushed two commits, the full leaf was recloned, and restored hubs lost both. `--discard-removed` deleted only the second. The first stayed as a commit of nobody, which a reclone may push under the leaf's token. That push was not seen: in the test, the next reclone dropped it.

**Cause.** A reclone recorded only each sandbox's latest commits.

**Fix.** A full leaf records its sandboxes' latest 65,536 commits too. Recording every lost ancestor as a sandbox's was rejected: a discard would then delete the last copy of other leaves' commits.

**Cost.** 36 bytes for each, and a sandbox's audit asks about them in pages of 1,024. Not timed.

**Test.** `a_full_leaf_discards_the_lost_ancestors_that_a_sandbox_made_before_a_reclone` in `crates/weir/tests/e2e/identities/accounting.rs`.
