# An uncommitted landing reopens a landed branch

**Found by** an independent tester (a model), on the real programs. It is a gap in d4f964c6, and no regression.

**How it showed.** After `branch unprotect release`, a commit was pushed to `release` and landed into `main`. A dead leader returned with an uncommitted landing. `release` was then open again, and meant an empty child of its former tip.

**Cause,** by the tester's reading: `replace_proposal` in `weir-landing/src/closing.rs` looks for the tip only in open heads. Heads that were closed as landed must count too.

**Open.** There was no time to attempt a fix or to write an expected failure.
