# Plain `remove-hub` turned one dead hub into an outage of pushes

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Of three hubs, one was down. `remove-hub` of a live one ended with exit status 4, but left it draining, which cannot be undone. No push was acknowledged.

**Cause.** The check that two hubs remain counted the dead one.

**Fix.** Without `--force`, a live hub is removed only if two of the others answer. The error names those to start or replace.

**Cost.** That removal now needs `--force`. A hub that answers the command but reaches no peer still counts, and so does one that dies during the drain.

**Test:** `administration::one_of_two_running_hubs_is_not_removed_without_force`.
