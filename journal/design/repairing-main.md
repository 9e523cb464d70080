# Finding and reverting the landings that break `main`

## The problem

The example runner tested one tip at a time and searched linearly. On Django, at 300 landings a minute with a 7 s test, it reverted one culprit after 82 s, and left `main` failing when two landed a second apart: the revert of
one still failed. The goal is 60 s at 500 landings a minute with a 5 s test, for five pairs of which two overlap.

## The design

The lower bound for one culprit is three tests in a row, 15 s: one to see the failure, one round of bisection, and one of the revert. One round is enough only if the interval between two tested tips has no more landings than there are jobs,
so the runner starts tip tests at even intervals.

A second failure is hidden by the first, since every later tip fails. So each later commit is tested **without the culprits known so far**, as a real revert commit on a branch that is closed afterwards. Reversing a patch in the extracted
files would leave no commits behind, but it is not the merge that the landed revert gets. Nothing lands until the newest tip passes without all culprits, so a broken test machine reverts nothing.

The runner pauses the branch only when the first revert is not enough. Pausing at every failure would stop 3,000 agents for 10 s each time, and they start from `main@passed` anyway.

## Measurements

`examples/time_repairs.py`: 1,010 landings in 120 s, three hubs on one machine. The machine was shared, with a load of about 70 on 32 cores, and each row is one run. The first two used a debug build.

| Version | Jobs | Seconds from each culprit to a passing `main` | Longest landing, s |
|---|---|---|---|
| The revert is tested alone, and then the next search starts | 8 | 16, 41, 40, **70**, 52 | 31 |
| The idle jobs begin that search meanwhile | 8 | 16, 45, 45, **66**, 52; with another seed 16, 40, 40, **64**, 45 | 20; 24 |
| A revert that lands on the tip that it was tested on is not tested again | 8 | 16, 38, 38, 56, 37 | 22 |
| The same | 16 | 17, 36, 36, **70**, 49 | 28 |
| `tar` extracts the files, in place of Python's `tarfile` | 8 | 16, 33, 32, 17, 17 | 17 |
| The same | 16 | 16, 27, 27, 17, 17 | 11 |
| The same with another seed, while the leader is killed five times and restarted after 6 s | 16 | 17, 40, 39, 52, 32 | 18 |

No task got a failing tree in any run, and only the later half of each pair was reverted. Two earlier runs with those kills ended in errors of the Python client, which are fixed: threads that shared it kept returning to the dead hub, and a pause used up a landing's attempts.

The wrong guess was that the number of rounds was the bottleneck, which the second and third rows address. Twice the jobs then made it slower, which showed that a round was: threads that extract with `tarfile` take turns. A slow repair also
feeds the next, since the landings that wait through a pause arrive at once, and the next search covers all of them.

## `revert` of several commits

| Option | Result |
|---|---|
| One commit for each, as git makes | Each costs a checkout and a flush: 59 took 21 s. The commits between are permanent |
| Stop at the first conflict, with markers | The later reverts need a state that `commit` resumes, as git's sequencer has. Not built |
| **All or none, in memory** | Chosen. Each step is an unstored manifest, so the existing revert and its rules for submodules apply. The error names the commit to revert alone |

In a tree of 63,000 files, 59 landings that each added a file took 27 ms on a full leaf, and 181 ms on a scoped leaf that had to fetch them, in one run each.

The commits are sorted by ancestry, whatever the order of the arguments. Retrying the ones that conflict is not enough: reverting a file's addition and then its deletion is clean at each step, and restores the file.
