# One sandbox's damaged record kept the leaf from opening

**Found by** a tester (a model).

**How it showed.** A truncated record or a missing token file failed every command of every tree.

**Cause.** Skipping the tree would have let a reclone drop its files, so the leaf refused to open.

**Fix.** The leaf rebuilds the record from the tree's own state, with a new identity that has no token. It does not guess the old identity, whose outbox is still pushed. A lost token's writes stay withheld and counted.

**Test.** `a_damaged_record_or_a_lost_token_costs_its_tree_only_the_token` in `crates/weir/tests/e2e/identities/isolation.rs`.
