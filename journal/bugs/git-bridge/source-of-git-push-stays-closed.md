# A branch that 0.6.0 closed for `git push origin NAME:main` did not return

**Found by** the author of [the fix for merged branches](merged-git-branch-is-closed.md) (a model), and reproduced by another.

**How it showed.** After the upgrade, an import or a push of that branch exited with 0, and clones still lacked it.

**Cause.** 0.6.0 stores the same landing and the same closing manifest for that push as for `weir land` without a message, after which the branch must stay closed.

**Fix.** Once the cluster is finalized at 0.7.0, the default message for `weir land` of a branch from git ends with `Landed-By: weir land`. A landing with the plain default message, or with a git push's trailer, no longer keeps its source closed.

**Cost.** The two cases of 0.6.0 cannot be told apart. So a branch from git that `weir land` landed without a message before finalization returns too, if an import or a push still has it. `weir close` ends it for good.
That was preferred to a long-lived branch that is missing from clones, since nothing shows that it is missing.

**Test.** `branch_that_was_closed_by_its_push_to_main_returns_with_its_next_import_or_push`, in crates/weir/tests/e2e/upgrades/git_branches.rs.
