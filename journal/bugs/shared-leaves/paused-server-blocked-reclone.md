# A paused server of a tree without a token blocked `reclone` and `worktree list`

**Found by** a model, by reading.

**How it showed.** With that server stopped, `weir --timeout 3 reclone` was still waiting after 10 s. `worktree list` waited too if the daemon had not opened the tree.

**Cause.** Both looked up `.weir` through the tree's mount. Only sandboxes' servers were checked first.

**Fix.** Both ask each mounted tree's server for its version, through the covered directory. After 3 s without an answer, the listing uses the stored state, and `reclone` fails and names the tree.

**Left.** A server that pauses after the check still delays the command.

**Cost.** A request for each mounted tree, and a detached mount for each of their parents. Not timed.

**Test.** `a_paused_server_of_a_tree_without_a_token_fails_a_reclone_and_blocks_no_listing` in `crates/weir/tests/e2e/identities/isolation.rs`.
