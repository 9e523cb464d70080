# A `git commit` that races a checkout puts back the old index

**Found by** a tester (a model).

**How it showed.** `git commit` fails with `cannot lock ref`, and `git status` then shows the checkout as undone in the index. A second `git commit` records that in a private commit. `weir commit` takes the files, but `git restore`, `git stash`, `git reset --hard` or `git clean` then reverts those too, and that could land.

**Cause.** git reads the index, and later locks and writes it without reading it again. It does the same beside `git checkout`.

**Fix, of the harm.** The racing `git commit` leaves a loose commit on the `HEAD` from before the move. It is written after the move, and no ref, reflog, `FETCH_HEAD` or linked worktree reaches it.
One of two signs must tie it to a `git commit` of this tree:

- git has not moved `HEAD` since then, and `COMMIT_EDITMSG`, which is newer than the move, has its subject. An amendment counts too.
- git's first move of `HEAD` is a commit of the same tree, which has a file from before the move and is not the previous `HEAD`'s.

weir then treats the move like a `git reset --soft`: a commit that would undo its changes is refused until the files are restored, or named with `--allow`.

**The first version** (80d535df) took any loose child of the previous `HEAD` that this tree's reflog lacked. A tester (a model) had a deliberate undo refused after a commit in a linked worktree, and after a snapshot by `git commit-tree`.
It also missed a race after `git reset`, of `git commit --amend`, and across a checkout that keeps the commit.

**Cost.** The record keeps the previous `HEAD` and a time. After a `git commit`, reading the index compares the trees of the last move. The loose objects are read only after a `git commit` that failed, or that has a file from before the move.
The handoff has no new system call. After a real race, a deliberate undo needs `--allow` until the next move.
The second sign can be met without a race, by one git commit that undoes the whole move and copies a whole commit that was made later on the previous `HEAD`, once every ref and reflog of that one is deleted. It too needs `--allow`.

**Open.** git's own commands still use the old index, as they do beside `git checkout`. These races are not recognized: one that a hook stops, that spans two moves to other commits, whose commit `git gc` has packed, whose retry has another tree, or after which another git command moves `HEAD` first.
Only the last option below was tried, by hand.

| Option | Why it does not close the race |
|---|---|
| Holding `index.lock` | git can take it at any time after the update has ended |
| Rebuilding, in the next command, an index that undoes the last move | After a commit of one file, `git rm --cached` of it leaves the same index. weir would drop that request silently |
| The fsmonitor hook marks a running `git commit`, and a move waits for it | git reads the index before it starts the hook, and a tree without a daemon has none |
| A `post-index-change` hook, which runs in the racing process | Hooks are the user's, and `core.hooksPath` replaces them |
| A split index whose shared part each move deletes, so that git fails on the old one | libgit2 cannot read a split index |
| Marking each index with an entry in its resolve-undo extension, which `git commit` keeps | git 2.47, a newer git and libgit2 reject a last entry without an object. One with an object is listed by `git ls-files --resolve-undo`. `git add`, `git restore` and `git stash` drop the extension |

What is left to try: each fsmonitor token could carry a count of the tree's moves. The next weir command could then repair an old index, though git's own commands before it would still use that.

**Tests** in `crates/weir/tests/e2e/git_directory/concurrent_commits.rs`: `commit_refuses_the_files_that_git_has_reverted_from_the_index_of_a_racing_commit`, `commit_takes_the_edit_of_a_racing_git_commit_and_a_later_deliberate_undo`,
`racing_git_commit_is_recognized_after_a_reset_as_an_amendment_and_across_a_new_branch` and `other_commit_on_the_previous_head_is_not_taken_for_a_racing_one`.
Expected to fail: `git_status_is_correct_after_a_git_commit_that_races_a_checkout` and `racing_git_commit_is_recognized_after_git_gc`.
