# Queries took the answer of an isolated hub, and waited for a paused one

**Found by** a tester (a model), in five forms.

| How it showed | Cause |
|---|---|
| `clone --rev main` checked out an old tip, and `--rev main@passed` a commit whose check had failed | The first final answer of any hub counted |
| Without a daemon, `heads --long` listed a landed task right after `pull` | The same |
| With one site down, such queries always failed | Only the first three hubs of the list were asked |
| One paused hub took the whole `--timeout`, or 5 s | Hubs were asked one after another |
| On a slow link a query outlasted `--timeout` | The remaining time was applied again to each step |

**Fix.** All in `ask_hubs_of`. It dials the leaf's hub first and the others in random order, the next after 350 ms of silence, and doubles that delay each time. It asks only a hub whose `/healthz` succeeds.
If there is none, it takes another's answer and says that this may be outdated. Only hubs that were asked count against the limit of three, and `HubClient` has the command's deadline.

The order was first random for each query, and a tester found that `log --cursor` then went to another hub than its first page. It is now fixed for each leaf (`leaf_without_a_preferred_hub_asks_the_same_one_each_time`).

A header in each answer would save the round trip, but hubs of 0.6.0 would not send it, and an unhealthy hub would compute an answer that is dropped.

**Cost.** One more round trip on the connection for each such query. A checkout by id, which is the handoff, makes none.

**Still slower than `--timeout`:** the administrator's probes of paused hubs, and any command beside a paused daemon, which is given 4 s.

**Tests:** `unhealthy_hubs::queries_pass_over_an_isolated_hub_and_say_so_if_no_other_answers` and `query_without_a_daemon_passes_over_three_dead_hubs_and_a_paused_one`.
