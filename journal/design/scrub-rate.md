# The scrub's rate

A hub scrubbed a fixed 2 MB/s. By calculation a pass over 2 TB took 11 days, and never ended while 5,000 pushes a minute averaged over 25 KB. The index comes last in a
pass, so it was then never checked.

| Option | Assessment, by calculation |
|---|---|
| Add the write rate to the scrub's | Bounds a pass, but doubles the disk's load during an import or a rebuild |
| End a pass where the log ended at its start | Needs another field in the checkpoint, and still a rate that follows the size |
| **Read the store's current size every 3 days** | Chosen. It has no state, and does not follow bursts |

If the log grows as `r t` and the scrub reads `r t / T` a second, it has read `r t² / 2T`, and reaches the end at `2T` for any `r`. A pass that starts on a larger log is
shorter. So 3 days give at most 6, and 2 TB cost 8 MB/s. A test on a simulated clock checks a week at four combinations of size and write rate. Due steps do not
accumulate, so a disk that was slow gets no burst afterwards.

Only a checkpoint saves the position, and only writes made one due. Now every 4,096 steps do too.

`weir verify` did not serve as the command to scrub now: it reads through the page cache, skips the index, and needs 170 bytes for each artifact. `weir scrub` leaves a
file, as a damage report does, so it needs no token and works for a stopped node.
