# A test read `main` between two deferred landings

**Found by** a developer (a model). `a_deferred_chain_lists_what_it_lacks_and_hides_its_files_until_that_arrives` failed in 3 of 60 runs, and in 10 of 60 with a build from before deferred landings were replicated.

**Cause.** Its two writes land separately, after they become visible. The test resolved `main` as soon as they were visible, and could get the first one.

**Fix.** It waits until the second is the committed tip, which it did not check before. The product is unchanged.
