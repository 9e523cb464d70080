# A landed source stayed open if over 1,024 later ones were closed

**Found by** an auditor (a model), in the journal's own note of the limit.

**Symptom.** A leader fails with sources open. Its successor closes over 1,024 new ones, and fails before it reaches the old ones. No later leader closed those, so landed tasks stayed listed as open.

**Cause.** The search along the mainline ended after 1,024 consecutive landings without an open source.

**Fix.** [The pass over all open heads](../../design/leader-recovery.md) closes each that is the source of an earlier leader's landing. A last pass over the whole mainline finds a source that has a child, and so is no head. That entry has the cost.

**Test.** `open_source_is_closed_however_many_later_ones_are_closed` and `source_with_a_child_is_closed_however_many_later_ones_are_closed` in crates/weir-landing/tests/landing/closing.rs.
