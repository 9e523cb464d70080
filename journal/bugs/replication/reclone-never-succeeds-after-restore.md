# After a restore, `reclone` of a full leaf always asked for a retry

**Found by** an independent tester (a model). It exited 4 with "the hub is behind this leaf", although the leaf and all hubs had the same digest.

**Cause.** The new store had to reach the old one's version vector. Restored hubs get the lost manifests back in new batches, and never the old batches.

**Fix.** If the vector is not reached, it is enough that the new store shows every manifest that the old one did. Equal digests would not do, since
the hubs move on.

**Cost.** In that case, one index lookup for each manifest (not measured). A leaf that has the only copy of a manifest is still not recloned.

**Test.** `reclone::restored_hubs::full_leaf_is_recloned_once_the_hubs_have_its_manifests_again`.
