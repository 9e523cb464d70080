# `git clean` deleted confirmed commits

**Found by.** The project lead, and an independent tester for the second case (both models).

**How it showed.** `git clean -ffdx` deleted `.weir` with a commit that no hub had. After `rm -rf .git && git init`, a plain `git clean -fdx` did.

**Cause.** With two `-f`, git spares only tracked files and `.git`. In the second case the symlink `.weir/.git`, which makes git skip the directory,
led into the deleted `.git`.

**Fix.** While commits are unacknowledged, `.git/weir/leaf` has hard links to the log, and the search for a tree restores a missing `.weir` from them
(`weir-lib/src/leaf/store_links.rs`). The tree's position comes from git's `HEAD`. The symlink now leads to `.git/info/..`, which is the guard
repository in weir's `.git`, where `info` is a symlink, and the repository itself in a new one. A `.git` that weir did not make is never changed, so
it gets no links.
A mounted tree, whose `.git` is inside `.weir`, leaves `.weir` out of its root's listing.

**Rejected.** Moving the store into `.git`: `rm -rf .git` would lose it. An index entry for `.weir`: `git reset --hard` removes it. Copying only the
new commits: without a hub they need their ancestors too. Keeping the links or the token there for good: `.git` is copied into images and archives
that exclude `.weir`.

**Cost.** A commit that is not yet acknowledged creates the links and syncs one small file, and a later command deletes them. Not measured. A restored
leaf needs its token again.

**Test.** The four tests with `clean` in their names in `crates/weir/tests/e2e/git_directory/deletion.rs`.
