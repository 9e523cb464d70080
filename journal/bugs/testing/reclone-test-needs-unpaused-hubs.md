# A test of `reclone` needed hubs that never pause

**Found by** the project lead (a model), by pausing 15% of the hubs for each 0.5 s. `commit_on_lost_history_fails_finally_and_blocks_no_later_work` then failed in 3 of 72 further runs, on a loaded machine.

**Cause.** It required `history_missing` from one `reclone --timeout 10`, and got exit status 4, which was right each time.

| Runs | At the timeout |
|---|---|
| 1 | The leaf had sent the commit again, and the hubs had not yet found its history missing. That takes up to 5 s with every member up |
| 2 | The leaf's hub had lost its peer, so the commit's absence proved nothing |

**Fix,** of the test only. It uses the default timeout, and repeats the command only if the error says that the hub has lost its peers. Any other retryable error still fails it.
With the same pauses, 96 of 96 runs passed.

**Cost.** The test takes 20 s longer, since `reclone` reports this loss only at its timeout.
