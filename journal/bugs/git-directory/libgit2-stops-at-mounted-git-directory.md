# libgit2 finds no repository from a subdirectory of a mounted tree

**Found by** a tester (a model).

**How it showed.** `pygit2.Repository("tree/src")` fails, in both kinds of mounted tree. The root works.

**Cause.** Its search stops at the first path on another device, and `.git` is on the disk while the files are on FUSE.

**Fix.** **Open.** Replacing the symlink by a bind mount did not help, since the device stays.

| Option | Why not |
|---|---|
| A `gitdir:` file | [Tried before](../../design/git-directory.md): Go left out its stamp, and `cargo fix` found no repository. Relative hook links would break again |
| Serve `.git` through FUSE, on paper | The only complete fix. Each git command would make hundreds of requests, each tree would cache the shared packs, and the daemon's own writes would need invalidations |

**Test.** `git_directory_of_a_mounted_tree_is_on_the_device_of_its_files` in `crates/weir/tests/e2e/known_issues/mounts.rs`, which is expected to fail.
