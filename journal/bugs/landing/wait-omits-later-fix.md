# `land --wait` landed a commit without naming its later fix

**Found by** a tester (a model).

**How it showed.** A reviewer pushed a fix to the branch while the command waited for a check. The unfixed commit landed, and nothing mentioned the fix.

**Cause.** The command did not look at its source's branch again.

**Fix.** After a wait it fetches that branch, and names each open head that continues the source and has not landed. It still lands the commit that it was given: failing would also stop an author who stacks the next commit during the wait.

**Cost.** One pull after a landing that had to wait.

**Test.** `wait_names_a_commit_that_was_pushed_to_its_branch_meanwhile`.
