# An index page that became unreadable ended the process with `SIGBUS`

**Found by** the authors (models), who had left it as a limit. A test that truncates a run after its first use showed the signal.

**Cause.** Runs were memory-mapped, and a page was read with a system call and verified only at its first use. If the kernel evicted it and the device then failed, the next
access raised the signal. If the device returned wrong bytes instead, they were used unchecked.

**Fix.** No file is mapped for reading. Each page is copied with `pread` and verified, so either fault fails the query and rebuilds the index. Fences and filters stay in memory from
their first use, and each run caches some data pages.

**Attempts.** Skipping the read policy for a page in that cache made preloads incomplete, and three tests of blocking reads failed. A cache of 64 pages for each run left
a merge base at 8 to 9 ms. Expiring the verification after a second was rejected on paper, since it only narrows the window.

**Cost.** `weir-bench store-scale query` on 300,000 manifests, warm, in the dev profile on a heavily loaded machine. Each range is the p50 of three alternating runs.

| | Mapped | Copied |
|---|---|---|
| Lookup of a present id, µs | 2.7 to 3.2 | 4.7 to 6.0 |
| Reading a blob, µs | 4.1 to 5.7 | 6.8 to 9.1 |
| Merge base 1,000 manifests back, ms | 3.0 to 5.0 | 4.0 to 5.4 |
| A path's last 10 changes, ms | 16 to 20 | 85 to 107 |
| Anonymous RSS, MB | 19 | 36 to 40 |

Lookups of absent ids and pages of heads or of the timeline did not differ beyond the noise. Push throughput was not measured. The format is unchanged.

**Test.** `mapped_runs::a_page_that_is_damaged_after_its_first_use_neither_ends_the_process_nor_changes_an_answer`.
