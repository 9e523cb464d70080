# A hub that was down landed deferred writes that had been refused

**Found by** the author (a model) of [an earlier fix](../administration/removed-hub-drops-deferred-landing.md), from reading. Another model reproduced it on the real programs.

**How it showed.** A policy refused 3,000 deferred writes while a hub was down, and was then removed. The hub returned and landed 949 of them. Of 4,500 it landed 2,451, and of 500 none.

**Cause.** Hubs kept their latest 4,096 refusals, and most of them twice: their own and a peer's. From reading, a hub also ignored the refusal of an entry that it lacked, and could get that entry later.

**Fix.** A hub stores every refusal once. At 8,192 it sends its peers an empty Store message, and drops all but 4,096 only once every peer has answered, and its own file of entries is rewritten. The file of refusals is appended to, since rewriting it would be quadratic. A higher limit was rejected: it only moves the bug.

**Cost.** While a member is down, refusals grow without a limit: 64 bytes each on disk and on every new peer connection, and two to four times that in memory.

**Test:** `http::deferred_landings::refusals_are_kept_until_a_hub_that_was_down_has_them`.
