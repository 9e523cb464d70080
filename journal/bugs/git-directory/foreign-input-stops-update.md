# A fetched history or another tool's file stops or slows the update

**Found by** a tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A fetched commit without an email left git unusable | The walk of git's refs parsed identities, and its failure failed the update | It reads only the parents and weir's headers. A failure of that walk, or of pruning, is logged and skipped |
| A file over 1 GiB in `.git` did so from the 15th commit on | Pruning read every unknown file | It reads only git's own directories, and no file over 4 MiB that is neither an index nor a reflog |
| After a fetch of 100,000 commits, each commit took 830 ms instead of 24 | Each update walked every ref to its root | The record keeps the tips that reach none of weir's commits, and walks stop there |
| `git fsck` failed after pruning, with an incremental multi-pack index | Only the file `multi-pack-index` was deleted | `multi-pack-index.d` is deleted too |

Skipping `refs/remotes/` would not have been enough, since a fetch also brings tags.

**Cost.** The first update after a fetch still walks the new commits once, and the background copying of packs walks them all. The record grows by one id for each unrelated ref or reflog entry.

**Tests:** `crates/weir/tests/e2e/git_directory/foreign_files.rs`.
