# A commit waited 5 s for ancestry that `.git` had recorded

**Found by** an independent tester (a model), as a regression of [linking landings only by their history](former-tip-is-false-git-ancestor.md).

**How it showed.** With a git branch on an old fork point, a scoped leaf's first `weir commit` after its hubs went silent took 5 s.

**Cause.** `is_known_ancestor` read only real parents. If a replacement held the link, each update asked a hub again.

**Fix.** It follows all verified links. The commit takes 75 ms instead of 5,088 (one run each).

**Cost.** One walk over the recorded commits for each candidate.

**Test.** `commit_asks_no_hub_about_a_verified_link` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
