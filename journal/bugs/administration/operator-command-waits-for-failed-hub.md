# `backup create` and `branch protect` waited for one failed hub

**Found by** an independent tester (a model).

**How it showed.** Under a fault load they used their whole timeout, while a backup that started later succeeded. A backup also failed at once if one hub was down and another was silent for 0.5 s.

**Cause.** Each chose its hubs once, from their statuses at the start.

**Fix.** While such a request waits, the command connects to that hub once a second. After two failures in a row, a backup counts the hub as absent, and `protect` and `unprotect` choose again. Their fence keeps the abandoned copy from undoing a later command. A backup that ends as `unavailable` makes up to three attempts, a second apart.

**Cost.** A backup that must fail does so after three attempts.

**Tests:** `backup_omits_one_hub_that_fails_after_it_has_reported_its_status`, `backup_is_retried_if_a_second_hub_is_briefly_unreachable` and `protect_uses_another_hub_if_the_leader_becomes_unreachable`.
