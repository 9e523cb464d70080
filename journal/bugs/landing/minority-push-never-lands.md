# A commit that only a minority had acknowledged did not land

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Two of five hubs were cut off from the others, and a leaf reached all five. It preferred one of the two, which acknowledged its push. `land` then used its whole timeout, and without a daemon so did
every repeat. `pull` without a daemon never confirmed the tips.

**Cause.** The leaf moved to the majority and repeated only the request. It audits its acknowledged writes on a new hub only when a push waits. And a new process starts at its preferred hub, which rejected
`ConfirmTips` before the leaf had moved; that request is not retried.

**Fix.** An unanswered landing, tag or check result makes the audit due too, which pushes what the new hub lacks. Requests [wait for the move](../replication/leaf-without-daemon-reads-stalled-hub.md).

**Rejected, by reasoning.** Passing over a lagging hub at the start: a leaf in the minority's site would then wait for silent hubs before each push, which needs no majority.

**Cost.** After a restore from a backup, a landing, tag or check result sends the leaf's lost writes again, as a push does.

**Tests.** Both in crates/weir-sync/tests/protocol/landing/minority.rs failed before.
