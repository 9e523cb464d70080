# No push slowed for a hub whose flushes took over 5 s

**Found by** a tester (a model), who delayed each fsync of a hub by 6 s during 50 s of pushes at 3 MB a second. The hub had not converged 65 s after the last push, and P5 allows 60.

**Cause.** A stream without an advance for 5 s counted as hung, which discarded the samples of the peer's rate during every flush.

**Fix.** That timeout is now twice the longest recent advance, and the rate covers whole flushes. Once a second slow flush follows the first, pushes get the minimum rate until a rate is known.

**That alone failed on real hubs:** 421 of 931 manifests were visible. With the position file, a flush is three fsyncs, or 18 s. The first left a backlog of 44 MB, and each later one stored only the two peers' windows, 8 MB.
So the window of a peer that reports a stalled flush, and still reads promptly, now grows to 24 MiB. The tester's case then converged in 42 s, and in 24 s with fsyncs of 4 s.

**Cost.** A hub with such a disk now slows the cluster's pushes. If it then hangs, the limit lasts for twice its longest recent flush, at most 60 s. A stalled hub holds up to 24 MiB of each peer's small batches in memory, instead of 4.

**Left.** During its first slow flush a hub cannot be told from a hung one, which must delay no push, so a higher load can still leave too large a backlog.
`a_hub_converges_after_load_that_exceeds_two_slow_flushes` is expected to fail. A test with less load still failed with a window of 96 MiB for a stalled peer, which was undone: a higher load exceeds any window, and a hung hub would hold it all in memory.
With flushes over 30 s no limit helps: the last push waits for the running flush and then its own. `a_hub_whose_flushes_exceed_half_a_minute_converges` is expected to fail.

**Tests.** `a_hub_whose_flushes_exceed_the_stall_timeout_converges`, `the_limit_ends_when_a_hub_with_slow_flushes_hangs` and `a_hub_stores_the_backlog_of_one_slow_flush_in_few_flushes` failed before.
`a_single_slow_flush_delays_no_push` guards against a needless limit.

The first slow flush [was partly fixed later](minimum-rate-outruns-slow-hub.md).
