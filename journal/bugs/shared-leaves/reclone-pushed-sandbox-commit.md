# A full leaf's reclone pushed a sandbox's commit under the leaf's token

**Found by** a tester (a model).

**How it showed.** Restored hubs lacked a commit of a removed `--path docs` sandbox that changed another path. `weir reclone` pushed it with the leaf's unconfined token as its pusher, and `branch protect` made it the first tip. `--discard-removed` published it too.

**Cause.** A full leaf pushed every lost manifest that was in no other outbox. Only a scoped leaf set its sandboxes' lost commits aside.

**Fix.** A full leaf also copies them to the new store, outside any outbox. It copies their lost ancestors, since an earlier reclone records only a sandbox's latest commits, and their descendants, which the new store cannot push without them. The code that pushes the remaining lost manifests refuses a sandbox's commit.

**Cost.** Not timed. The reclone of a full leaf asks its hub about the sandboxes' commits. If one is absent, it reads the manifests that became visible after it.

**Test.** `the_reclone_of_a_full_leaf_keeps_lost_sandbox_commits_and_does_not_push_them` in `crates/weir/tests/e2e/identities/accounting.rs`.
