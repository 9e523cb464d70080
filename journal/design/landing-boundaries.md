# One push is one landing, a failed landing changes nothing, and a landed stack is closed

Each was found by using 0.5.0 as an agent would.

## A push of several commits

A fast-forward of several commits had no id of its own. `landing_id` was the last commit, so `weir revert` of it undid only that one.

| Option | Result |
|---|---|
| No fast-forward at all | Also refuses the child of a reverted commit. In a prototype it changed 18 of 216 related end-to-end tests, and doubled `log` for agents that push to `main` |
| A landing manifest whenever the source brings in several commits | Changed 1 of the 216. It also wraps one merge commit, whose revert already undoes everything |
| **A landing manifest when the first-parent chain has several commits** | Chosen: in every other case the tip's first parent is already the previous tip |

Commits from git still fast-forward, since git expects the ref to be what it pushed. The cost is one manifest for such a push. The child of a reverted single commit still lands.

## A landing that conflicts

The first landing into a branch made its head the tip, and merged afterwards. So a conflict left the branch protected, and only an administrator can undo that.

The sequencer keeps a candidate tip for each head that is being tried, and proposes the protection together with the landing. A fresh candidate for each attempt would not work:
a landing that returns from a slow search needs the index that pinned it, and would search for ever. The outcome of a conflict carries the branch's record, which clients store, and an
unprotected branch has none. The first attempt was a plain refusal, which broke the documented flow in which `land` merges the conflict into the tree. Leaves of 0.5.0 decode no new outcome, so the refusal's message
has a fixed form with the head and the paths. An old leaf prints it, and a new one and the HTTP API treat it as a conflict.

The first version broke the step after that. `commit --push` and `push` land a resolution with an implied or a delayed request, which an unprotected branch refuses, so both exited with 0 and landed nothing.
Making every resolution explicit would protect a branch again that an administrator has unprotected since the conflict. So the tree saves that its conflict was with an unprotected branch, and only that resolution is explicit.

## Stacks

A child on another branch does not retire a head, so `part-1` stayed an open task after `part-2` had landed it. The sequencer already lists the commits that a landing brings in. It passes their ids
to the closing job, which tests each for being a head, so the serial path reads nothing more.

A new leader could test every open head against the tip, but that walks back to the oldest open head at each election. Instead these heads are closed before their source, and a new leader repeats the
search for each source that is still open. A source on `main` itself leaves no such trace, and the first version left its heads open if the leader failed within 0.1 s. That was no rare case:
the simulator hit it in 1 of 200 `landing` runs, and five hubs with 13 killed leaders once. So a new leader also searches each of the last 1,024 tips that is a merge and has no closable source.
The simulator also found that a repeated landing could close a source while `main` was adopting its heads, before the search had run. So whatever closes an earlier leader's source searches its landing first.
Merges from git are left out. Nothing tells a pushed one from an imported one, and an election must not close the merged branches of an import.

## Globs

`branch protect 'stable/*'` protected a branch of that name. Honouring the glob would need a record that hubs match against later branches, which 0.5.0 would ignore. It is refused. `unprotect` still
ends a protection that 0.5.0 stored under such a name.

## Forks that a protection leaves

The leader only logged why it left a head, and for a push to 0.4.0 it blamed a revoked token although the name's valid one may have pushed. 0.4.0 recorded only the name, so no rule can land that head safely.
The branch's queue keeps each cause, and `branch protect` asks for them after the adoption. Repeating each landing with the administrator's token would have needed no new request, but would land what the policy had refused.
