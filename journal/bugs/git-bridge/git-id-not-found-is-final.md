# A lagging hub answered a final `not_found` for a git id

**Found by** the authors (models), who had listed it in the manual.

**Symptom.** A lookup of a pushed commit by its SHA-1 id on a hub that lacked it so far was not retryable, unlike one by its manifest's id.

**Cause.** Forty digits counted as a prefix of a manifest's id.

**Fix.** Forty hexadecimal digits that match nothing give `unknown_id`, on hubs and leaves.

**Cost.** A git id that no node will ever have now gives exit status 4, not 1, as such a manifest id does.

**Test.** `a_prefix_counts_deferred_manifests_too` in crates/weir-lib/src/local/tests.rs, which fails without the fix.
