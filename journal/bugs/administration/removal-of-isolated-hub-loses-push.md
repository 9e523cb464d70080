# Two plain removals lost an acknowledged push

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Two of five hubs were cut off, and acknowledged a push. One died, and `remove-hub` was run for it. `remove-hub` of the other then succeeded, and no hub had the push.

**Cause.** A live hub that reaches no peer cannot drain. Its removal assumed that each push that it confirmed is on a member too, which is false once the other holder has been removed.

**Fix.** A hub's status counts the batches that may have been acknowledged and that no member has ever reported. It leaves out those that a member wrote, and its own that no peer reported. A cut-off hub is removed only if that count is 0 and it has no peer but members. A dead hub is not removed while another is cut off from the rest. `--force` lifts both. The existing count of sole copies was rejected: on a cut-off hub it counts every batch, so none could be removed.

**Cost.** Those removals wait for the network or need `--force`. So can that of a hub that restarted while cut off, or that has a draining peer, although it holds nothing unique.

The second holder could also die after the first removal, which is [fixed too](removal-leaves-one-copy.md).

**Tests** in `former_members`: `isolated_hub_with_the_last_copy_of_a_push_is_not_removed` and `dead_hub_is_not_removed_while_another_is_cut_off`.
