# The reclone of a damaged leaf did not report a removed sandbox's destroyed commits

**Found by** a tester (a model). 0.6.0 has it.

**How it showed.** Restored hubs lacked a removed sandbox's two commits, and the leaf had lost the first one's frames. `lost_commits` was empty. For a present sandbox, `tree` was the daemon's view, and not the sandbox's directory.

**Cause.** The second commit is not visible without its parent, and the reclone examined only the invisible commits of the leaf's own token.

**Fix.** It examines those of the sandboxes too, and names a sandbox by its directory.

**Cost.** A damaged leaf asks its hubs about each invisible commit of a sandbox. Not timed.

**Test.** `reclone_reports_the_destroyed_commits_of_sandboxes` in `crates/weir/tests/e2e/reclone/lost_frames.rs`.
