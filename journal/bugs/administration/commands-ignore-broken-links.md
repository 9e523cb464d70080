# The operator's commands took a hub that answers them for one that works

**Found by** a tester (a model), who ran the commands during partitions.

| How it showed | Fix | Test, in `unhealthy_hubs::` |
|---|---|---|
| With a remaining hub cut off or on a hung disk, an unforced `remove-hub` drained a healthy one, and no push was acknowledged | It needs two remaining hubs that hear each other and are not stalled | `wait_and_removal_name_a_broken_link_on_which_the_other_hubs_would_depend` |
| With one link of three hubs broken, `cluster wait` succeeded, and stopping the third hub stopped pushes | Without any one hub, two hubs and a majority of the voters must be linked | The same |
| `replace-hub --force` of a hub that only the administrator reached never ended, since the replacement waited for that hub | Beside a serving hub, an isolated one is removed first, as a dead one is. The first attempt still waited for the replacement in the drain, which only the tester's script showed | `forced_replacement_does_not_wait_for_a_hub_that_only_the_administrator_reaches` |
| `cluster status` said that there was no leader when only the administrator did not reach it. `branch pause` then kept asking an isolated hub | It names the hub that the voters follow, in `unreachable_leader`. Requests prefer a hub that has a leader | `status_names_a_leader_that_only_the_administrator_does_not_reach` |

**Cause.** The commands read each hub's state, and discarded what it says of its peers.

Requiring every link in `cluster wait` was rejected: one broken link among twelve hubs would block every rolling restart. `leader` still needs the leader's own report, because for a moment the voters also follow one that has died.

**Cost.** None: the statuses had the links. A partition of under 2 s is not seen.
