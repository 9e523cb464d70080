# While a hub shed load, a leaf with a backlog pushed two writes every 5 s

**Found by** a tester (a model), on the real programs. It was a regression of [load shedding](../../design/push-admission.md), and was never released.

**How it showed.** One follower of three hubs was short of CPU under 2,000 pushes a second. A leaf's 100 small commits were not acknowledged after 70 s. Without shedding they took 12 to 14 s.

**Causes.**

1. The hub admits two pushes of a connection, and the leaf gave each refused write its own backoff of up to 5 s. So all were sent again together, two got in, and the connection was then idle.
2. A push that waited only for the rate limit of one slow follower made the hub shed load, although the majority kept up.

**Fix.** Each acknowledgement ends the backoff of the lane's two oldest refused writes. A hub starts to shed only while the voters' window is full. Clients of 0.6.0, whose leaves keep that backoff, are not limited.
The tester's case now takes 12 s, in one run of a test build. One such run of five hubs on one core landed 23, 25 and 25 tasks a second at one, two and four times their capacity, with no change of the leader.

Not reading a connection at its limit was rejected: the answers to the hub's fetches, and the pings, are behind its pushes.

**Cost.** While the hub sheds, such a leaf sends about one refused push for each accepted one, beside the timed attempts. Clients of 0.6.0 queue as they did in 0.6.0.

**Tests.** `a_leaf_pushes_its_backlog_without_idle_time_while_the_hub_sheds_load`, `the_rate_limit_for_one_busy_follower_does_not_make_a_hub_shed_load` and `a_client_of_the_previous_release_is_not_limited_to_two_pushes`.
