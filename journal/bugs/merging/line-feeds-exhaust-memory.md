# A file of line feeds took most of a hub's memory

**Found by** an independent tester (a model), who measured it once on the real programs. The test reproduced it.

**How it showed.** For 16 MiB of line feeds, `/v1/blame` took a hub to 1,780 MiB, `/v1/diff` to 1,429 MiB and a landing to 708 MiB. A file may have
64 MiB, four queries run at once, and a retried landing reaches each leader in turn.

**Cause.** The limit on text was in bytes, and the memory is by line: 40 to 110 bytes each. The search for renames also kept 16 bytes for each line,
even of a binary file.

**Fix.** A file of over 2,097,152 lines is binary. One function decides that for merges, diffs and blame, so all of them do what they already did for binary
files. The search for renames cuts such a file at fixed offsets. The limit also bounds the time of a diff of text without a unique line, which
[grows as n^1.5](../../design/line-diff.md).

**Rejected.** A pool of memory for queries would not help the leader, where one merge is too large by itself. A time limit would make merges differ between
nodes. One hunk for each long stretch without a unique line would turn clean merges of large tables into conflicts.

**Cost.** Two edits of a file with more lines, and under 64 MiB, now conflict instead of merging, and its diff is a binary patch. Line feeds are counted
in each file of over 2 MiB.

**Test.** `queries_and_landings_of_a_file_of_line_feeds_take_bounded_memory`, in crates/weir/tests/e2e/http/many_lines.rs, with 24 MiB of line feeds.
The hub's peak was 2,652 MiB without the fix and 81 MiB with it, in one run each of a debug build.
