# A slow hub missed the 60 s because of the minimum rate, or of its first slow flush

**Found by** an audit (a model). Both cases had been filed as limits, and their tests had been changed to require the miss. **Both are open:** two attempts to fix them were undone.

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

## Both limits were undone

Their costs broke the promise of 0.6.0 that pushes keep about 40 a second, and that a hung hub slows nothing. A tester (a model) showed each on three real hubs, with links of 20 kB a second and with a frozen file system.
In a large fleet, one slow hub would have stopped all the others. No limit can keep both promises: for 24 s a slow flush looks the same as a hung one, and a link of 20 kB a second cannot carry 40 pushes.

167ac2e1 restored the limits of 0.6.0, and its parent has the code. The larger window and flush above remain.

## Stopping the slow hub was undone too

In the second attempt, a hub that had lacked for 55 s what two peers held became `recovering`, and so answered no query. The code is `hub/staleness.rs` in 167ac2e1, and its revision in 0c7adfb7.
Two testers (models) in turn broke it on real hubs. No data was lost. The causes are from reading the code.

| Version | What happened | Cause |
|---|---|---|
| 167ac2e1 | A hub that lacked nothing stopped, and the slow one served. With three hubs, pushes then failed on all, in 4 of 6 runs | It took a round trip for its own lag, and that includes its own queue to a slow peer |
| 167ac2e1 | With no fault, one upload of 30 MB in each of two sites stopped up to four of six hubs | Bulk batches counted |
| 0c7adfb7 | A hub that lacked nothing stopped for 5 to 21 s once its outgoing backlog had drained, in 3 of 3 runs | The last round trip still exceeded 55 s |
| 0c7adfb7 | The slow hub stopped, or stayed stopped, beside a paused peer, and no push succeeded, in 4 of 4 runs. In 0.6.0 those pushes timed out too | The paused peer's old reports kept arriving |
| 0c7adfb7 | The slow hub entered and left `recovering` ten times a second | Entering and leaving compared the peers with different samples |
| 0c7adfb7 | With unequal links or a paused peer, the slow hub answered 404 for an acknowledged push in 227, 18, 277 and 0 of 277 reads | Late reports made a current peer look stale |

**Why it failed.** The hub judged itself by reports that wait behind the very batches that it lacks. So it could tell neither its own lag from a peer's, nor a working peer from a paused one.
The rule stopped healthy hubs, which 0.6.0 never does, and often left the slow one serving. The peers know of the lag at once. A third attempt needs a way for them to say so that no batch delays.

## Later slow flushes are large too

A third attempt limits no push and stops no hub. With 120 MB of pushes during a flush of 25 s, the second flush took 64 MiB, but the third only 16 again.
Flushes now stay large while each is within 10% of the small one that began the series, which shows that the size is not the cause.
That left 74 of 480 manifests missing: the third flush started before the credit of the second had brought the rest. So it now waits 250 ms, and none is missing.

**Cost.** 250 ms for each such flush of over 5 s. A load that exceeds two flushes of 64 MiB still misses the 60 s. This was measured only in virtual time.

## Left

As in 0.6.0, a hub that is slower than the minimum rate keeps serving, and can miss the 60 s. So can one that gets over 128 MiB during its first slow flush, or whose flushes take over 30 s.
A hub that is slow while it recovers can miss them too. It answers no query meanwhile, and [limiting pushes for it](slow-hub-falls-behind-without-limit.md) slows the cluster for the whole copy.

Only a limit on pushes can fix the first and the last case, since the hub cannot store the offered bytes in the time: its backlog is the difference of two rates. Passing tests forbid that limit at the minimum rate, and for a recovering hub of about the same speed.

**Tests.** `a_slow_link_leaves_the_minimum_rate_to_the_other_hubs` and `a_hung_hub_delays_no_push_under_heavy_load` failed with the first attempt. These assert convergence within 60 s, and are expected to fail:

- `a_hub_that_is_slower_than_the_minimum_rate_converges`
- `a_hub_converges_after_load_that_exceeds_two_slow_flushes`
- `a_hub_whose_flushes_exceed_half_a_minute_converges`
- `a_slow_hub_converges_after_load_during_its_recovery`
