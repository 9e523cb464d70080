# git clients got a commit that the policy refused as a protected branch

**Found by** an independent tester (a model).

**Symptom.** With a policy on `main` and no tip yet, `git clone` checked out a refused commit. The manual also said that a tag `REMOTE/main` avoids
the policy for any remote not named `origin` or `upstream`.

**Cause.** A protected name without a tip fell through to its newest open head. git prefers `refs/tags/X` to `refs/remotes/X`, and only five first
components were refused.

**Fix.** The mirror follows the rule of weir's own commands, `BranchRecord::are_heads_forks`. The leader refuses a tag that ends in `/main`, `/HEAD`,
or a slash and a protected branch. Exports and the server leave out such a tag if it is older than the rule or than the protection. The mirror now
also deletes and replaces tags that the ledger lacks, as after a restore.

A tag that is named exactly like a remote still precedes that remote's `HEAD` in git. Any name can be a remote's, so no rule on the server's side can
exclude that.

**Rejected.** A stricter `validate_tag_name` would make stored tags unreadable, and does not know the protected branches.

**Cost.** Tags such as `release/main` can no longer be created, and existing ones are hidden from git. Not measured.

**Test.** `a_commit_that_the_policy_refused_is_not_served_as_the_protected_branch` in crates/weir/tests/e2e/git_server/branches.rs, and
`no_tag_takes_the_name_that_git_gives_the_protected_branch_of_a_remote` and `a_mirror_follows_the_hubs_in_a_tag_that_they_lost` in
crates/weir/tests/e2e/git_server/tags.rs. Each fails with the previous release.
