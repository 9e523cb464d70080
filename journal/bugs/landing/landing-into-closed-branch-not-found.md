# A landing into a branch with only closed heads said that it does not exist

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `checkout release` succeeded on a closed branch, and `land --into release` of a fix failed with `not_found`.

**Cause.** The leader took an unprotected branch without a candidate for its first tip for one without a commit.

**Fix.** It lands as it does after `branch protect`: the first tip's only parent is the source. Making the closed head the tip was rejected, since that lands abandoned work which the source may not contain.

**Cost.** Such a landing protects the branch, as any first landing does.

**Test:** `first_tip::a_branch_whose_heads_are_closed_is_not_reported_as_unknown` in weir-landing.
