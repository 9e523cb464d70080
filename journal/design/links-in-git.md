# The links that protect unpushed commits are always in `.git`

## Problem

`git clean -ffdx` deletes `.weir`, so a leaf with unpushed commits keeps hard links to its log where git does not clean. In a repository that weir did not make, 0.5.0 would not write to `.git`. It used the state directory or a
sibling of the repository, under a name made of an inode and two birth times. That failed where neither was writable or on the same file system, without birth times, and on overlayfs, which gives `.git` a new birth time at its
first write. It also needed rules to expire the links of deleted trees.

## Choice

The links go into `.git/weir-unpushed`, named by the tree's path within the repository. They then move, and are deleted, with the repository, so the expiry and the search for a location are gone. git ignores a directory of `.git` that it does not know.
Where that directory cannot hold a hard link, `commit` needs `--push`. It finds out by making one, since neither the device number nor `access` reveals a bind mount. A commit with `--push`, or in weir's own `.git`, skips that probe.

A name by path alone would revive a deleted leaf in a new directory of that name. In a plain git repository a weir command there has no other meaning, so that loses nothing. Inside another weir tree it would take that tree's
commands, so there the name still has the directory's birth time.

The locations of 0.5.0 are still searched, and deleted once the new links exist.

**Tests.** `git_directory/deletion.rs` in the end-to-end tests.
