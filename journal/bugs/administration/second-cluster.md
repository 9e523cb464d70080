# Emptied first hubs formed a second cluster

**Found by** an independent tester (a model).

## How it showed

A cluster of three grew to five. The first three hubs lost their disks and started with the configuration on their machines, which named only those three. They served
as a new, empty cluster and accepted a revoked token. When they later met the added hubs, their `main` replaced the real one, because their epoch was later.

## Cause

- A hub with an empty disk knew only its configured peers, and listened to an unknown hub only while it reached none of them.
- A later epoch always won, although only a rebuild or a restore is meant to start one.

## Fix

| The emptied hubs | Now |
|---|---|
| Kept their position files | The file lists the signed changes of hubs, so they wait for the added hubs, also while those are down |
| Lost them too, and an added hub is up | They wait 5 s before they first serve. An added hub connects within a second, and its records are read once every known member is connected |
| Lost them too, and no added hub connects | They form a second cluster. At the first contact the lineages differ: the two sides refuse each other, the later one stops serving, and `cluster rebuild` refuses to choose |

In the last case the hubs have exactly the files and messages of a cluster's first start, so no rule can hold them back and still let a new cluster start by itself.

| Rejected | Why |
|---|---|
| An explicit command to start a new cluster | It closes the last case, and breaks every documented deployment |
| A configuration may start a new cluster only for some days after `cluster init` | A first start after that is as legitimate, and would wait for ever |
| A leaf that knows an earlier epoch stops the hubs | Any token could then stop a cluster, and a new clone knows no epoch |
| The hub rewrites its own configuration | That file may be read-only. The position file is beside it, and is already rewritten |
| The earlier group wins by itself | It drops the landings that the second cluster acknowledged, and is wrong for an old disk that returns after a restore |
| An id of the first group in the tip log | It misses first hubs that were restored from a backup older than the growth |

A second tester (a model) then broke the first version twice. A restore forgets the groups before its backup's, so an older backup of the same history counted as a second one, and
stopped every hub. For a group that the later hub does not know, the version vectors now decide. And a new cluster took the last commit from an old cluster's position files, which now name their repository.
The tests are `backup_from_before_two_restores_seeds_a_hub_and_is_updated` and `new_cluster_ignores_the_position_files_of_another`.

## A configuration forms a cluster only on its first day

The last case now needs a cluster that is under a day old. `cluster init` writes `creation_time`, and after that day hubs that all lack commits and position files wait for an
added hub, a restore or `cluster rebuild`. That command refuses while any hub of `admin.toml` does not answer. This joins the first two rejected rules: an ordinary first start
needs no command, and a late one is told which to run. The configurations of added hubs and of earlier releases have no such key, and never form a cluster.

The first day stays open. Closing it takes a command at every first start, which the deployment guide promises not to need.

The tests are `first_hubs_with_old_configurations_form_no_second_cluster` and `rebuild_starts_a_new_cluster_from_old_configurations`.

## Cost

- A cluster from `cluster init`, or one that is restored without position files, first serves 5 s later. `cluster up` writes empty position files, and does not wait.
- A hub that starts with a disk or a backup which has landings that a restore dropped stops the restored hubs, until it is emptied or removed.
- The wire protocol has a new message, the position file a new part, and the store a new metadata key. Speed was not measured.

## Tests

In `crates/weir/tests/e2e/former_members.rs`, one for each row: `emptied_first_hubs_wait_for_the_added_hubs_in_their_position_files`,
`first_hubs_on_new_machines_learn_of_the_added_hubs_before_they_serve` and `second_cluster_stops_serving_when_it_meets_the_first_and_replaces_no_tip`.

`first_hubs_on_new_machines_wait_for_an_added_hub_that_is_down`, in `crates/weir-sync/tests/protocol/known_issues.rs`, is expected to fail.
