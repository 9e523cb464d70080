# Tools took a mounted tree's `.git` for what its symlink led to

**Found by** a tester (a model).

**How it showed.** `git commit` skipped a hook behind a relative link. `git worktree list` named `.weir/git` as the main worktree. Codex's sandbox started no command, since it cannot protect a symlink.

**Cause.** `.git` was a symlink to `.weir/git`.

**Fix.** It is a bind mount of that directory, as in a sandbox's tree. The next mount converts a symlink of 0.6.0.

**Cost.** One more mount for each tree. `rm -rf .git` empties it and exits 1, and `weir git init` takes an empty one for absent.

**Test.** `git_finds_its_hooks_and_its_root_in_each_mount_and_after_a_new_git_directory` in `crates/weir/tests/e2e/working_tree/mount_points.rs`, and `an_older_mount_server_keeps_open_files_and_edits_and_the_next_mount_replaces_it`.
