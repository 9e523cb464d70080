# A landed branch meant its earlier, empty landing

**Found by** an independent tester (a model).

**How it showed.** git pushed `task` at a commit of `main`, and it landed. A child of that commit with an earlier date was then pushed to `task`, and landed. The name meant the first commit.

**Cause.** The first landing's source was the empty manifest that points at the commit. The child descends from the commit, and not from that manifest, so the times decided.

**Fix.** A landed descendant of the commit counts as later than the landed pointer.

**Rejected.** Comparing every closed head with the pointer's commit: a deleted descendant would then outrank a branch that was rewound and then landed, and a landed one a later deletion.
For the same reason the times still decide on a branch that git has deleted, since a push after a deletion gets a later time.

**Cost.** A name with several closed heads reads the manifest of one more commit.

**Test.** `landed_branch_does_not_mean_its_earlier_empty_manifest`, which was an expected failure.
