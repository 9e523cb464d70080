# Tags failed during a slow bulk transfer

**Found by** a tester (a model), as a lead. A model reproduced it on five real hubs: while an upload of 8 MB crossed links of 100 kB a second, every tag failed with 503 after 2 s.
With two hubs down, each tag took 2 s.

**Cause.** A tag [may not take the name of an open branch](tag-takes-name-of-branch.md), so the leader first waited until it held every batch of all hubs but one, whatever those contained.

**Fix.** The leader's query names the tags. A hub with no open head in such a branch leaves the bulk lane out of its vector, so the leader waits for bulk data only if a hub has one.
It does not wait again for hubs that an earlier round has waited for, and that it still does not hear. Hubs of 0.6.0 get the old query.

Ignoring the bulk lane was rejected: a branch whose first push is large would then lose its name to a tag. An empty vector was rejected too: a manifest that two hubs store
as deferred can be visible on only one of them, and the leader does not wait for the last hub. That can still happen if a large upload completes it, and the branch then counts as pushed after the tag.

**Cost.** A new message, and one lookup on each hub for each round of tags.

**Left.** The landing that first protects a branch still waits for all bulk data, and fails retryably meanwhile. It must see deferred manifests too, which no index lists by branch.

**Tests.** `a_large_push_in_transit_delays_only_a_tag_with_the_name_of_its_branch` and `only_the_first_tag_waits_for_two_hubs_that_are_down` fail without the fix.
`a_large_upload_in_transit_does_not_fail_the_first_landing_on_a_branch` is expected to fail.
