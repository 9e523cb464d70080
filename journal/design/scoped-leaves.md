# Syncing part of a repository

## The problem

A sandbox cannot hold 2 TB, but P2 allows no lazy fetch, and a leaf's heads must be the hub's.

## Options

- **Filter the feed.** A vector would then claim batches that the leaf holds only in part. A blob that was filtered out, or a delta's
  base, may be needed later. Not built.
- **The hub computes a pack,** as git does. It must know what the leaf has, which after crashes, widenings and waits is no longer a
  few commit ids, and it keeps state for the length of a transfer. Not built.
- **The leaf walks by id, and the hub only lists manifests.** Chosen. The leaf's store is the only state, so a crash or a change of
  hub resumes from the deferred set, and nothing is sent twice.

A plain walk costs a round trip for each generation: 2,000 generations took 6.0 s in virtual time. The hub's list of nearest ancestors,
used only as a hint, makes that 29 ms. The list starts at 32 entries and grows while most of it is new, so a merge from another branch
does not cost a long one.

The price is paid in steady state. A commit reaches a following leaf 17 ms after its acknowledgement in virtual time, where the feed
takes a few, and its blobs come whole.

## Heads

Exempting parents is simple. Keeping heads right was most of the work, since a manifest with no visible child looks like a head:

- **A baseline or an ancestor from another branch** has children that the leaf does not hold. So everything is marked as no head
  unless the hub listed it.
- **That alone leaves a branch with no head for a moment,** when a marked child arrives before the hub's newest. A child of a local head
  is therefore never marked.
- **An old head stays a head forever** if the leaf was away and fetches only the new head at depth 1. The leaf asks for the descendants
  of each head that the hub no longer lists. So depth bounds the history before the clone, not after it.
- **A head can become visible after that check,** if it was deferred at the time. Those are checked again when they appear. The
  simulator found one more case, heads that were still queued from the previous hub's listing.

## The shallow clone

Fetching a 60,000-file tree (150 MB of records) without a checkout took 1.17, 1.18 and 1.30 s on loopback, with the machine's load
average at 29. The same data through the feed took 1.97 s, because the frames of one connection are verified in turn, while up to 12
replies are verified in parallel. Two thirds of the 2.7 s of CPU time are decompression and hashing. The serial part is the leaf's
network thread, with about 0.65 s for TLS, copies and the index.

### Writing files during the download

With its checkout, the clone took 1.8 to 3.2 s on a busy machine. Its stages, in two runs there: download 1.3 s with 3.0 s of the leaf's CPU, on 8 cores; then 0.14 s to
check 60,000 absent paths, 1.1 to 2.0 s to write, and 0.1 s for the stat cache. So most cores idled during the download, and a quarter of a second was nearly serial.

| Option | Verdict |
|---|---|
| Write into the root as blobs arrive | A killed clone would leave part of a manifest that never became visible, and no journal entry could finish it |
| Stage the files, and rename each | A rename costs about as much as creating the file |
| **Stage the tree, and rename its top-level entries** | Chosen. The renames are an ordinary journaled update, so recovery needed no new code |

The staging thread reads through a repository that waits for each artifact, and reuses the checkout's writer. It has to guess the manifest before the pull has ended. If
the branch moves meanwhile, the guess is adopted and an ordinary checkout follows, which costs only the difference. Any failure falls back to the ordinary checkout.

On an otherwise idle machine, alternating, the medians of three clones were 2.38, 1.67 and 1.50 s before, and 1.49, 1.23 and 1.39 s after. The first pair had the most
stolen CPU time. I had expected more, since the download is half of the time, but the work is about 11 s of CPU, or 1.4 s on 8 cores: what is left is creating the
files, and decompressing and hashing each blob twice, once to store it and once to write it. That second pass is about a tenth of the profile, and was left.
A full clone gets its manifests after their blobs, so it does not overlap.

## A read error that cut the history short

One of 100,000 focused seeds (25000472, `--focus scoped`) left a leaf without the third generation of one head, for good. The head was stored but deferred
when the leaf restarted, so the leaf read it from the log to find its parents. That read failed with `ENOMEM`, and the code dropped the target: `_ => return`.
Nothing else asks again, since the parents that were exempted earlier are not missing references. A widening could report success in the same way.

The target is now examined again after 100 ms, and pulls wait for it. We went through the other reads of the log in the protocol code: admin records,
fetches, the outbox and salvage all retry or report already.

Our first two direct tests passed without the fix. We blamed a stale head whose listing names the target a second time, but the disk had drawn `EIO`, which
the store itself retries. The test now runs over eight disk seeds, and fails without the fix.
