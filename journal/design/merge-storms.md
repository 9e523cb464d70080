# Making a merge storm end

## Problem

Sixteen agents fork, and each runs `merge --all-heads` until it sees one head. Deterministic merges were meant to solve this:
equal heads give one manifest. I wrote the test with staggered views expecting to count a few rounds. It never settled.

Determinism helps only agents that see *the same* heads. If a manifest takes one or two rounds to arrive, each agent merges its own
subset, and makes a new head for the others to merge. After the first rounds all these merges have the same tree, but their parents
differ.

## Options

| Delay in rounds | Unique merges, as in git | Deterministic | Deterministic with backoff |
|---|---|---|---|
| Always 1 | Never; 624 merges in 40 rounds | 1 round, 1 merge | 1 round, 1 merge |
| 1 to 2 | Never; 624 | Never; 624 | 7 rounds, 34 merges |
| 1 to 5 | Never; 622 | Never; 622 | 16 rounds, 119 merges |
| 1 to 20 | Never; 510 | Never; 508 | 159 rounds, 347 merges |

These are medians of 11 seeds. Two other designs did not get past paper:

- **Make a merge a function of the real commits below it,** looking through earlier merges. Everyone who has seen the 16 commits
  then makes one manifest, within one delay. But the partial merges are not its parents, so each needs a closing manifest and stays in
  the list of heads for good. It would also change ordinary merges.
- **Let only one agent merge** when all heads have the same tree. A lone agent could then not reduce two heads to one, and there is
  no way to know that the chosen agent is alive.

## Choice

Exponential backoff, with no state. The number of rounds of merges without new work can be read from the graph: it is the distance
from the heads to the nearest manifest that is not an automatic merge. From two rounds on, the command waits until the heads have not
changed for 50 ms, doubled for each further round. Once that exceeds the propagation time, everyone wakes up with the same heads and
determinism does the rest. An ordinary merge has a real commit among its heads or their parents, and never waits.

The limit is 3.2 s. Agents that loop on `merge --all-heads` while replication lags by more than that keep making merges until the lag
falls.
