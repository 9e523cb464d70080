# The example client made a root commit on a branch that had landed

**Found by** an independent tester (a model), who read it in the code. The test reproduced it.

**How it showed.** `weir_client.py push` to a task branch after its landing made a commit without parents, and so without the repository's other files.

**Cause.** The client built on an open head, and a landing closes its source.

**Fix.** Without an open head it resolves the branch's name, which gives the landed commit.

**A wrong guess** was that the client could also build on a fork of `main`. A test of that passed without any change, since the tip is listed first.

**Cost.** One more request for a branch without an open head.

**Test.** `test_push_to_a_landed_branch_continues_from_its_commit`, in examples/test_weir_client.py. It failed without the fix.
