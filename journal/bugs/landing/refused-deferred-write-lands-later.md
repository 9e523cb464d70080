# A deferred write landed after one hub had logged its refusal

**Found by** independent testers (models), whose load passed a write's required check as soon as any hub logged that the write stays a fork.

**Traced** in four runs of two minutes on five hubs under faults, in which 4 of 589 such writes landed.

| Runs | What happened |
|---|---|
| 3 writes | Some links were held or delayed. Three or four hubs had logged the refusal, and the others never did: a request of theirs was still to reach the leader when the check passed. The write landed within a second |
| 1 write | The leader logged its own refusal, and was cut off 20 ms later. No other hub logged it. They asked the next leader, after the check had passed |

**No promise is broken.** Every hub requests a deferred write's landing, and each of these was the answer to a request that had never been refused. Each passed the policy as it then stood.
The writer's answer was `landed: null`, and no interface reports a refusal: the commit is a fork both before the decision and after it. So no client can tell these runs from ones in which the refused requests
were slow too. Only the log line says more than its hub knows.

**Rejected.** A leader that remembers its refusals covers the first row only. The second needs each refusal in the tip log, which no client could observe either.

The same runs landed 3 of 261 writes that had been closed. In each, a partition hid both hubs that held the closing manifest, which is [a known issue](push-lands-closed-fork.md).
