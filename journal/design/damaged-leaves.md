# A leaf that has lost a frame stays damaged until a reclone

## The problem

0.5.0 answered no query after the loss of a frame until one pull had finished, and then behaved as if its store were whole. Two expected failures showed that it was not:

- An unpushed commit disappeared from `log --all`, and every command succeeded unless a tree was at that commit.
- A scoped leaf no longer listed a commit that it had fetched by id, since a pull does not bring it.

A pull can restore what the hub's feed has. It cannot tell what the frame held, because the summary that said so is the second destroyed copy.

## Options

| Option | Result |
|---|---|
| Keep the pull, and a third copy of each frame's ids | Another write for each commit, and the same problem after three faults |
| Pull, and warn once | A program that missed the warning gets wrong lists from then on |
| Reclone automatically | Any command could take minutes and twice the disk space, and the report of lost commits would go to whichever ran first |
| **Refuse until `weir reclone`** | Chosen. P3 is a promise about one store, and the reclone is the explicit point at which it ends |

## Decisions

- The state is `recovering` and the error `invalid_state`. The codes `recovering` and `damaged` mean "run it again", which would never succeed.
- A loss that the scrub finds counts too. The index still lists the frame's manifests then, but the store settles the loss, and the next rebuild of the index would drop them silently.
  For the same reason a leaf that an earlier release repaired by a pull is damaged again, if its log records the gap.
- The state machine keeps its feed and its outbox running, so surviving commits reach the hubs by the ordinary path. A lost write stays in the outbox. 0.5.0 dropped it after one error,
  after which its descendants could end only through the hubs' verdict, which needs every hub up.
- The reclone reports a commit as lost only if no hub that answers shows it **and** the old store cannot read all of it. A commit that is whole and has not arrived fails the reclone instead, so a push that
  ends early loses nothing.
- `checkout` of a full id is allowed. A reclone can require that a tree first leaves a commit that restored hubs have lost.
- A backup has no writes of its own, and `backup create` verifies it after the repair, so it ignores the state.

## Cost

One reclone after a double fault, and one uncontended lock in each poll of a leaf. A damaged leaf cannot commit while no hub is reachable, as in 0.5.0.
