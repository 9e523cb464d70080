# A restart of a draining hub lost an acknowledged push

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A large push was on two hubs, behind a slow link. One died and was removed. The other restarted during its own `remove-hub`, which then succeeded, and no hub had the push.

**Cause.** As [for a hub that is cut off](../administration/removal-of-isolated-hub-loses-push.md): once the hub did not answer, the command assumed that a member had each of its pushes. The first version of that fix remembered a last copy only of a hub without peers.

**Fix.** The command goes on without the hub only if its last answer showed no last copy. A repeated command refuses a hub that stopped while it drained, which it knows by its entry in `admin.toml`.

**Cost.** Such a hub must be started, or removed with `--force`, even if it had finished draining.

**Test:** `former_members::hub_that_stops_while_it_drains_the_last_copy_of_a_push_is_not_removed`.
