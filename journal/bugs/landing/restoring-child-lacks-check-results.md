# A former tip's check results were ignored under a new protection

**Found by** an independent tester (a model), as a regression of [09d89c70](former-tip-taken-for-proposal.md). The author of the fix (a model) found the case of a closed tip.

**How it showed.** The check `unit` passed on the tip of `main`. After `branch unprotect`, a newer fork and `branch protect --require-check unit`, the former tip's
work stayed a fork: `main requires checks that have no result yet`. A failed check gave the retryable `checks_pending`, and not `forbidden`.

**Cause.** The leader lands the former tip through its empty child `Restore the fork ID`, and looked for results only on that child. The same held for `Reopen the tip ID`, and for the child of a
fork that a deposed leader had retired. `Reopen the tip ID` also had no pusher, so any `--allow-token` refused it.

**Fix.** A required check without a result on such a child takes the parent's. The child is recognized by its id, which follows from the parent alone, so no commit with a change passes for one. A
result on the child takes precedence, since lists show the child and a CI runner tests it. `Reopen the tip ID` has the tip's pusher. Copying the results was rejected: it needs a second
ledger's commit before the branch's, and misses a result that is recorded later.

**Cost.** A landing that lacks a result reads its parent's index entry and hashes two small manifests. `weir check list` of the child shows only its own results.

**Tests** in weir-landing's `policy.rs`: `a_former_tip_that_passes_a_new_policy_is_landed` and `a_failed_check_of_a_former_tip_applies_to_its_child_until_that_has_a_result`.
