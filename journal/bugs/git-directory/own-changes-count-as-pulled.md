# A commit refused the user's own changes as pulled

**Found by** an independent tester (a model). Both cases were regressions of [the check for pulls](git-pull-relands-reverted-work.md).

| Trigger | Cause | Fix | Test, in crates/weir/tests/e2e/git_server/trees.rs |
|---|---|---|---|
| An edit after `git pull --squash` and `git restore` | `SQUASH_MSG` remains | An unstaged file that has none of the squash's changes of lines is not refused | `edit_after_a_discarded_squash_is_committed` |
| A linked tree's commit is pushed, merged and fetched | Only the main tree's reflog showed that a commit is local | The reflogs of branches and linked trees are read too | `pushed_commit_of_a_linked_tree_is_committed` |

**Failed.** Trusting only the file: a tester (a model) reformatted the pulled lines, and they landed (`squash_whose_lines_are_all_edited_is_not_committed`).

**Rejected on paper.** Trusting only the index: `git restore --staged` alone leaves the pulled lines in the files (`squash_that_is_unstaged_and_edited_is_not_committed`).

**Cost.** A tree with `FETCH_HEAD` and private commits reads those reflogs for each commit. Not measured.

**Open** if the edit is staged, or replaces a line that the pull had replaced. The files and `SQUASH_MSG` are then the same as after an edit of the pulled line, and git logs no `restore`.
`edit_of_the_same_line_after_a_discarded_squash_is_committed` is expected to fail.
