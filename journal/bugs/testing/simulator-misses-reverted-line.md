# The simulator missed a reverted line

**Found by** the simulator, in seed 800160977.

**How it showed.** P6: a source "was refused as reverted work, and no tip of main has undone any of it".

**Cause.** The checker was wrong. A merge on `main` brought in the source's parent, and changed the first and the last of the three lines of `src/file-1`.
The next merge restored the last line and kept the first. The leader refuses a source for one undone hunk, as [designed](../merging/fix-lands-without-reverted-task.md).
The checker compared every file but `shared.txt` as a whole. The case is rare because those files have random bytes: it needs one with newlines and no NUL byte.

**Fix.** The checker also accepts a refusal if the tip has a line of a text file that the landing had removed, and the source lacks that line. Binary files and other edits
of landed lines still justify none. The product is unchanged.

**Limit.** An undone hunk that only added lines to such a file, beside another change, would still be reported falsely.

**Test:** `revert_refusal_needs_restored_file_or_text_line` in `testing/weir-sim/src/checkers/branches.rs`.
