# `weir close` and `weir push` succeeded, and the closed commit landed

**Found by** a tester (a model).

**How it showed.** Two of five hubs got the close of a fork, and died. Both commands had exited with 0. The author's `push` then landed the fork.

**Cause.** Only `close --push` asked the leader to order the cancellation.

**Fix.** Every close is recorded in the state that all trees of one token share. `push` requests the cancellation of each one on a protected branch, and exits with 4 until the leader has confirmed it. The last 32 closes on other branches are kept too, in case the leaf had not heard of a protection; they need no leader.

**Cost.** A `push` after the close of a fork needs a majority. That close takes one more fsync.

**Test.** `push_of_a_forks_close_succeeds_only_with_its_cancellation`.
