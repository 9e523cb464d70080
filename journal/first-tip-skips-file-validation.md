# A branch's first landing could have an invalid symlink

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A root commit arrived before its symlink's target, of 5,000 bytes. It became the tip of `main`, and `weir clone` failed.

**Cause.** Only merges and fast-forwards validated their files.

**Fix.** A landing into a protected branch without a tip validates its source's whole tree, and passes over another head that fails.

**Cost.** One pass over that tree, once for each branch.

**Open.** Until a valid commit lands, the branch's name means the refused head, so a clone still fails. Every node resolves a name from its index, without reading content, and no change to that was tried. Protecting a branch still makes its newest head the tip unchecked: a refusal would also refuse the landing that deletes the file.

**Tests** in `http::invalid_files`: `no_landing_makes_an_invalid_symlink_the_first_tip`, and the expected failure `a_branch_without_a_tip_is_cloned_beside_a_head_with_an_invalid_symlink`.
