# One push is one landing, a failed landing changes nothing, and a landed stack is closed

Each was found by using 0.5.0 as an agent would.

## A push of several commits

A fast-forward of several commits had no id of its own. `landing_id` was the last commit, so `weir revert` of it undid only that one.

| Option | Result |
|---|---|
| No fast-forward at all | Also refuses the child of a reverted commit. In a prototype it changed 18 of 216 related end-to-end tests, and doubled `log` for agents that push to `main` |
| A landing manifest whenever the source brings in several commits | Changed 1 of the 216. It also wraps one merge commit, whose revert already undoes everything |
| **A landing manifest when the first-parent chain has several commits** | Chosen: in every other case the tip's first parent is already the previous tip |

Commits from git still fast-forward, since git expects the ref to be what it pushed. The cost is one manifest for such a push. The child of a reverted single commit has [a rule of its own](../bugs/merging/reverted-fast-forward-is-continued.md).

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

What remains is how a new leader finds the heads that the last one had no time to close. That is no rare case: the simulator hit it in 1 of 200 `landing` runs, and five hubs with 13 killed leaders once.

| Option | Result |
|---|---|
| Test every open head against the tip | Walks back to the oldest open head at each election, and closes the merged branches of a first import, which `git export` would then omit |
| Close these heads before their source, and repeat the search for each open source | Built first. A source on `main` leaves no such trace, and a repeated landing could close a source before the search had run |
| Also search the last 1,024 tips that are merges | Built next. Nothing tells a pushed merge from an imported one, so merges from git were left out and their branches stayed open. A fast-forward has no number, so each search allocated one, and a head that two searches found was closed twice |
| No fast-forward if it includes a head | git expects the ref to be what it pushed, and an incremental import would gain commits |
| Answer only once the heads are closed | Does not help if the client dies too |
| **List the heads in the ledger of check results, before the landing in the tip log** | Chosen. A new leader looks up each open head, and closes it if that landing is in the tip. The entry has the number, so every leader writes the same manifest. It replaced both searches |

The page is written while the landing manifest is, and the landing waits for its proposal and not for its commit. So it and the landings behind it lose at most the commit of an earlier page. A landing without such heads writes nothing. This was not timed.

## Globs

`branch protect 'stable/*'` protected a branch of that name. Honouring the glob would need a record that hubs match against later branches, which 0.5.0 would ignore. It is refused. `unprotect` still
ends a protection that 0.5.0 stored under such a name.

## Forks that a protection leaves

The leader only logged why it left a head, and for a push to 0.4.0 it blamed a revoked token although the name's valid one may have pushed. 0.4.0 recorded only the name, so no rule can land that head safely.
The branch's queue keeps each cause, and `branch protect` asks for them after the adoption. Repeating each landing with the administrator's token would have needed no new request, but would land what the policy had refused.

Under load, `branch protect` once listed its own tip as a fork. There were two causes:

- A hub returns the leader's records once two hubs have stored them, and its queries read them one flush later. The command listed the heads in between. With `fdatasync` delayed by 150 ms, it
  omitted a fork. It now waits until the hub shows the confirmed tip or a descendant. Waiting for an equal tip might never end on a busy branch, and holding every client's response until
  the hub shows its records would add a flush to each landing and pull.
- A page of heads read the branch's record once for the tip, and again for each head's `fork`. A first tip that was stored between the reads was listed as a fork, also by `weir heads`. A page now takes both from one read.
