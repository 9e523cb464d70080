# Three more ways in which `git clean -ffdx` lost or stranded a commit

**Found by** a tester (a model). 0.6.0 has all three.

| How it showed | Cause | Fix |
|---|---|---|
| `commit --push` was killed while it waited for unreachable hubs, and a clean deleted the commit | Only a command's end made the links | A push makes them once it has waited for 0.5 s. Linking at once would add fsyncs to every handoff |
| `git init` in a leaf that had a sandbox already, and the sandbox's commits were deleted | A sandbox's command linked only new segments, into an existing location | One that leaves an unacknowledged write checks the location, and fills it if it has no configuration |
| After `worktree remove` and a clean, `.weir` "has no config.toml", though the links had the commits | git left a directory that the daemon was deleting too. A remnant was accepted only beside `sandboxes` | Any `.weir` without a configuration and a log is a remnant, unless it is a linked tree's or is being created |

**Left.** A command that is killed in the first 0.5 s of its push has confirmed nothing, and makes no links until the next command.

**Cost.** A push of over 0.5 s makes and later deletes the links. A sandbox's unpushed commit starts a thread and lists two directories. Not timed.

**Tests.** `commit_whose_push_is_killed_survives_a_clean_that_leaves_a_remnant` in `crates/weir/tests/e2e/git_directory/deletion.rs`, and `a_clean_keeps_the_commits_of_a_sandbox_that_is_older_than_the_leafs_git_repository` in `identities/accounting.rs`.
