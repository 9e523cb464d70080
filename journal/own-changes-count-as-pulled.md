# A commit refuses the user's own changes as pulled

**Found by** an independent tester (a model). Both cases are regressions of [the check for pulls](git-pull-relands-reverted-work.md).

| Trigger | Cause | Expected failure, in crates/weir/tests/e2e/git_server/trees.rs |
|---|---|---|
| An edit after `git pull --squash` and `git restore` | `SQUASH_MSG` remains | `edit_after_a_discarded_squash_is_committed` |
| A linked tree's commit is pushed, merged and fetched | Only the main tree's reflog shows that a commit is local | `pushed_commit_of_a_linked_tree_is_committed` |

**Open.** No fix was tried, for lack of time. The check stays, since it prevents a loss, and `--allow` ends the refusal.
