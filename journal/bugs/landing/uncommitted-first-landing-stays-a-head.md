# A first landing that never committed stayed a head of its branch

**Found by** the simulator: seed 910026327 of `landing` at 9c08bb9c. A leader was cut off while it landed a task on an unprotected branch, and the next one refused the repeated request.
The branch was never protected, and its head was the first leader's merge, which no client had been told of.

**Cause.** The leader wrote the landing's manifest beside the entry that protects the branch. A new leader closes earlier proposals only on branches that have or had a tip.

**Fix.** The manifests of such a landing are written only after that entry has committed. The branch is then protected, and the usual rules close the proposal.
Searching all unprotected branches for proposals was not built: a new leader would have to read the manifest of every open head.

**Cost.** The landing that protects a branch takes one more round of the tip log. Not timed.

**What stays.** If the branch has only abandoned heads, its first tip is itself a new manifest, which must precede its entry (I10). Protecting the branch without a tip first may fix that, and has not been tried.

**Tests.** `first_landing_that_never_commits_leaves_its_branch_unchanged`, and the expected failure `first_landing_that_never_commits_gives_an_abandoned_branch_no_head`.
