# A bad sector in a small file kept a hub from starting

**Found by** an independent tester (a model), on the real programs. With `EIO` on reads of the tip log, `deferred-landings` or the position file, the hub exited at every start.

**Cause.** The start took only wrong bytes for damage, and returned a read's error.

**Fix.** Three media errors in a row count as damage. The hub then joins under a new Raft id, gets the deferred landings and their refusals from its peers, or catches up with every peer as after a rollback.
Any other error still ends the start.

**Safety.** Each is the path that wrong bytes or a lost disk already take. The store is opened before the tip log, so a device that fails every read ends the start before a log is given up.
If the old log becomes readable again before it is replaced, the next start is one with an old disk, which needs a lower bound like any other.

**Cost.** A fault that would have passed makes the hub rejoin, or wait for every peer.

**Tests.** `test_hub_with_an_unreadable_log_joins_under_a_new_id` in weir-consensus, and `a_hub_starts_although_a_small_file_is_unreadable` in the e2e tests.
