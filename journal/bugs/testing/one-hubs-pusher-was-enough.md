# The history checker accepted hubs that named no pusher

**Found by** an audit of the tests (a model).

**How it showed.** The check of I16 had been eased to "some hub names the token", which hid a fault that was later fixed. It would still have missed a replica that never gets the name.

**Cause.** An observer recorded `pushed_by` only when it first saw a commit, and a hub may then have fetched the commit ahead of its name.

**Fix.** Observers record each change of the name, in every listing. The last one of every hub that takes a final snapshot must be the tree's token.

**Test.** `i16_requires_the_token_of_the_commits_own_tree`.
