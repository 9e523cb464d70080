# An uncommitted landing reopens a landed branch

**Found by** an independent tester (a model), on the real programs. It is a gap in d4f964c6, and no regression.

**How it showed.** After `branch unprotect release`, a commit was pushed to `release` and landed into `main`. A dead leader returned with an uncommitted landing. `release` was then open again, and meant an empty child of its former tip.

**Cause.** `replace_proposal` looked for the tip only in open heads.

**Fix.** The landed sources among the branch's newest closed heads count as heads there.

**Cost.** One more listing of heads for each such landing. It was not measured.

**Test:** `uncommitted_landing_does_not_reopen_an_unprotected_branch_that_has_landed` in weir-landing.
