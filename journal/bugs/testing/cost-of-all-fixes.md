# The cost of all fixes together

Each row is the change of the median against `c3cb4a4`, over three alternated runs of the commands of [small pushes](../../../docs/performance/small-pushes.md) and [landing](../../../docs/performance/landing.md).

| Commit | A lone push, p50 | Pushes a second | Landings a second, of 2,160 offered |
|---|---|---|---|
| `cd72ade` | +21% | −10% | −22% (1,992 to 1,546) |
| `806a318` | +27% | −13% | −40% (1,877 to 1,129) |

The second row ran on a busier host, on which `c3cb4a4` itself once fell to 1,536 landings a second. That does not explain the gap: on a quiet host `806a318` landed 1,254, 1,149 and 1,219 a second.
An overloaded leader lands fewer tasks the longer its queue is, since more of them conflict. Which fixes added the cost is not known. The fleet needs about 8 landings a second.

Alternated with those three runs, `f8701f1` landed 1,284, 1,193 and 1,282 a second. It adds a directory fsync to each commit: the median of 301 one-file commits on ext4 was 13.1, 12.9 and 11.3 ms, against 11.6, 12.3 and 12.1.
