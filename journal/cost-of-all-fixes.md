# The cost of all fixes together

Each row is the change of the median against `c3cb4a4`, over three alternated runs of [the same commands](../docs/performance.md#050-beside-040).

| Commit | A lone push, p50 | Pushes a second | Landings a second, of 2,160 offered |
|---|---|---|---|
| `cd72ade` | +21% | −10% | −22% (1,992 to 1,546) |
| `806a318` | +27% | −13% | −40% (1,877 to 1,129) |

The second row ran on a busier host: `c3cb4a4` itself fell to 1,536 landings a second in one run. An overloaded leader lands fewer tasks the longer its queue is, since more of them conflict, so a slower host
widens the gap. The runs do not separate that from the cost of the fixes between the two commits. The fleet needs about 8 landings a second.
