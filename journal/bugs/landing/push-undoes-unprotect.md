# A push protected a branch again

**Found by** an independent tester (a model).

**How it showed.** After `branch unprotect`, an agent's `weir push` protected the branch again without its policy, and forks whose checks had failed landed.

**Cause.** The leader took every request for a first landing.

**Fix.** It refuses a landing that a push, an HTTP write or a git push implies if the branch is unprotected at that point of its queue. The leaf and the HTTP
API then report no landing. The first version missed the `commit --push` that resolves a conflicted `land`. Confirming the tips first was rejected, since the protection can end between the two requests.

**Cost.** The wire protocol changed.

**Tests:** `unintended_landings::implied::push_does_not_protect_a_branch_again` and
`resolution_of_a_conflicted_land_does_not_protect_its_branch_again`, and `only_an_explicit_landing_protects_its_branch` in weir-sync.
