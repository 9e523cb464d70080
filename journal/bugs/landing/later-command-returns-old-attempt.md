# A later `merge --land` or `revert --land` did nothing, and said "Landed"

**Found by** a tester (a model).

**How it showed.** The command exited with 4 during a pause, and `weir push` later landed its commit. The same command line on a newer tip, where its revision meant another commit, returned the old attempt with status 0.

**Cause.** `resume_landing` resumed wherever in the target the tree was, before it resolved any revision. `push` deleted only the records of pushes that had timed out.

**Fix.** Without resolving its revisions, a command resumes only at the attempt's commit, at its landing, or at the tip that the attempt itself checked out. Elsewhere it resumes if the revisions are unchanged, and otherwise fails once with `invalid_state`. That also holds for a `--push` whose timeout the caller has seen. `push` deletes the record of each attempt whose commit it lands.

The first version applied that rule to every command. Two tests of `e2e/retries.rs` showed that it broke the promise for a command that was killed before it reported anything, so those without `--land` still finish their first attempt.

**Test.** `e2e/landing_rules/repeats.rs`, and `push_ends_the_attempt_whose_commit_it_lands`.
