# What weir takes from Fossil, git, Mercurial and Mononoke

## The problem

A manifest can reach a node before the things that it names. Every version-control system has to decide what the node
does then, how two nodes find out what to send each other, and when a check-in counts as there. We wanted those three
answers from existing systems before choosing ours. The findings below come from a survey made before this code was
written, which read the four systems' sources and ran Fossil and git. We did not repeat its experiments.

## Sync, crosslinking and placeholders

| | Finding what to send | A check-in whose parts are absent | Made visible by | Two pushes to one branch |
|---|---|---|---|---|
| Fossil | Hash announcements and requests, shortened by cluster artifacts | Kept, with a content-less row for each absent part | Crosslinking, which waits for the baseline only | Fork |
| git | Negotiation over refs, then one pack | Refused, and the quarantined objects are deleted | A ref update after a connectivity walk | One is refused |
| Mercurial | Rounds of sampled ancestry questions | Not expected; checking is optional | Writing the changelog last | One is refused |
| Mononoke | Clients fetch on demand | The server holds everything | A bookmark cache that waits for derived data | The server rebases, one at a time |

**Fossil** is closest to our shape: a grow-only set of artifacts, and forks instead of refusals. It also has the very
defect that weir exists to prevent (P2). With one blob removed, a pull succeeds and the check-in is the timeline's only
tip, but cannot be checked out. Worse, a delta whose base is absent counts as present, and the checkout writes an empty
file and succeeds. Its sixteen concurrent pushers reached 4.2 pushes a second, because one SQLite transaction covers a
whole sync request.

**git** never shows an incomplete commit, and its reason is inductive: what a ref reaches is complete, so only the new
part is walked. The price is paid on each push at each replica (58 ms of a 123 ms push on a 60,000-file tree), and a
shared branch admits one winner: 16 pushers landed 2 pushes a second, with 16 attempts each.

**Mercurial** bounds delta chains by both length and bytes. Its discovery assumes that a node with a commit has all the
ancestors, which is false for a node with deferred manifests.

**Mononoke** writes to several stores, returns at a quorum and repairs the rest, and serves only positions whose derived
data is ready. Its repair gives up after a fixed number of attempts, and its checkouts need the network.

## What we took

| From | Idea | In weir |
|---|---|---|
| Fossil | Grow-only set; forks are data | No leader, no branch lock, no refused push |
| Fossil | Wake waiters by the id that arrived | The deferred set is indexed by missing reference |
| git | Completeness by induction | A manifest is visible when its direct references are closed, so nothing is walked |
| git | Generation numbers; recursive merge bases | Merges |
| Mercurial | Bounded chains | 64 baselines, 8 blob deltas |
| Mononoke | Acknowledge at a quorum, repair the rest | Two hubs, then catch-up by version vector |

## What we rejected

- **Fossil's visibility rule.** Ours waits for blobs, chunk lists, the baseline and the parents. Waiting for parents
  means that one stuck manifest holds back its descendants. We accept that, since heads and merge bases are otherwise
  wrong, and make the stuck manifest loud instead.
- **Stored means present.** A delta is present only once it was rebuilt and hashed, and its base is durable.
- **git's quarantine.** Deleting an incomplete push throws away a gigabyte because the last kilobyte was late.
- **Lazy fetching** (git's promisor objects, Sapling). It turns a missing blob into a failure in the middle of a build.
- **Giving up on repair,** and ending a sync quietly with parts outstanding.
- **Per-artifact announcements and sampled discovery.** Both cost round trips or bytes that grow with the repository. A
  version vector says what a node has in one message.
