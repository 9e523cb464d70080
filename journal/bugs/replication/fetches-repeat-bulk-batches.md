# One large upload over a slow link blocked the small lane, and crossed it many times

**Found by** testers (models), as two leads: a large upload made its hub's landings time out, and a large landing delayed another. A model reproduced both.

**How it showed.** Five real hubs in sites of three and two, with 100 kB a second between each remote pair, unless the row says otherwise:

| Trigger | Before | After |
|---|---|---|
| An upload of 8 MB to a hub of the small site | Its landings took 5 to 16 s, or timed out after 20 s | 0.1 s |
| A landing of 2 MB in the large site | A far hub got 2.2 MB from each of three peers and 2 MB from its neighbour, and knew no leader for over 30 s | It got one copy, and kept its leader |
| Five landings of 2 MB at 500 kB a second, and a paused hub in the ring | 58 MB crossed, and 4.3 came back | 29 MB, and 0.3 |

**Cause.** A landing's manifest, or an upload's chunk list, is small and reaches every hub at once. Its content follows along the ring. A hub that had no bulk data arriving yet asked every peer for that content by id after 100 ms, and any hub did after 10 s.
Each peer answered with megabytes on the small lane, ahead of heartbeats and confirmations. The hub then appended what it had fetched to its own stream, so the others got it again.

**Fix.** Requests are also postponed while a responsive peer has announced a bulk batch that the hub lacks. When 10 s have passed, the hub asks only the peer that is delivering bulk data, on that connection. Clients are asked as before.
If no peer has delivered any for 10 s, all are asked. This [delayed landings behind that peer's batches](landing-waits-behind-bulk-source.md), and a large file still crosses the link over twice.

Asking no peer until the backlog has ended was rejected: requests must be at most 20 s apart, and an import's backlog can last for hours.

**Cost.** While a bulk stream is stuck, a hub requests missing artifacts only every 10 s. One pass over the peers' vectors in each tick.

**Not changed,** because the bytes must cross the link in order:

- A push of under 1 MiB delays the later small pushes of its hub by its transfer time: 10 s for 900 kB here.
- Every later tip descends from a large landing, so a hub that lacks its content answers an HTTP landing only once that has arrived.

**Tests.** `a_large_landing_blocks_no_small_push_or_heartbeat_to_another_site` and `a_large_upload_delays_no_landing_of_its_hub`.
