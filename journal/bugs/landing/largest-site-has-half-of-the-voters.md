# Four hubs in three sites did not outlive the largest site

**Found by** a tester (a model). With `east-1`, `east-2`, `south-1` and `west-1`, landings stopped when `east` died. Without `east-2` they went on.

**Cause.** Up to five hubs always voted. If two of three sites have one hub each, the third then has two of four voters, or three of five. In every other layout of three or more sites, an even spread leaves each site a minority.

**Fix.** That layout has three voters, one in each site. A learner replaces a voter that has exited or timed out, and is promoted first, so the group never has only two. When the site returns, the same steps bring its hub back.
`cluster wait` uses the same count. That of 0.6.0 would wait for five voters without end, so the rule needs finalization at 0.7.0.

**Cost.** Five or more hubs in that layout now survive one sudden failure of a voter, and not two. A restart beside a silent voter [stops landings](restart-beside-dead-voter.md) unless a learner has replaced it, which takes 10 s.

**Tests.** `no_site_keeps_half_of_the_voters_if_two_sites_have_one_hub_each` and `exited_one_of_three_voters_is_replaced_before_its_timeout`, of the planner. The first fails without the limit. The tester's case failed before the change, and passes after it.

**`cluster wait`.** Another tester restarted `west-1`. The command succeeded while `east` still had two of three voters, and losing that site in the next half second stopped landings. It now also waits until the leader has no voter to move or demote.
`voters_are_spread_only_after_the_last_promotion_and_demotion` tests that rule; no test in CI has the timing of the whole case.
