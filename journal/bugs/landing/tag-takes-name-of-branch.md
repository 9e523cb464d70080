# A tag took the name of a branch

**Found by** an independent tester (a model).

**How it showed.** A leaf that had not pulled tagged over another agent's open branch, for good. And of a concurrent `tag X` and `branch protect X`, both succeeded in 37 of 60 races.

**Cause.** Only the asking node compared the name with open heads. The leader's queues for tags and for the branch each checked the other's committed state, and ran independently.

**Fix.** The leader catches up with the other hubs and checks the heads itself. A page of tags and the first protection of a branch of one of its names now exclude each other until either has committed.

If two or more hubs are unreachable, the first tag is created after 2 s, once the leader has all that the others hold. Refusing would stop tags while a majority is up, and a branch
that only those hubs hold is in the state of one pushed after the tag. Imports and git pushes may still keep a tag and a branch of one name, as git does.

**Cost.** One round trip among the hubs for `weir tag` and `POST /v1/tags`, and a new wire message. Not measured.

**Tests:** `policy::tag_is_refused_the_name_of_a_branch_that_the_leaf_has_not_pulled`, and `one_of_a_concurrent_tag_and_protection_of_one_name_succeeds` in `crates/weir-landing/tests/landing/ledgers.rs`.
