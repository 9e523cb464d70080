# The example CI runner exited while the hubs had no majority

**Found by** an independent tester (a model), as a regression of [an earlier fix](../commands/branch-stream-without-majority-stays-silent.md).

**How it showed.** Three of five hubs were down when the runner's first test ended. It exited after about 12 s.

**Cause.** The example client retried without a limit only once a stream had opened.

**Fix.** A retryable error from any hub counts too. A client that reaches no hub at all still fails.

**Test:** `test_first_stream_is_retried_until_a_majority_returns` in examples/test_weir_client.py.
