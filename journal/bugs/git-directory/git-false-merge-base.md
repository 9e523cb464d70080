# git merged and rebased from a false base

**Found by.** An independent tester (a model).

**How it showed.** After git had read a newer `main` and the tree took over an older task, `git rebase main` replayed a landing and brought a deleted
file back. With a tag, `git merge` used the tag as its base and undid a landed change. `git revert HEAD` on `main` undid every landing since the tag.

**Cause.** A fork point was written without its real parents, and linked only to commits that were there before it. Its id was then fixed, so an
ancestor that came later, a task that had landed, or a second commit of one manifest was unrelated to it.

**Fix.** Each update works out the ancestry among all manifests that have commits, from the landing chain, the headers and merge-base queries, and
publishes it as replacement refs (`weir-gitdir/src/links.rs`). They are no roots for pruning. git cannot replace a shallow commit: a merge with one
fails as unrelated, and `weir commit` refuses what a rebase onto one brings back. It also refuses git's revert of a commit whose parents are left out.

**Rejected.** Rewriting the commits: the user's branches and private commits name the old ones. Real links between all fork points: nothing could be
pruned. `info/grafts`: git has deprecated it. No links at all: `git rebase` onto unrelated history succeeds, and replays the root.

**Cost.** `git log` on `main` also lists the earlier fork points and landed tasks in this `.git`, and `git log --all` the replacements. An update on a
scoped leaf can send merge-base queries, within its 5 s for fetches. Not measured.

**Test.** `crates/weir/tests/e2e/git_directory/ancestry.rs`, whose seeded test compares git's merge bases with weir's after checkouts in a random
order.

**A gap that a second tester (a model) found.** A revert with another message was not recognized. It now also is if the index has changed every path
that the revert would (`reverts.rs`). One with its own message, after which some of those paths are put back, passes as an edit. An empty commit in
place of the missing ones was rejected: `git diff HEAD~1` would be empty.

**A fault of the first fix.** It left out a parent that another one descends from, so a landing could have the task as its only parent, and its
diff was the other agents' work. The nearest commit of `main` now always comes first. Test: `first_parent_of_a_landing_is_on_main_and_not_the_task`.

**Without a hub,** a scoped leaf left a landed task unlinked, and git merged from its fork point. Now a landing of which a task in use may be an ancestor gets no parents, so
`git merge` fails, and `weir commit` refuses what a rebase onto it brings back. Earlier answers are recorded, and an unpushed commit needs none. Comparing times was rejected, since
no rule orders those of a parent and its child. Cost: until `weir pull`, `git log` and `git describe` end at that landing. Tests: the two `scoped_leaf_without_a_hub_*`.

**Three gaps that a third tester (a model) found.** Each let a clean `git merge` or `git rebase` undo landed work.

| Gap | Fix | Test |
|---|---|---|
| An imported commit on `main` counted as an ancestor of every later landing, also if it landed after that | Only two landings are ordered by time. Anything else needs a merge-base query, so a scoped leaf that has never reached a hub about a tag on such a commit omits the tag | `imported_commit_on_main_is_no_ancestor_of_a_later_landing_beside_it` |
| The merge base of two protected branches had no commit in `.git` | An update writes it, and pruning keeps it. If it cannot be fetched, git finds no base | `merge_of_another_protected_branch_starts_from_its_fork_point` |
| A `.git` from 0.4.0 had no replacements until the tree changed | The record has a version. A starting daemon or the next command updates an older one, [after following git](rebuild-ignores-git-changes.md) | `git_directory_of_an_earlier_release_gets_its_replacements` |
