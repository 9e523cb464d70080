# A landed branch's name meant an earlier or a dropped commit

**Found by** two independent testers (models).

**Symptom.** A task landed a commit and then its child, within one second. `weir checkout TASK` gave the first. In the other case a forced git push dropped a commit, and the branch landed. `git fetch origin TASK`
then failed, `weir checkout TASK` gave the dropped commit, and the next `land` put it on `main`. So it did if `weir close` had ended the newer of two heads, and the other had landed.

**Cause.** The name meant the newest closed head, by time and id. A closing manifest has its parent's time, and stays a head when the branch goes on.

**Fix.** One function chooses for leaves, the HTTP API, the leader, listings, exports and the git server. It starts at the newest landed head, or else the newest, and moves to any that descends from its commit. It passes over the heads that git replaced.
The manifest of a deletion by git now has the value `deleted` in `git-ref`, which tells it from a replacement.

**Rejected.** A later time for the closing manifest of a landing: two leaders must write the same one, and they can know different heads.

**Cost.** Up to 256 closed heads are looked up, and older ones are not compared. A scoped leaf that holds two of them, and not the history between, went by time, which was [fixed later](scoped-leaf-name-means-earlier-landing.md).
A name that landed, was used again and was deleted by git before this change means the landed commit.

**Tests.** `landed_branch_does_not_mean_a_newer_head_that_was_abandoned` and `landed_branch_means_its_last_landed_commit_whatever_the_times_of_the_others` in crates/weir/tests/e2e/git_server/branches.rs.

**A fault of this fix,** which another tester (a model) found: a branch that landed, was amended and was deleted meant the landed commit. A deletion now ranks with a landing, as
`deleted_branch_does_not_mean_its_earlier_landing` shows.

A landed commit with a closed child has [its own entry](landed-branch-means-abandoned-child.md).
