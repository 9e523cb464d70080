# An import ignored a branch that git had reset to an earlier commit

**Found by** an independent tester (a model).

**Symptom.** The import printed the earlier commit as the branch's id, and the only head stayed the dropped commit. A branch that was deleted through
the server and imported again was printed, and stayed closed.

**Cause.** The import added a pointer only for a commit of another branch, and never checked that its result was a head.

**Fix.** If only imports and git pushes have moved the branch past the commit, it gets a new head, with a warning if another is open. If an agent, a
landing or `weir close` continues the commit, git is merely behind, and nothing changes.

**Rejected.** Making the name mean the earlier commit: an import cannot tell a reset from an outdated clone, which would then hide newer commits.

**Cost.** An import reads the manifests of each branch whose commit is not a head. Not measured.

**Test.** `a_branch_that_git_rewound_gets_a_second_head_and_one_that_an_agent_continued_does_not` in crates/weir-git/tests/bridge/increments.rs.
