# `push` of a lost commit on `main` timed out

**Found by** an independent tester (a model).

**How it showed.** Most pushes ended with the retryable status 4, and did not name the [lost commit](push-acknowledges-lost-commit.md).

**Cause.** The attempt to land that commit used the timeout before `push` checked that it is stored.

**Fix.** If an unlanded commit is not visible, that check also runs before the landings.

**Cost.** One lookup for each unlanded commit. Such a push lands no other commit.

**Test.** `stores::each_push_reports_a_lost_commit_on_main`.
