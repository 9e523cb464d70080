# Sharing a hub between clients

## Problem

Every queue of a hub was first come, first served, and any request could start a job on a pool of 512 threads. One agent that flooded it delayed all others.

## Options

These were compared by reasoning. Only the last was built.

| Option | Fault |
|---|---|
| A rate limit for each token | A fleet often shares one token, and an import on an idle hub would be slow for nothing |
| Fair queues in the state machine, the job pool, HTTP and the landing queue | Four mechanisms, and the cores are still saturated |
| A low thread priority for heavy clients | They hold the store's locks, and it does nothing for the disk or the landing queue |
| **An allowance for each client, and one small budget for all work beyond allowances** | Heavy work gets a quarter of the cores while a light client is active |

It acts where a frame or an HTTP request arrives and where a job starts, outside the state machine, so the simulator does not cover it. A job is charged its CPU time, and a push or a
landing an estimate. A landing counts 20 ms, far more than its CPU time, because each makes everyone's checkouts larger. A new client starts with a tenth of the allowance,
since every clone has a new name. A job that other followers may join never waits.

## Measurements

One build with the budget off and on, alternately, three runs each. Cells are ranges of the others' p99 in ms; [ageing.md](../../docs/performance/ageing.md#one-agent-that-floods) has the method.

| Flood | Acknowledgement | Landing | Handoff | The flood's own requests |
|---|---|---|---|---|
| Pushes | 44–256 to 6–11 | 1,080–1,880 to 17–48 | 425–1,180 to 48–54 | 123,000 to 23,000 |
| Listings | 37–54 to 5–13 | 140–223 to 14–50 | 100–147 to 39–66 | 26,000 to 6,700 |
| HTTP logs | 13–18 to 8 | 59–183 to 14–18 | 65–80 to 43–46 | 660 to 170 |
| Clones | 12–65 to 7–15 | 56–175 to 22–53 | 95–279 to 86–102 | 93 to 41 |
| Landings | 50–108 to 3–8 | 419–907 to 13–15 | 805–16,700 to 52–78 | 24,700 to 1,270 |

The last column is the price. Three of 15 landing cells miss 30 ms, each on its two slowest samples; the cause was not isolated.

A lagging hub also announces tips every 4 s instead of every second, so that prefetching yields first. Its gain was not measured.
