# A hub that had been down landed a deferred write on a new branch of its name

**Found by** the authors (models), from reading. A test then showed it on the real programs.

**How it showed.** A deferred write landed while one hub was down. `main` was then unprotected, closed and started anew. The hub returned, and landed the write on the new `main`.

**Cause.** Each hub [marked a landing](../administration/removed-hub-drops-deferred-landing.md) only in its own file.

**Fix.** It also announces the mark with its refusals, which peers keep until every member has them.

**Cost.** One more append and fsync on each hub for each deferred write that lands.

**Test:** `a_hub_that_was_down_does_not_land_a_deferred_write_again_on_a_new_branch_of_its_name`. Its first version passed without the fix: the write was a fast-forward, so closing the tip closed it.
