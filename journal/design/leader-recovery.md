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

**The first pace was too high.** We had calculated 200 s for the 4 million open heads of the aged repository. With 12,000 agents, the pass was still running ten minutes after the election, in 11% of the leader's samples.
Heads are in the order of their branches, so each costs random reads in two tables. While tasks land, a job now inspects 256 heads instead of 2,048, and one starts every 0.1 s.

By calculation that pass takes 26 minutes. So another precedes it, which inspects only the heads from the hour before the tip, and skips 16,000 others in a job. Their times are in their keys.
A recent head of a stack that the last leader left open thus waits 25 s for the old heads of that repository, and 0.4 s for each 1,000 recent ones. An older one can wait for the whole second pass. Neither pass has been timed at that size.
Each new leader starts the pass again, and so does each newly protected branch.

## Sources that are no heads

A source with a child is in no list of heads, so those passes miss it behind 1,024 closed ones. Its closing manifest matters once all its children are abandoned.

| Option, on paper | |
|---|---|
| Walk from each open head to the mainline | It misses a source whose children are already abandoned, which is the case that matters |
| Inspect only the last landings of each term | It relies on the order of closing, which a source that waits for its branch's protection breaks |
| **Continue the walk to the root, after the other passes** | Chosen. It assumes nothing |

A job inspects 64 landings while tasks land, and 512 otherwise, a quarter of the pace for heads. By calculation, 4 million landings take 104 and 13 minutes under each new leader. That has not been timed.
