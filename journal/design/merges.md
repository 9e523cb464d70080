# The merge algorithm

## Problem

One push in five is a merge. With 3,000 agents on one branch, landings overlap, so heads have several merge bases, and those have
several in turn. git's recursive merge builds each virtual base as a whole tree, down to where a base is unique. Here that may be
the start of the history. The result must also be the same on every node, and no change may be dropped silently.

The next two sections describe the first design, which [merge-bases.md](merge-bases.md) replaced.

## Evaluate one path at a time

A node is a real tree or the merge of two nodes, and its base is the node of their merge bases. A path is resolved on demand, and
the base is asked only if the sides disagree. The same structure folds many heads, as a balanced tree: 3,000 heads merge in 0.3 s.
I did not build the eager version.

Renames threatened the laziness. Resolving one added path means listing the deleted ones, and resolving those in the base would
start the same search one level down, forever. So there is a second query, "is this path present", which looks for renames only
after a real deletion.

## Bounding the recursion

Laziness was not enough. With ten concurrent heads the popular files change at every level. `history --file-count 20000 merges
--agent-count 100 --delays 40`, on a busy machine:

| Mean merge, after | 1,000 pushes | 2,500 | 6,000 |
|---|---|---|---|
| Unlimited recursion | 124 ms | 564 ms | stopped |
| With a budget, and diffs of the same two trees shared | 118 ms | 288 ms | 317 ms |

(The mean merge also doubles in size over those runs.) Where the budget ends, I could have taken any one base, as
`git merge -s resolve` does. That can silently undo a revert. Instead the two sides are compared without a base, and each
difference becomes a line that no file has. One level up, both sides usually have the same text there, and it disappears.
Otherwise it is a conflict.

**What failed.** My first version tracked which conflicts came from that line, and merged again with a larger budget, up to an
unlimited one, so that results would be exact. It was slower than no budget: in a storm, the lines in doubt are also the lines in
real conflict, so 193 of 313 evaluations ran all three attempts. Without retries:

| Budget | Nodes a merge | Conflicting paths in 1,000 pushes |
|---|---|---|
| Unlimited | 430, and growing | 1,799 |
| 12 | 382 | 1,795 |
| 8 | 225 | 2,390 |

So 12 costs no conflicts, and I deleted the retries. Two bases cost no budget, since they do not branch: two agents that merge each
other 5,000 times get git's result.

## Speed

Half of the first profile was binary searches. A lookup searched about 25 links, and searched each again for every directory of the
path, since a file `a` hides `a/b`. 3,000 agents, two heads, 6,000 pushes, both versions running side by side:

| Change | Mean | p99 |
|---|---|---|
| First version | 54 ms | 264 ms |
| A Bloom filter on each link, an early end to the longer parent diff, and one repeated diff removed | 26 ms | 118 ms |
| Run again for the next comparison | 28 ms | 141 ms |
| Files merged on up to 8 threads, one evaluation for two heads, and a search that reads only paths | 26 ms | 114 ms |

The filter and the faster search together took the median lookup from 23 to 5 µs. The second step gained little here, on a machine with no idle cores, and
I did not measure its parts separately. What remains is flat: lookups, zstd, hashing. [diverging-agents.md](diverging-agents.md)
has the next steps.

## The line merge

My first choice of library was diffy. Its source has a plain Myers diff with no cost limit, which is quadratic on a rewritten file, and
`git merge` uses the histogram diff. I used imara-diff's histogram and wrote the three-way step, about 40 lines. In the comparison
with git, every merge with one base is clean in both or in neither, and the clean trees are equal.

## What the comparison with git found

docs/reference/merging.md has the final table. Reading the differences found three faults of mine:

- A file that one side replaced by a symlink followed the other side's rename, cleanly.
- A binary conflict in a virtual base hid the base's mode too, which made a false mode conflict.
- A binary conflict kept our mode along with our content, and so dropped the other side's `chmod`. It showed in one merge of 26,526,
  as two clean results that differed, inside a category that I had already counted as explained.

## Merge bases on a scoped leaf

A manifest that is fetched late can have a higher generation than its descendants. So both walks visit a vertex again when its
marks change, and use generations only to stop early, when every head has complete history. An absent vertex that is not known to
precede a base is an error that names it. The model test then found a case that I had argued was harmless: of two bases, one was an
ancestor of the other by way of an absent manifest. That is now an error too.

## Revert

Reverting to "the first parent" would be wrong here, because parents are sorted by id. A landing on two heads of `main` reverts to
the merge of those two heads. A merge within one branch is refused.

## Visiting only their side's paths

The leader needs 2,000 landings a second, and the first merge resolved every path on which the heads differed: 46 to 49 ms for a source that forked
500 landings ago. The three-way merge is now a function of the diff from the base to their side, for leaves and landings alike. Our side's diff is computed only to find
a rename. Medians on 60,000 four-line files, in memory, on an overloaded machine:

| The source | Lag 40 | Lag 500 |
|---|---|---|
| Changes 4 files that the tip did not | 15 µs | 10 µs |
| Changes 20 | 60 µs | 52 µs |
| Changes 20 that the tip changed too, with a `.gitattributes` | 318 µs | 187 µs |
| Adds 20, in 20 directories | 941 µs | 413 µs |
| The same, once "does this directory exist" tries the full manifest's first file before all layers | 207 µs | 137 µs |

I also built `try_merge_paths`, which gave up before it read any content, so that the ordering thread would never wait. The failed first attempts cost the leader more than
they saved, and it was removed.

## Unions

`merge=union` in git puts ours first, which would end deterministic merges, so I sorted the two blocks. One of Flask's 1,734 merges then differed from git. A landing has an order,
so it now puts the tip first, and all agree. A storm of unions duplicated lines in its fifth round: earlier unions had ordered the same lines differently, and two moves of
one line are two insertions. A line that no input repeats is now kept once.

## Submodules

A submodule is in the header of an imported manifest and not in its tree, so a merge did not see it. When both sides changed one,
the merge succeeded, and only a later export warned.

| Option | Result |
|---|---|
| A tree entry for a submodule | Rejected on paper: it changes the format, and the id of every imported commit that has one |
| Search each side's history back to the import, as the export does | Rejected on paper: every landing would read the whole history, even without submodules |
| **Repeat the list in each descendant, and search only if just one side has a list** | Chosen. A commit grows by about 42 bytes and the path for each submodule, and other repositories pay nothing |

My first version read the source's list from the tree that a landing merges. That tree is a synthetic delta on the base, without
the source's header, so every such landing timed out. The end-to-end test found it.
