# git's index is spliced, and every command updates `.git`

## The problem

Once git had run in a tree of 60,000 files, a checkout of 10 files took 500 ms instead of 11. In one profile of 0.5.0, 160 ms went to reading the index after git had rewritten it,
120 to rebuilding the blob map and every tree, 130 to one `lstat` for each file, and 60 to encoding and freeing. That cost was the only reason for [the leases](git-directory.md), which made `tar` fail.

## The design

Nothing is cached between commands. The previous index file and the previous commit's tree objects are the cache.
