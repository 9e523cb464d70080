# Two reports of a record checker that are no new bugs

A tester (a model) wrote a checker of clients' records. At `9e47cab` it ran four fault loads of 120 s, with 33,468 requests on three and five hubs. No acknowledged push or landing was lost.

**P3, once.** hub-1 was down, and hub-2 was cut off from hub-3. In those two seconds hub-2 began to show six manifests. Its data directory was then rolled back, and when it served again it lacked them.
One never came back. None had been acknowledged as visible. This is the [limit](../../../docs/reference/promises.md#limits) that a node which loses its disk gets back only what another node holds.

**Two refused deferred writes landed.** For each, four of five hubs had logged the refusal. The check of the first passed within half a second of that, which fits
[the fifth hub's pending request](../landing/refused-deferred-write-lands-later.md). That request itself was not traced.
