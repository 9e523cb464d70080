# What a new leader must close

## The problem

Nothing records which landed heads are still open, so a new leader searches for them. That search was part of the first closing job, for which every `already_landed` waits, and it had no bound.
It [walked to the oldest fork](../bugs/landing/new-leader-walks-to-oldest-fork.md) of each protected branch, and [read every open head](../bugs/landing/new-leader-reads-every-open-head.md).
Its one paged part [stopped after 1,024 closed sources](../bugs/landing/source-behind-closed-sources-stays-open.md).

## Options

Only the chosen one was built.

| Option | |
|---|---|
| Page the same searches inside the closing job | An answer would still wait for up to two pages, which on a cold disk take seconds |
| Store the closing position in the ledger of check results | The search would be short. But every cluster would commit ledger pages all the time, it would wait for finalization, and heads from before it would need the old search too |
| Read the ledger's recent inclusions | It has no point at which to stop, and finds neither forks nor sources |
| **A read-only job of its own, which looks each open head up in the [mainline index](stored-mainline-index.md)** | Chosen. It needs no stored state, and no order of closing can hide a head from it |

The job first follows the newest landings, as before, which finds most sources at once. It then passes over each protected branch's forks, and over all other open heads, 2,048 in a job, and hands what it finds to the next closing job.
Only closing jobs write, so no head is numbered twice. The pass waits until the store has indexed the tip, so it never walks. The closing job's own search for deposed proposals takes 256 heads at a time.

## Result and cost

| After the leader is killed, a repeated landing takes, s; one run each | 0.6.0 | Now |
|---|---|---|
| With a fork that is 150,000 landings old | 4.0 to 4.5 | 0.01 |
| With 1.6 million open heads | 2.3 and 2.9 | 0.01 |

A job starts every 0.1 s, so the pass takes about 200 s for the 4 million open heads of the aged repository, by calculation. A head of a stack that the last leader left open stays open for up to that long, where it took 7 s.
Each new leader starts the pass again, and so does each newly protected branch. A source that is no head, since it has a child, is still missed behind 1,024 closed ones; its closing manifest matters only once all its children are abandoned.
