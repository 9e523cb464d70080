# `git clean` deleted confirmed commits

**Found by.** The project lead, and an independent tester for the second case (both models).

**How it showed.** `git clean -ffdx` deleted `.weir` with a commit that no hub had. After `rm -rf .git && git init`, a plain `git clean -fdx` did.

**Cause.** With two `-f`, git spares only tracked files and `.git`. In the second case the symlink `.weir/.git`, which makes git skip the directory,
led into the deleted `.git`.

**Fix.** While commits are unacknowledged, `.git/weir/leaf` has hard links to the log, and the search for a tree restores a missing `.weir` from them
(`weir-lib/src/leaf/store_links.rs`). The tree's position comes from git's `HEAD`. The symlink now leads to `.git/info/..`, which is the guard
repository in weir's `.git`, where `info` is a symlink, and the repository itself in a new one.
A mounted tree, whose `.git` is inside `.weir`, leaves `.weir` out of its root's listing.

**Rejected.** Moving the store into `.git`: `rm -rf .git` would lose it. An index entry for `.weir`: `git reset --hard` removes it. Copying only the
new commits: without a hub they need their ancestors too. Keeping the links or the token there for good: `.git` is copied into images and archives
that exclude `.weir`.

**Cost.** A commit that is not yet acknowledged creates the links and syncs one small file, and a later command deletes them. Not measured. A restored
leaf needs its token again.

**Test.** The four tests with `clean` in their names in `crates/weir/tests/e2e/git_directory/deletion.rs`.

**A repository that weir did not make** now gets the links in the user's state directory, with those of the tree's journal, since git's `HEAD` says nothing there
(`weir-lib/src/leaf/link_location.rs`). The name is the root's inode and the birth times of the root and of `.git`, so a move keeps it and a new repository at the same path does not. Writing into that
`.git` was rejected, since weir promises not to. A hard link cannot cross file systems, so there is [a second location](git-clean-without-state-directory.md).
Tests: `unpushed_commit_survives_a_clean_in_a_repository_that_weir_did_not_make`, and an expected failure in `known_issues/git.rs`.

**The links of deleted trees** at first stayed for a week, however many there were, and each held a whole store. Now each unpushed commit of such a tree deletes all but the
last four. A moved tree is told from a deleted one by the link count of its store's files. One that was moved and then cleaned, with no weir command in between, cannot be, which is why four stay.
A tester (a model) moved and cleaned six at once, and lost one. So all stay for a day, at the cost of that day's disk space.
Test: `links_of_deleted_trees_do_not_accumulate_and_those_of_a_moved_tree_stay`.

**Commits from 0.4.0,** found by a tester (a model), had no links until the next command that writes. Opening a leaf now makes them.
Test: `opening_a_leaf_links_the_unpushed_commits_of_an_earlier_release`.
