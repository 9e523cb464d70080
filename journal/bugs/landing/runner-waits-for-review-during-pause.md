# The example runner left `main` paused while its revert needed a review

**Found by** a tester (a model).

**How it showed.** With two culprits the runner paused `main`. The policy also required `review`, so the revert's landing was retried without end, and without a message.

**Cause.** `checks_pending` is retryable, and the runner treated it as a passing fault.

**Fix.** At the first such refusal it prints the commit and the missing checks, and ends its pause. It lands the revert once they pass.

**Test.** `test_runner_ends_its_pause_while_its_revert_waits_for_a_review` in `examples/test_ci_runner.py`.
