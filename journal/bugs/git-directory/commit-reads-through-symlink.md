# A commit read files outside the tree through a symlink

**Found by** a tester (a model). No release had it.

**How it showed.** After a tracked directory had been replaced with a symlink, `weir commit` opened and hashed the files of the old names at its target. The final index was right.

**Cause.** The [draft of git's index](../../design/git-index.md#a-draft-of-a-commits-index) examined every changed path by its full name, also the deleted ones.

**Fix.** The draft was removed, since it also gained almost nothing.

**Cost.** Under 1 ms in a commit.

**Test.** None was added, since the code is gone. The tester's script passes.
