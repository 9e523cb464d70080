# A stalled input, or a frozen agent, blocked every reclone

**Found by** a tester (a model).

**How it showed.** While `weir blob put -` in a sandbox waited for input, each `weir reclone` paused all trees for 10 s and exited with 4, also after the tree's removal. In a tree without a token, a stalled output did the same.
With agents frozen at random moments, the second reclone failed in 5 of 44 rounds.

**Cause.** A command holds the store while it waits for its client. [The earlier fix](stalled-reader-blocked-reclone.md) saw only a blocked write, and only in a sandbox.

**Fix.** Each connection times every wait for its client: a write, and the answer to any callback. Once a running command has made a reclone fail, the daemon ends the stalled ones, and logs their process ids.

| Command | Is ended if it is waiting, and |
|---|---|
| Of a removed tree | At once |
| Of a sandbox | Its waits sum to 1 s, so that a trickle does not hide it |
| Of any other tree | That one wait has lasted 5 s. A long import that keeps reading is left to finish |

A reclone that times out for its hub now ends no command.

**Cost.** A pager in a tree without a token can now lose the rest of its output, with exit status 4. The first reclone still fails.

**Tests** in `crates/weir/tests/e2e/reclone/stalled_clients.rs`.
