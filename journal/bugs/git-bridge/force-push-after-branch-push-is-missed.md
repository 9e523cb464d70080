# An import missed a force push after `git push origin NAME:main`

**Found by** a model, by reading, and reproduced by another.

**How it showed.** git pushed a branch, and then that branch to `main`. git's `main` later dropped the commit. The import exited with 0, and the dropped file stayed.

**Cause.** The search for git's last commit on `main` counts only manifests on `main`. This commit was stored on its own branch, and its landing looked like one by `weir land`, after which git's `main` may lack the commit.

**Fix.** The git server ends the message of such a landing with `Landed-By: git push`, and the search counts that landing's source. The message is part of the landing, so no crash separates them, and hubs of 0.6.0 store it.

| Rejected | Why |
|---|---|
| Take a landed source without a closing manifest for a git push | A confined token's `weir land` leaves its source open too, so valid imports would be refused |
| Land a pointer on `main` | Check results and the limits of tokens belong to the commit |
| A second manifest after the landing | A kill between the two loses it, and git does not repeat a push that has landed |

**Left.** Landings by a git server of 0.6.0 have no trailer. A hub of 0.6.0 that answers a scoped leaf ignores it.

**Test.** `import_refuses_a_source_that_dropped_a_commit_which_git_pushed_from_another_branch`, in crates/weir/tests/e2e/git_server/merged_branches.rs.
