# A new leader recovered the wrong commits

**Found by** an independent tester (a model), who cut off leaders that had uncommitted landings.

| How it showed | Cause | Fix | Test in `crates/weir-landing/tests/landing/closing.rs` |
|---|---|---|---|
| An acknowledged commit was in neither `main` nor any list | An uncommitted merge on an uncommitted fast-forward retired it as its first parent, and only second parents were recovered | Both parents are | `fork_that_a_deposed_proposal_retired_as_its_first_parent_is_landed` |
| A fork landed after its `close --push` | The recovery looked for no closing manifest | It skips a closed commit | `closed_fork_that_a_deposed_proposal_retired_stays_abandoned` |
| A commit landed in the name of a revoked token | The recovery took the pusher's name unchecked | Such a commit is listed as a fork again | `retired_fork_of_a_revoked_token_is_listed_again_and_not_landed` |
| After `cluster rebuild`, the last landed sources stayed open | Only landings of the leader's own epoch were searched | Those of earlier epochs are too | `source_that_landed_in_an_earlier_epoch_is_closed` |

**Cost.** A commit records only its token's name, so a new token that reuses a revoked one's name must land such a fork again itself.
