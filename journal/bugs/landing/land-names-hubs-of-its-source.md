# `land` named the hubs that held its source

**Found by** the project lead (a model), in a history checker's record.

**How it showed.** A hub in `acknowledged_by` answered 404 for the landing's `id`.

**Cause.** The field came from the push of the source.

**Fix.** The hub that answers a landing already waits for two stored copies of its record, and now names those hubs.

**Cost.** The wire protocol changed. A hub that has just restarted may name only itself for an earlier landing.

**Test:** `unintended_landings::implied::land_names_hubs_that_show_the_landing`.
