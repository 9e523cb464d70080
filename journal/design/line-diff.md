# A diff that is not quadratic

## Problem

The histogram diff scans the rest of the text once for each matching run. With every second line changed, 20,000 lines took 0.8 s and 80,000 took 16 s.

## Options

Myers' diff everywhere would change ordinary merges, which now equal git's. A time limit would make merges nondeterministic. So the choice is by a count that splitting the text yields for free:
runs times lines. Milliseconds, on busy machines; the first two columns are the library alone, and the last two a whole patch:

| Input, 20,000; 80,000; 320,000 lines | imara-diff histogram | Its Myers | gix-imara-diff Myers | The same, split at unique lines (chosen) |
|---|---|---|---|---|
| Every second line changed | 806; 16,018 | 1; 4 | 9; 33; 203 | 7; 48; 373 |
| Adjacent lines swapped | 1,114; 18,146 | 42; 320 | 80; 628; 5,427 | 57; 247; 1,098 |
| Random, of 100 distinct lines | 252; 3,568 | 254; 3,610 | 117; 845; 10,507 | 92; 949; 5,991 |

Text with no unique line still grows as about n^1.5: 49 s for 1.28 million lines. Splitting it at fixed offsets would be linear, but would invent a hunk at each cut on both sides of a merge, and so conflicts.
