# Two full hubs made a new token's refusal final

**Found by** an independent tester (a model).

**How it showed.** With full disks on two of five hubs, some clones with a new token ended with `unauthenticated`, although three hubs accepted it.

**Cause.** A leaf takes two refusals as final, and a hub that could not store the token's record called it unknown to the cluster.

**Fix.** A hub that is full or isolated refuses an unknown token retryably, on both protocols. A revoked or expired one is still final.

**Cost.** Such a hub answers a mistyped token with 503.

**Test:** `a_hub_that_misses_a_new_token_refuses_it_retryably` in weir-sync.

Another tester (a model) found the same on a hub whose flush hangs, which now counts after 5 s (`a_hub_whose_flush_hangs_refuses_a_new_token_retryably`).

A third (a model) got the final refusal within those 5 s, since `token create` waits only 2 s for a hub. A flush now counts after 1 s, on both protocols, and that test also connects after 2 s.
