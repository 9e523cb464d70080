# On a slow link, transfers timed out while bytes flowed

**Found by** a tester (a model).

**How it showed.** At 500 kbit/s, the push and the full clone of a 6 MB commit exited with 4 on every attempt, with the link saturated. At 200 kbit/s a scoped clone of 900 kB did too.

**Causes.** A wait counted progress in whole batches and replies. The leaf also took a push or a pull behind a slow frame for a slow hub, and each move started that frame again.

**Fix.** A leaf observes the frames on its hub connections (`weir-node/src/frame_progress.rs`). A frame is slow once it has been in transit for 1 s. Output advances by TCP's acknowledgements, since a socket's buffer can hold a whole frame.

- The bytes of a slow frame are progress for every wait of a leaf or a backup. Only frames that began within 30 s of other progress count, and four more, so repeated or unrelated frames cannot prolong a wait for ever.
- A leaf stays at a hub while slow frames advance, once every hub (at most six) has had a slow frame or was left for silence, or its timeout has doubled six times. It then allows 5 s of silence, counts no push, pull, query or branch request as overdue, and does not return to its first hub while a request waits.

| Attempt | Result |
|---|---|
| Only the deadline, for frames that began within 30 s | The clones passed. The push of 6 MB failed after 63 s, since the leaf kept moving and the last attempt began too late |
| Also staying at a hub that is slow | The push of 6 MB passed. One of 900 kB at 200 kbit/s failed after 72 s: the feed returned the batch after the upload, and one TLS record took longer than the limit on silence |
| Staying after two moves for an overdue push or pull | A tester (a model) found that with three slow hubs and a fast one, 7 of 56 pushes stayed at a slow hub. Moves for silence or an overdue listing did not count, and the listing's timeout still applied, so clones of 900 kB at 200 kbit/s took 39 to 100 s (8 runs). The clone test once timed out after 152 s |
| Staying once every hub has had a slow frame on the leaf's own connection | 38 to 80 s (16 clones). The first moves, for silence, come before a frame counts as slow |
| Also counting hubs that were left for silence, and the frames of hedged fetches (kept) | 39 to 45 s (24 clones). All of 56 pushes beside three slow hubs ended within 22 s |

**Cost.** An uncontended lock for each read and write of a leaf's connection, and a timer after each frame of 16 KiB or more. Not measured. On a slow link, a wait that cannot succeed lasts some frames longer than 30 s.

**Left.** A leaf can stay at a slow hub if six others were slow before it reached a fast one, or if it has just left the fast one for silence. With many hubs that are all slow, it tries six first, each for twice as long as the last; that was not measured.

**Tests** in `crates/weir/tests/e2e/reclone/slow_links.rs` and `crates/weir-sync/src/leaf/failover/slow_transfer.rs`.
