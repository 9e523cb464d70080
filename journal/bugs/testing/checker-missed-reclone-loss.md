# The history checker could not catch a reclone that loses commits

**Found by** an audit (a model) of the tests that had been eased.

**How it showed.** The planted bug `reclone-drops-the-outbox` had been deleted, with the only sandbox whose commits stayed in an outbox.

**Cause.** That sandbox had an issued read-only token. Its text names its access, so the leaf refused the commits themselves.

**Fix.** The sandbox has a created read-only token, which only the hubs refuse, and gets a write token after the load. A second such tree commits and is removed before the load.
The leaf's `push` must name that commit, and `push --token-file` then sends it. Both trees' commits pass through every reclone.

**Test.** The planted bugs `reclone-drops-the-outbox` and `push-ignores-sandboxes` in `testing/weir-sim/planted/system_bugs.toml`.
