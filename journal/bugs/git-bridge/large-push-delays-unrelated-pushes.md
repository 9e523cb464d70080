# A push of 900 branches delayed an unrelated git push by 50 s

**Found by** a tester (a model), in [the fix for late pushes](repeated-late-push-also-succeeds.md).

**Cause.** Each head of a push in progress is unrecorded. Every other push's listing took the lock of each in turn, listed all branches, and released it.

**Fix.** A listing locks up to 512 such branches in one request, and lists once. It halves a group that is refused, and hides what remains after 24 attempts. Hiding is safe: git then sends that branch.

**Cost.** While another push holds many locks, a late head can stay hidden, so `--force-with-lease` on it fails until that push ends. For a confined token, many late heads of branches that it may not lock have that effect until another listing records them.

**Test.** `listing_records_the_heads_of_a_large_push_together` in `crates/weir/tests/e2e/git_server/faults.rs`.
