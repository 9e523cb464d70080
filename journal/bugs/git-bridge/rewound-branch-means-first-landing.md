# A rewound branch that lands again means its first commit

**Found by** an independent tester (a model), who saw it before and after the change of the git server's listing.

**How it shows.** git pushes `task`, which lands. A forced push rewinds `task` to the parent of that commit, and it lands again. The name then means the first commit once more. `main` is right.

**Cause.** Not traced. A name with only closed heads is resolved in `crates/weir-history/src/graph/closed_heads.rs`, which ranks them by ancestry and time, as for [a reused name](reused-name-means-earlier-landing.md).

**Open.** No fix was tried.

**Test.** `rewound_branch_means_the_commit_that_landed_last` in `crates/weir/tests/e2e/git_server/landed_branches.rs` is an expected failure.
