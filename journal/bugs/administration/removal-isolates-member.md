# `remove-hub` removed a member's only peer

**Found by** a tester (a model), once. A model reproduced it.

**How it showed.** Of four hubs, hub-4 reached only hub-1, and served. An unforced `remove-hub hub-1` succeeded, and hub-4 became `isolated`. Nothing was lost, and the other two went on.

**Cause.** The check asked only for one pair of remaining hubs that hear each other.

**Fix.** It also refuses, retryably, while a remaining hub has a link to the removed one and to no other. A hub that is isolated already is no reason to refuse.

**Left.** A link counts as broken after 2 s of silence, since a busy hub misses shorter timeouts. With three hubs and a cut 1 s before the command, the removal started, and both others were isolated until the repair.
A cut just after the check has the same result, so no check can exclude it. The command then exits with 4.

**Test.** `only_peer_of_a_member_is_not_removed`.
