# An edit of the same file hid a revert

**Found by** an independent tester (a model).

**How it showed.** A task's next commit landed without its reverted first part, with exit status 0. In one case another agent had appended a line beside the task's
before the revert. In the other the task had renamed a file, and someone edited the restored file after the revert.

**Cause.** A hunk counted as undone only in a version whose difference from the landed one was exactly its inverse, which an adjacent edit prevents. And the file's
history was searched only for hunks, not for additions, deletions or binary files.

**Fix.** The search covers those too. It also compares each version with the one before it: a step that has the hunk's inverse at that position undid it, and one that has the
hunk restored it. It ends at a version that the source or a merge base has, since a task that was restored together with its fix was otherwise refused after any later edit.

**Faults of the first fix** (017a0df9), which another tester found. A blank line in a new function passed for one that the task had deleted there, so an insertion now counts only
at an edge of the edit, and with a letter or digit. A file that was deleted and restored counted as reverted, so a step that was itself reverted is skipped. And each version read
both binary files again, which delayed other landings by 25 s for 20 files of 4 MiB with 100 versions. Those are now compared by id; only the tester's script shows that.

**Cost.** Up to 256 versions of each such file are looked up, with one more diff for text. For 3,000 added files with 20 later versions, that tester measured 0.9 s instead of 0.02 s, once.
A commit that both reverts a hunk and edits its neighbour looks like an edit of the hunk. Deleted lines that return between two edits were [a bug of their own](restored-line-hides-revert.md).

**Tests:** `crates/weir-landing/tests/landing/hidden_reverts.rs`.
