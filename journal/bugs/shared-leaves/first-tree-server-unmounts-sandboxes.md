# Killing the server of a leaf's first tree replaced its sandboxes' mounts

**Found by** a tester (a model).

**How it showed.** On a leaf from `clone --mount`, that server was killed. A sandbox whose own server was healthy got a new mount, and its open files gave `ENOTCONN`.

**Cause.** The daemon's views of the sandboxes are mounted below the first tree's `.weir`, and are detached with its dead mount. The daemon then stopped each server, to mount it again.

**Fix.** The daemon binds the sandbox's view back onto its own. A new request, `SetRoot`, first gives the server that path, which it needs for invalidations and writebacks. The server then closes its connections, so the daemon opens the tree again in the new mount. A server of 0.6.0 is still replaced.

| Other option | Obstacle |
|---|---|
| Mount the daemon's views outside the first tree | The leaf has no other directory, and the confinement of a tree's threads assumes one directory for the view and the state |
| Refuse `--token-file` on such a leaf | Leaves that have both would stop working |

**Cost.** None without that kill. In one trial a sandbox made 234 commits through four kills, and none failed.

**Test.** `a_sandbox_keeps_its_open_files_when_the_server_of_the_leafs_first_tree_is_killed` in `crates/weir/tests/e2e/identities/isolation.rs`.
