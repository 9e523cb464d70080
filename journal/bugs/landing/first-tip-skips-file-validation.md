# A branch's first landing could have an invalid symlink

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A root commit arrived before its symlink's target, of 5,000 bytes. It became the tip of `main`, and `weir clone` failed.

**Cause.** Only merges and fast-forwards validated their files.

**Fix.** A landing into a protected branch without a tip validates its source's whole tree, and passes over another head that fails.

**Cost.** One pass over that tree, once for each branch.

**Second fix.** `branch protect` and a landing into an unprotected branch still made the newest head the tip unchecked. A refusal would also refuse the landing that deletes the file, so the
head's nearest valid ancestor on the branch becomes the tip, or the next head, or none. The name of a protected branch without a tip passes over invalid heads too, which costs a pass over the tree each time that it is resolved.

**Tests** in `http::invalid_files`: `no_landing_makes_an_invalid_symlink_the_first_tip`, `no_protection_makes_an_invalid_symlink_the_first_tip` and `a_branch_without_a_tip_is_cloned_beside_a_head_with_an_invalid_symlink`.

Another tester (a model) found that a landing did not go on to the next head (`a_first_landing_starts_at_the_next_head_if_the_newest_is_invalid`).
