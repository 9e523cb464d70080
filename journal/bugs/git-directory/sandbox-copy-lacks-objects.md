# A copy or a clone of a sandbox's tree lacks objects

**Found by** testers (models).

**How it showed.** `git diff` failed in a `cp -a` of a tree with its own token. A `git clone` of one lost all 400 blobs after three large landings.

**Cause.** Such a `.git` reads the leaf's shared packs through an alternate, since a sandbox could write through a hard link of its own (I15). The alternate was in the unlisted `.weir`.
A local `git clone` keeps an absolute path to each alternate of its source, and weir later deleted those packs.

**Fix.** The alternate is a read-only mount inside `.git`, so a copy has it. A `shallow` file makes `git clone` fetch the objects instead of linking and borrowing them.

That file was empty at first. `git gc` deletes one that names no reachable commit, so a clone before the next weir command borrowed the packs again. It now names an empty commit that is in no history, and that only the reflog of `WEIR_SHALLOW` reaches. That entry has the maximum time, which even `git reflog expire --expire=now` keeps (tried with git 2.39, 2.47 and 2.56).

A replacement ref kept the commit at first (80d535df). A tester (a model) found that `git push --mirror` then failed with `shallow update not allowed`, and that a sandbox from before the upgrade got the commit only with its next weir commit.
The command that writes `shallow` now writes the commit too, as a loose object.

| Option | Why not |
|---|---|
| A private copy of the packs | About 150 MB for each sandbox at 60,000 files, and a copy of each changed file in each checkout |
| Keeping the packs that a clone needs | weir does not learn of the clone, and the tree's removal would break it anyway |
| Symlinks in `objects/pack` | `git clone` refuses them, and a copy's would dangle |
| Links of another owner in `objects/pack` | A container's root can write them |
| An overlay mount on `objects/pack` | git sets a pack's mtime, which copies it up, and changing a lower layer is undefined |
| A directory or a socket named `shallow`, which git cannot open | `git fetch --depth` cannot replace the first, and libgit2 fails on the second |
| Naming the root of the history in `shallow` | Other repositories refuse a push with a shallow commit |
| Keeping the empty commit by a reflog entry with an ordinary time, or by a future mtime | `git reflog expire --expire=now` or `git gc --prune=now` drops it |
| A ref with one level, such as `refs/weir-shallow` | `git push --mirror` succeeds, but a mirror clone is shallow, a fetch of `refs/*` warns, and `git log --all` shows the commit |

**Cost.** One more mount for each sandbox, and four small files that are synced once. `git rev-parse --is-shallow-repository` and libgit2 call it shallow. `git log --reflog` shows the empty commit, and `git fsck` of 2.56 lists it as dangling.

**Open.** A tree that 0.6.0 added keeps its alternate in `.weir`, since its running sandbox might not get a new mount.

**Tests:** `copies_and_clones_of_a_sandboxs_tree_stay_whole_after_its_removal`, `clone_directly_after_git_gc_borrows_no_objects`, `no_ref_of_a_sandbox_reaches_its_shallow_commit`
and `any_command_makes_an_absent_or_empty_shallow_file_outlast_git_gc`, in `crates/weir/tests/e2e/identities/boundary.rs`.
