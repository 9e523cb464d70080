# A mounted tree's commit omitted an edit of a file that once had a hard link

**Found by** `weir-check` in CI, as one `P2.wrong_content` among 29,412 compared trees. A model traced it. 0.4.0 has the bug too.

**How it showed.** Link a file to a second name, remove that name, edit the file and commit. Unmount, mount, and run `status`. The next edit or `chmod` of that file
was in no `status` and no commit, so `commit --push` landed the other files without it.

**Cause.** A node remembers only its latest entry, from which the server derives the path that it reports as changed. A commit corrected that entry in memory, but a
replay of the log brought back the removed one. `record_change` took a node without a path for a deleted one, and reported nothing.

The record pointed there: the working tree equalled the intent, the hub's tree did not, the parent commit was labelled `HardLink`, and the leaves had restarted in between.
The first guess, an edit of the same size within one tick of the clock, was wrong: the case needs no timing.

**Fix.** If a changed node has a link and no known path, the server reports the whole tree as changed. That also covers logs that are already stored. Repairing the
entries at each load would avoid the scan, but would again depend on every path to a stored node doing so.

**Cost.** One comparison of the node table with the index, in memory, after the first change of such a file. It was not measured.

**Test:** `a_file_that_once_had_a_second_name_is_committed_after_a_remount` in weir-worktree. The differential test has all these operations, but its 20 seeds do not draw this sequence.
