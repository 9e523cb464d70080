# git merged and rebased from a false base

**Found by.** An independent tester (a model).

**How it showed.** After git had read a newer `main` and the tree took over an older task, `git rebase main` replayed a landing and brought a deleted
file back. With a tag, `git merge` used the tag as its base and undid a landed change. `git revert HEAD` on `main` undid every landing since the tag.

**Cause.** A fork point was written without its real parents, and linked only to commits that were there before it. Its id was then fixed, so an
ancestor that came later, a task that had landed, or a second commit of one manifest was unrelated to it.

**Fix.** Each update works out the ancestry among all manifests that have commits, from the landing chain, the headers and merge-base queries, and
publishes it as replacement refs (`weir-gitdir/src/links.rs`). They are no roots for pruning. git cannot replace a shallow commit: a merge with one
fails as unrelated, and `weir commit` refuses what a rebase onto one brings back. It also refuses git's revert of a commit whose parents are left out.
If a scoped leaf reaches no hub, a landed task stays unlinked until the next update, and git then merges from the task's fork point.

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
