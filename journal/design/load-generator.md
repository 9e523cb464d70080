# Measuring a handoff

[The fleet workload](fleet-workload.md) has replaced this one. `weir-bench handoff` keeps what a comparison with [the baseline](baseline.md) needs: one machine,
and leaves that follow hubs. Commit `20273dc` has the rest, which this and other entries cite: the steps for several machines and their clock offsets, `--topology`,
`--task-files` and `history divergence`.

## The problem

A handoff starts on one machine and ends on another, and the machines' clocks agree only within tens of milliseconds, which is
about the whole median. Every checkout must also be checked, and hashing a 620 MB tree 83 times a second is out of the question.

## Decisions

**One clock.** The sender tells the receiver's load generator the id, and stops its own clock when the answer arrives. That adds
one network hop that a real handoff lacks, so it errs against us. Estimating clock offsets would have put an error of unknown sign
into every sample. The propagation time does need two clocks, and at first we reported only an upper bound for it;
[handoff-tail.md](handoff-tail.md) has the direct measurement that replaced it.

**An overlay, not a tree.** The initial tree is a function of a seed. An agent's expected state is the set of files that may differ
from it, with a hash of each. The sender passes its overlay after the timed part, and the receiver reads every file in which the
overlays differ. At the end every tree is walked and hashed in full, which catches stray writes. For a merge, the expectation is
what the merge left on the sender's disk: this checks the handoff, and the comparison with git checks the merge.

**Busy agents.** With Zipf-distributed agents, the busiest would get more pushes than one sequential agent can make, and the p99
would measure its queue. A push therefore goes to an idle agent, by Zipf weight, and waits only if none is idle. It is always timed
from its scheduled start. As a result the busiest hub takes 26 to 28% of the pushes, not the intended 30%.

**Agents diverge.** The receiver goes on from the commit that it was handed, and one push in five merges a random neighbour's head.
We had expected a checkout to change a handful of files. It changes 80 at the median and 500 at p99 within a minute, and the
number keeps rising, as do the size of merges and their conflicts (60% of merges have one). So a run has no steady state, and its
length is part of the result. Fewer agents at the same rate diverge faster: with 128, the median was 400 files after 40 s. We kept
this, since it is harder than the alternative of resetting agents, and we report the worst 10 s beside the whole run.

## The generator's own bugs

One run reported 7,949 wrong files. They were nine distinct (path, content) pairs, all in rarely edited files, and `weir log --
PATH` showed that each content came from a commit of an earlier run. The generator took the head of `main` for the initial tree,
and an agent whose first action was a merge had committed on `main`. Agents now leave `main` first. Our first two guesses, a missed
watcher event and rename detection, were both wrong. It did show that the check can fail.

The next run started unevenly and had 18 failures: a fast machine had connected to the listener of a slow machine's previous run.
The listener now closes before the final verification. Neither run's latencies are in the docs.
