# A refused landing protected its branch at an unrelated head

**Found by** an independent tester (a model), on the real programs.

**How it showed.** The branch's newest head was invalid, and the next one unrelated to the source. The landing was refused, and the branch was protected.

**Cause.** The check for a common ancestor used the newest head, and [the first tip](first-tip-skips-file-validation.md) was chosen afterwards.

**Fix.** The check uses the chosen head.

**Cost.** None.

**Test:** `http::invalid_files::a_landing_that_is_unrelated_to_the_next_valid_head_protects_nothing`.
