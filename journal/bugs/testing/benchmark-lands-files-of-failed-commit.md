# The benchmark landed the files of a failed commit

**Found by** [a run with 12,000 agents](../../design/full-size-0.7.0.md#eight-violations): "the landing has a wrong tree", after a run whose disks had filled.

**Cause.** After a failure an agent ran `checkout --force`, which keeps untracked files, as git's does. If the failed commit had a new or renamed file, the agent's next task committed it. The product was right.

**How that was shown.** A full disk gave the violation in only half of the runs, and later in none of two. A `pre-commit` hook makes a commit through the socket fail without any fault.
With a hook in half of the trees, an 8 s run had the same violation on 0.6.0 and on 0.7.0. The earlier four runs of 0.6.0 without one were too few to show a difference.

The other suspect was a failed update that leaves a file. Five trees of one leaf (three sandboxes, a mounted tree and a plain one) ran checkouts, merges, aborts, picks and commits, and never created a file.
Their disk had 8 to 900 kB free about half of the time. In three runs, on full and scoped leaves, about 390 commands failed with `disk_full`.
All 1,881 comparisons after a successful forced checkout had exactly the commit's files. `git status` was clean or failed; it fails until weir has updated `.git`.

The cluster's records are lost, so this explains its two violations that were read, and proves nothing about the other six.

**Fix.** An agent deletes the files that it created itself, before the forced checkout. `git clean` would also have hidden a file that weir left.

**Test.** `files_of_a_failed_commit_reach_no_later_task`. The earlier benchmark fails with its options.
