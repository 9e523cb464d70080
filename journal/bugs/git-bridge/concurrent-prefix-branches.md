# Concurrent pushes of `rel` and `rel/1` both succeeded

**Found by** an independent tester (a model).

**Symptom.** git cannot hold both names, so the server then listed one of them only as `refs/weir/ID`.

**Cause.** Each push searched for the other name under the lock of its own.

**Fix.** A push that creates a branch also takes the lock of each unprotected name that is a directory of it, and records its head there. The next owner
waits until its server shows that head, and so finds the conflict. Shared locks were rejected, as a change of the protocol.

**Cost.** Pushes that create branches in one directory, such as `task/1` and `task/2`, take turns. A server that is killed during one delays the others by up
to 20 s, and one that waits 25 s fails and must be repeated. Updates of listed branches and agents' pushes are not affected. Speed was not measured.

**Test.** `git_server::branches::of_concurrent_pushes_of_a_branch_and_one_below_it_exactly_one_succeeds` in crates/weir/tests/e2e.
