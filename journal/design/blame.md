# Blame

Reviewers need the commit of each line, also on a leaf that holds one commit. `gix-blame` needs git's objects, so weir has its own: it passes line numbers from
each version of a file to its parents' versions, newest generation first, and finds those with the path log, which skips most manifests. On Django that takes 22 ms
at the median, and git 123. A scoped leaf has a hub do all of it: the alternative is to fetch the tree of every commit that changed the file.

| Diff | Lines of Flask with another commit than git's, of 25,256 |
|---|---|
| Histogram, as merges use | 639 |
| **Myers with the indent heuristic** | 93 |

I first compared with `git blame --histogram`, and took the differences for faults of the walk. git 2.47 accepts that option, and the results follow its default diff
all the same. The rest are [lines that repeat in their file](../bugs/merging/blame-differs-on-repeated-lines.md). On random histories whose versions have only one shortest diff, with merges and renames, no line differs.
