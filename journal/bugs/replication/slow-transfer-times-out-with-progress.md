# On a slow link, transfers timed out while bytes flowed

**Found by** a tester (a model).

**How it showed.** At 500 kbit/s, the push and the full clone of a 6 MB commit exited with 4 on every attempt, with the link saturated. At 200 kbit/s a scoped clone of 900 kB did too.

**Causes.** A wait counted progress in whole batches and replies. The leaf also took a push or a pull behind a slow frame for a slow hub, and each move started that frame again.

**Fix.** A leaf observes the frames on its hub connections (`weir-node/src/frame_progress.rs`). A frame is slow once it has been in transit for 1 s. Output advances by TCP's acknowledgements, since a socket's buffer can hold a whole frame.

- The bytes of a slow frame are progress for every wait of a leaf or a backup. Only frames that began within 30 s of other progress count, and four more, so repeated or unrelated frames cannot prolong a wait for ever.
- A leaf that has already left two hubs for slowness stays at a hub while slow frames advance, and allows it 5 s of silence. The first two moves remain, so that a leaf still leaves one hub with a slow link.

| Attempt | Result |
|---|---|
| Only the deadline, for frames that began within 30 s | The clones passed. The push of 6 MB failed after 63 s, since the leaf kept moving and the last attempt began too late |
| Also staying at a hub that is slow | The push of 6 MB passed. One of 900 kB at 200 kbit/s failed after 72 s: the feed returned the batch after the upload, and one TLS record took longer than the limit on silence |

**Cost.** An uncontended lock for each read and write of a leaf's connection, and a timer after each frame of 16 KiB or more. Not measured. On a slow link, a wait that cannot succeed lasts some frames longer than 30 s.

**Left.** A scoped leaf's listing that outlasts its timeout still moves to another hub, with a timeout that doubles up to 120 s.

**Tests** in `crates/weir/tests/e2e/reclone/slow_links.rs`.
