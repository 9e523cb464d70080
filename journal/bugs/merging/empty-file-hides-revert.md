# An unrelated empty file hid a revert

**Found by** an independent tester (a model).

**How it showed.** A task's landing added only an empty `parser/__init__.py`, and was reverted. After another agent had landed an empty `billing/__init__.py`, a further commit
of the task landed without the first file.

**Cause.** The check for reverted landings took any added file with the same name and content for a rename.

**Fix.** Such a pair does not count if the commit of the target branch that deleted the file added no such copy (`is_deleted_without_copy` in `weir-history/src/merge/undone.rs`).

**Rejected.** No pairs of empty files: a renamed directory would be taken for a revert again.

**Two gaps** of that fix were found in the code, and then reproduced. A file that was moved before its deletion counted as renamed, so the search now follows each copy to the tip.
A deletion that the leader had not stored yet was not in the log, so the sequencer now keeps the trees of such tips, which the search for hidden reverts of hunks reads too.

**Cost.** A search of the log and a comparison of trees for each of the task's files that has such a pair. Not measured. An empty file that one landing copies and another deletes
counts as reverted.

**Tests:** the three `unrelated_empty_file_*` in `crates/weir-landing/tests/landing/outcomes.rs`.
