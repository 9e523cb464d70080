# A token over its quota could not supply a missing parent

**Found by** an independent tester (a model), by reading.

**How it showed.** The refusal said to supply what the deferred manifests lack, but a push of their parent, baseline or chunk list was refused too.

**Cause.** The quota exempted only blobs.

**Fix.** A push is also taken if a deferred artifact watches any of its records.

**Cost.** Such a push may add deferred manifests beyond the quota.

**Test:** `a_token_over_its_quota_supplies_the_parent_that_its_manifests_lack` in weir-sync failed before. The real limit of 4 million is not configurable, and was not reached.
