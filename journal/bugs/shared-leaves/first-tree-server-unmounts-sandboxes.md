# Killing the server of a leaf's first tree replaces its sandboxes' mounts (open)

**Found by** a tester (a model).

**How it shows.** On a leaf from `clone --mount`, that server is killed. A sandbox whose own server is healthy gets a new mount, and its open files give `ENOTCONN`. Its files and commits stay.

**Cause.** The daemon's views of the sandboxes are mounted below the first tree's `.weir`, and are detached with its dead mount. The daemon then stops each server, to mount it again.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| Bind the sandbox's view back onto the daemon's | The server finds its root through a descriptor in the detached mount, and needs that path for invalidations and writebacks. It would need a request that gives it the new one |
| Mount the daemon's views outside the first tree | The leaf has no other directory, and the confinement of a tree's threads assumes one directory for the view and the state |
| Refuse `--token-file` on such a leaf | Leaves that have both would stop working |

**Test.** `a_sandbox_keeps_its_open_files_when_the_server_of_the_leafs_first_tree_is_killed` in `crates/weir/tests/e2e/known_issues/sandboxes.rs` is an expected failure.
