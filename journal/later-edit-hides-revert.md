# An edit of the same file hid a revert

**Found by** an independent tester (a model).

**How it showed.** A task's next commit landed without its reverted first part, with exit status 0. In one case another agent had appended a line beside the task's
before the revert. In the other the task had renamed a file, and someone edited the restored file after the revert.

**Cause.** A hunk counted as undone only in a version whose difference from the landed one was exactly its inverse, which an adjacent edit prevents. And the file's
history was searched only for hunks, not for additions, deletions or binary files.

**Fix.** The search covers those too. It also compares each version with the one before it: a step that has the hunk's inverse at that position undid it, and one that has the
hunk restored it. It ends at a version that the source or a merge base has, since a task that was restored together with its fix was otherwise refused after any later edit.

**Cost.** Up to 256 versions of each such file are looked up, with one more diff for text. That was not measured. A file that was edited, moved away and moved back counts as
reverted, and `merge main` then lets the task land. A commit that both reverts a hunk and edits its neighbour looks like an edit of the hunk.

**Tests:** `crates/weir-landing/tests/landing/hidden_reverts.rs`.
