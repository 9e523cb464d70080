# Checking shared leaves, tokens and the passed tip under faults

## Problem

The [history checker](history-checker.md) covered P1 to P6, and little of what 0.6.0 adds. It never ran git or a sandbox, never killed a mount's server, confined no token, set no check, and upgraded only healthy nodes.
An independent tester (a model that wrote none of weir) listed the documented promises, and added a client and a check for each of these.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where do checks and pauses go? | On `main`, under the landing agents' load. The model of its files then covers the new landings too | A second protected branch needs a second model, and no scoped leaf follows it |
| What may `main@passed` be? | One client sets results one at a time, so they define a sequence. Each answer takes the earliest position that fits, and a node's positions may not decrease | "It only moves forward" is false: a replaced result moves it back |
| How is a pause observed? | The pausing client repeats its request before it resumes, which returns the leader's tip | The tip in the answer to `resume` may come from a retry, after landings have resumed |
| Which agents survive a killed mount? | New ones, on a leaf of their own. They repeat only a step that overlapped a kill of their own server. Every other step must be exact | The existing agents would have had to tolerate I/O errors, and their leaves keep P3, which a reclone does not |
| Do that leaf's faults count as faults? | No | One every 2 s would excuse every other node's endless retries |
| What is git's right answer? | The difference between two models of the tree | A second `git status` without the hook shares the index, and repairs it |

## Does it catch bugs?

`testing/weir-sim/planted/system_bugs.toml` has these. Each ran once for 45 s, with faults only on the shared leaf. The first version missed three.

| Planted bug | First version | What was lacking | Violations in the end |
|---|---|---|---|
| The hook reports no change if the daemon is dead | Caught | | 6 |
| A new daemon accepts the last one's token | **Missed** | A daemon answers only after a command has used the tree, and each of the agent's commands also wrote a new index. It now runs `weir status` between edits | 1 |
| A write reaches a shared object | **Missed** | The agent read the whole tree after each checkout, and cached files get no passthrough. It now searches and edits first | 25 |
| Path limits are ignored | Caught | | 98 |
| Branch limits are ignored | Caught | | 25 |
| An issued token outlives its issuer | Caught | | 138 |
| A pause stops no landing | Caught | | 6 |
| A failed tip stays the passed one | **Missed** | Any unconfirmed answer may be stale, and confirmed ones were rare. The runner now pulls after each result | 4 |
| An untested tip passes | Caught | | 1,757 |

**A reclone that drops the outbox is not caught**, also with a round of every fault. The daemon pushes within milliseconds, and a reclone needs a hub, so the outbox is nearly always empty at the exchange.
A sandbox with a read-only token was meant to keep one, but its leaf refuses the commits. Only a unit test makes that check fail, and `e2e/reclone` covers the case.

## What it found

| Bug | State |
|---|---|
| [A killed update turned weir's own branch into git's](../bugs/git-directory/killed-update-keeps-a-left-branch.md) | Fixed |
| [A restored leaf served no content to its sandboxes](../bugs/working-trees/restored-leaf-serves-no-mounts.md) | Fixed |
| [A pause broke a sandbox's command line of 0.5.0](../bugs/commands/older-command-line-cannot-parse-a-pause.md) | Fixed |
| [A sandbox's command was forbidden during a remount](../bugs/working-trees/remount-forbids-a-connected-client.md) | Fixed |
| [A write during a remount blocks the tree](../bugs/working-trees/write-during-a-remount-blocks-the-tree.md) | Fixed in 0.7.0 |

The first two needed no new check, only new seeds: `cargo test` always uses the same one.

## Wrong guesses

- We took `possibly_damaged` after a server's kill for a bug, since the machine has passthrough. The first open of an unedited file never uses it, as documented.
- A store through a mapping of a dead mount ends the checker with SIGBUS. It now reads the byte from a pipe into the mapping, which gives `EFAULT`.
- An agent that was stopped during `close HEAD --push` ran the same command line for a later task, and got the documented error of a retry. It now names the commit.
- A command line of 0.5.0 drops `passed_tip` from its daemon's answer, which looked like a leaf that never converged.

## Stalls that we did not explain

Three times, on a machine with a load average of 200 to 370 and a saturated disk, a killed daemon or command kept its leaf's lock for 40 to 160 s. The checker reported that as endless retries, an unbounded wait, or `EIO` in a mount.
One such process took 40 s to end after SIGKILL, and one stall hit two unrelated runs in the same minutes. So they were in the kernel, but we had no stack. The limits were not changed. [The cause was found later](../bugs/working-trees/killed-process-keeps-leaf-lock.md).
