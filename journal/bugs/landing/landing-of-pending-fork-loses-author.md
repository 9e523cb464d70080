# A landing through the fork of a pending git push had the author `weir`

**Found by** an independent tester (a model).

**Cause.** A landing has its source's author, and [that fork](pushed-ancestor-is-never-checked.md) had the author of every manifest that stands for a ref.

**Fix.** The fork has its commit's author. The subject is that of any fork's landing.

**Cost.** None.

**Test.** `pushed_commit_that_a_branch_continues_becomes_a_fork_until_its_check_passes` in crates/weir/tests/e2e/git_server.rs.
