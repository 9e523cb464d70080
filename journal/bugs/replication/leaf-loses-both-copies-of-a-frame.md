# P3 on a leaf that loses both copies of a frame

**Found by** a review (a model) of docs/reference/promises.md, which had gained an exception for this case. The exception is removed.

`log-end` tells a leaf of the loss, also of its last frame. It then answers no query until a pull has finished. We tried 12 commands on such a leaf without hubs, on the real programs:
11 failed and named the damage.

**Fixed.** `status`, which must work then, printed the lower count without a word on the damage if no daemon ran. It now says that its counts are incomplete.
The test is `stores::leaf_whose_last_frames_are_destroyed_in_both_files_notices_the_loss`.

**Open.**

| The frame had | Why it does not come back | Expected failure |
|---|---|---|
| An unpushed commit | No other copy exists. A third one on the same disk moves the limit to three faults | `stores::unpushed_commit_is_listed_after_the_loss_of_its_frame` |
| A manifest that a scoped leaf fetched by id, or that its hub lacks | The frame was the only record of the id. The leaf's files are the same whichever manifest that was, so it could only fetch everything from every hub, which ends its scope and needs all hubs, or never answer again | `stores::scoped_leaf_lists_a_handoff_after_the_loss_of_its_frame` |

`stores::full_leaf_lists_a_handoff_after_the_loss_of_its_frame` is the control.
