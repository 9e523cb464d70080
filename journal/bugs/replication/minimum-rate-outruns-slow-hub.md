# A slow hub missed the 60 s because of the minimum rate, or of its first slow flush

**Found by** an audit (a model). Both cases had been filed as limits, and their tests had been changed to require the miss.

## The minimum rate

**Cause.** Each hub could always append about 40 small pushes a second. For 12 hubs that is six times the peak of 5,000 a minute, so at that load no push ever slowed down for a slow hub.

**First fix,** in 1440a665. Once a peer's backlog exceeds 25 s at its measured rate, the minimum falls to a 64th. The limit is then half of the peer's rate, as before. A peer with a recent flush of 5 s keeps the old minimum: such a flush stores whatever has
arrived, so its measured rate would follow the limit down to nothing.

The first version stopped small pushes for over 4 s when the rate fell, since a large push had been charged at the old rate. `a_delayed_large_push_does_not_block_small_http_pushes_of_its_token` showed it. The excess now becomes debt.

Reporting such a hub as disconnected was not built. It would keep the fleet's speed, but the hub is connected, and would still lack the manifests.

**Cost.** One serving hub that is slower than the load now sets the rate of all pushes, down to 4 KiB a second on each hub. The error and the log name it, and stopping it lifts the limit.

## The first slow flush

With flushes of 25 s and pushes of 5 MB a second for 24 s, in virtual time:

| Change | Manifests that are missing 60 s after the last push |
|---|---|
| Pushes get the minimum rate while a stalled, responsive peer lacks 48 MiB, for up to 30 s after it was last current | 94 of 232 |
| Also: its window grows at each tick, since no probe ends during a flush | 94 |
| Also: the flush after a slow one of under 1 MiB takes up to 64 MiB | 28: what exceeded the windows missed the third flush too |
| Also: the limit starts at 32 MiB, and that window is 48 MiB | 0 |

**The wrong guess** was the window, here and [before](slow-flushes-disable-backpressure.md). The hub had received everything, but a flush took at most 16 MiB. A larger flush after every slow one was rejected: a disk of 1 MB a second would then need over 30 s, and count as hung.

**Cost.** A hub with a hung disk delays pushes until 30 s after the hang, if they add up to 32 MiB by then. It holds up to 48 MiB of each peer's small batches in memory, instead of 24.

## Both limits were replaced

Their costs broke the promise of 0.6.0 that pushes keep about 40 a second, and that a hung hub slows nothing. A tester (a model) showed each on three real hubs, with links of 20 kB a second and with a frozen file system.
In a large fleet, one slow hub would have stopped all the others. No limit can keep both promises: for 24 s a slow flush looks the same as a hung one, and a link of 20 kB a second cannot carry 40 pushes.

**Fix.** The limits are those of 0.6.0 again. A hub samples, once a second, the vector of small streams that two of its peers hold. If it has lacked one for 55 s, it becomes `recovering`, which 0.6.0's hubs and leaves already understand.
It then answers no query, and nobody slows down for it. The larger window and flush above remain.

| Case | Handling |
|---|---|
| Acknowledgements need the hub | It serves whenever fewer than two peers can confirm. Pushes then wait for it anyway |
| The whole cluster is overloaded | It stops only while two peers hold that vector and its own of that time, so the hubs cannot all stop at once |
| On a slow link, the peers' vectors wait behind their batches | The first version dated a vector by its arrival, and still served after 55 s at 20 kB a second. The shortest round trip of the lag probes now counts too |
| The threshold | At 45 s, a hub on links just above the minimum rates stopped serving, in `a_slow_hub_acknowledges_pushes_without_reading_a_full_window_first` |

**The first version, 167ac2e1, stopped the wrong hubs.** A tester (a model) showed both cases on real hubs. `only_hubs_that_lack_small_batches_stop_serving` failed with it.

| Case | Cause | Now |
|---|---|---|
| A hub that lacked nothing stopped, and the slow one served. With three hubs, pushes then failed on all | It took the second shortest round trip for its own lag, which includes its own queue to a slow peer. It trusted the peers' flags of lag | The shortest counts, and the peers' vectors decide |
| One upload of 30 MB in each of two sites stopped four of six hubs | Bulk batches counted | They do not, so a hub that lacks only those still answers after 60 s, as in 0.6.0 |

**Cost.** The slow hub's own store can again need over 60 s, as in 0.6.0. A recovering hub has not converged, so `a_hub_that_is_slower_than_the_minimum_rate_converges` and
`a_hub_converges_after_heavy_load_during_its_first_slow_flush` are expected to fail again. Another requires, in the second case, that the hub shows every manifest or is recovering at 60 s, and that it then serves with all of them.

## Left

**Behind very slow links, a hub learns of its lag late,** since its peers' vectors wait behind their batches. On real hubs with links of 25 kB a second, the slow hubs still answered 404 for a push of 62 s earlier, in both cases tried.
Accepting the vector of the one peer whose reports are recent stopped the hub in one of three such runs, and was not kept. The peers know of the lag at once, and need a way to say so that no batch delays.
`a_hub_stops_serving_although_the_reports_of_one_peer_wait_behind_batches` is expected to fail.

A hub that is slow while it recovers, or whose flushes take over 30 s, still needs over 60 s to store everything. It answers no query meanwhile, and [limiting pushes for it](slow-hub-falls-behind-without-limit.md) slows the cluster for the whole copy.
`a_slow_hub_converges_after_load_during_its_recovery` is expected to fail, as is `a_hub_whose_flushes_exceed_half_a_minute_converges`.

**Tests.** `a_slow_link_leaves_the_minimum_rate_to_the_other_hubs` and `a_hung_hub_delays_no_push_under_heavy_load` failed with the first fix.
`a_hub_gives_no_stale_answer_after_heavy_load_during_its_first_slow_flush` and the two tests of `a_stale_hub` fail if no hub becomes stale.
