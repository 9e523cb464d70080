# A leader closed the last tip of an unprotected branch

**Found by** an independent tester (a model).

**How it showed.** The branch's name meant a rejected fork. Either `branch unprotect` came within 0.1 s of a fast-forward, or the tip had landed into `main` and the leader changed after `unprotect`.

**Cause.** The closing job asked whether the source's branch was protected when the job ran, and not when the source landed.

**Fix.** The queue decides that when the landing commits. A later leader cannot know, so it leaves the sources of a branch that was ever protected. A landing from such a branch is therefore answered only once its source is closed.

**Cost.** That wait, which was not measured.

**Tests** in weir-landing: `unprotect_directly_after_a_fast_forward_leaves_the_tip_open` and `tip_is_closed_across_an_election_only_if_it_landed_after_its_protection`.

Another tester (a model) found that repeating the tip's landing after `unprotect` closed it too. An `already_landed` answer now leaves a former tip open (`repeated_landing_of_a_former_tip_leaves_it_open`).
So one that first lands after `unprotect` stays open if the leader dies before it has closed it.
