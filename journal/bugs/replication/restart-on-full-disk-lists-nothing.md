# A hub that restarts on a full disk lists nothing

**Found by** a model; an audit (a model) found that it had been filed as a limit. **It is open.**

A hub whose disk fills up goes on answering lists. After a restart it answers only reads by id, until the disk grows.

**Cause.** It must first store what a peer has (I9), and it has no room.

| Design, not built | Fault |
|---|---|
| A reserved file that a start releases | The hub misses every push from the moment that its disk fills. At 5,000 pushes a minute any small reserve is too little within minutes |
| Answer if the log reaches the position file | The catch-up also repairs a machine that was rolled back with that file. Such a hub would then list less, and accept revoked tokens, beside a current peer |

A second model built neither. The reserve would pass the test, whose backlog is 500 kB, but 256 MiB on every hub lasts about nine minutes at 5,000 pushes of 6 kB a minute, and only for one restart.
No rule covers the whole case: the hub must catch up before it answers, and the backlog has no bound. The refusal is retryable, and names the cause.

**Test.** `a_hub_that_restarts_on_a_full_disk_answers_as_it_did_before` is expected to fail.
