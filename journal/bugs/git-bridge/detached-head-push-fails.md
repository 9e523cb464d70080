# `git push origin HEAD:main` failed from a detached HEAD

**Found by** the authors (models), who had listed it in the manual.

**Symptom.** git refused with `not a full refname`.

**Cause.** git expands `main` by the refs that the server advertises, and a push is not shown protected branches, or git would demand a fast-forward.

**Fix.** The server advertises each protected branch with the null id. git then expands the name, and checks no ancestry.

**Rejected.** Advertising the root commit fails in shallow clones, which lack it.

**Cost.** `git push --mirror` now tries to delete a protected branch that the client lacks, and that ref is refused.

**Test.** `a_detached_head_can_be_pushed_to_a_protected_branch_by_its_short_name` in crates/weir/tests/e2e/git_server/branches.rs. It fails with the
previous release.
