# Lost batches

## The problem

A hub that lost a frame in both its files, before a checkpoint, repaired the artifacts by id and went on listing the frame's batches
in its vector. A subscriber takes a stream in order, so one unreadable batch blocked all that followed. If the only other copy was then
lost, the recovering hub waited forever: 8 of the simulator's seeds 7,000,000 to 7,049,999 failed P5. Reading the code showed a more
likely fault of the same kind. One flipped bit that no peer can repair blocks its stream in the same way.

## Options

Only the last two were built; the others fail on paper.

| Option | Why not, or what it costs |
|---|---|
| Discard the index | A false positive takes the hub down for a rebuild, and a lost last frame then looks like a torn write |
| Cut the vector back to the gap | Peers send the whole rest of the stream again. With no peer's copy, the rest is stranded |
| Keep each batch's ids in the index | 33 bytes for every artifact, for good, and no help for stored data |
| Rebuild the batch in place from the index | A repair by id moves an artifact's entry, so the index forgets its batch. Giving every lost batch all candidates is quadratic, and whole records in place of deltas can exceed a frame |
| **Fetch the batch from a peer** | One rare message. The copy is an ordinary log entry with the old number, so the format is unchanged |
| **Else send the artifacts in a new batch, and empty the old one** | One scan of the summaries and the index. Everyone receives those artifacts again |

An artifact of a lost batch is in one of three places: still indexed in the lost frame, in an unnumbered repair, or in another
numbered batch. The first two are a superset of what needs sending, and the scan finds them in a store of any age.

An empty batch breaks one assumption: that a hub which has reached a peer's vector has that peer's data. The artifacts are in a later
batch of another stream. So a hub that recovers from a loss asks for new targets after an empty batch. Closing the connections would have
done that with no new code, but a revoked hub that is still draining cannot reconnect. A hub whose *own current* stream has the lost batch
reopens its store first, or a peer could confirm the empty batch for a push that is still waiting.

## When nothing is left

Waiting forever protects nothing: the artifact is gone either way, and every later batch of that stream stays on one disk. So the hub goes
on without it, but only when every member has been responsive for 20 s, since an absent one may have it. Giving up is not forgetting. The id
stays in a note and is requested without end; a manifest that needs it is deferred elsewhere, with that id in its report.

## What stricter checks then found

With the fix, we removed the simulator's exceptions ([simulator.md](simulator.md#the-exceptions-are-removed)), checked P3 across a lost frame,
let frames vanish under a running hub, and added `--focus data-loss`, which has about 2.5 lost frames a run. Each of these was in the product:

| Fault | Seen | Fix |
|---|---|---|
| A damaged manifest was promoted from its *staged* repair, so a power loss hid it again | 1 in 4,000 | The gate reads the durable copy |
| A manifest was deferred at the checkpoint, promoted later, and then lost its frame. The restarted hub answered without it | most of 26 in 20,000 focused | The hub recovers until it is repaired |
| A gap found at the start, with no peer's copy, stranded acknowledged artifacts on one hub | 1 in 20,000 focused | Salvage after the catch-up; recovering peers wait for it |
| A checkpoint passed a lost frame before the hub's note of the loss was durable, and the next start saw no loss | 1 in 20,000 focused | Checkpoints list the skipped positions |
| The lost frame held the note that recovery was complete. After a rebuild the hub waited for a dead peer | 1 in 12,000 focused | Settling writes every note again |
| A failed fsync left a summary in the page cache only, so one bit flip in the log lost the frame | 2 in 12,000 focused | Evict the file's pages after the failure |

The first was hidden by an exception whose reason, "P3 checks it then", was false twice: the fault also reset P3's record.

**A wrong turn.** We first required at convergence that every lost frame is replaced. Runs then took up to 60 s, because only the scrub finds a
frame that holds nothing but notes. That is the scrub's rate and no promise, so the check asks instead that every batch can be read.

**Left as it is.** A read that meets a lost batch does not move the scrub there, so the frame's other batches wait for their own reads or for the
scrub. A leaf fetches lost batches but never salvages: its subscribers can go to a hub.
