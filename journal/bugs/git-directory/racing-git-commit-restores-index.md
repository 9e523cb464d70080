# A `git commit` that races a checkout puts back the old index

**Found by** a tester (a model).

**How it showed.** `git commit` fails with `cannot lock ref`, and `git status` then shows the checkout as undone in the index. A second `git commit` records that in a private commit. `weir commit` takes the files, and is not affected.

**Cause.** git reads the index, and later locks and writes it without reading it again. It does the same beside `git checkout`.

**Open.** These options were worked out from the code, and none was built.

| Option | Why it does not close the race |
|---|---|
| Holding `index.lock` | git can take it at any time after the update has ended |
| Rebuilding, in the next command, an index that undoes the last move | After a commit of one file, `git rm --cached` of it leaves the same index. weir would drop that request silently |
| The fsmonitor hook marks a running `git commit`, and a move waits for it | git reads the index before it starts the hook, and a tree without a daemon has none |
| A `post-index-change` hook, which runs in the racing process | Hooks are the user's, and `core.hooksPath` replaces them |
| A split index whose shared part each move deletes, so that git fails on the old one | libgit2 cannot read a split index |

What is left to try: each fsmonitor token could carry a count of the tree's moves. The next weir command could then recognize an old index exactly, though git's own commands before it would still use that.

**Test,** expected to fail: `git_status_is_correct_after_a_git_commit_that_races_a_checkout` in `crates/weir/tests/e2e/git_directory/concurrent_commits.rs`.
