# Passed tips, pauses and stack checks

## The problem

A trial on Django landed a rename and a new caller together at 300 landings a minute. Each had passed its check. The example runner, with a 7 s test, reverted one after 82 s and 411 further
landings, and gave up on two failures a second apart. Every task that began meanwhile had a failing tree, since nothing named the last good tip. In a stack of three, the bottom failed its review and
landed with the top.

## Where the passed tip lives

| Option | Result |
|---|---|
| A serial merge queue | With a 5 s test it lands 12 a minute, where the fleet needs 500. Not built |
| Land tested tips into a branch `green` | Tried in that trial. The tips get other ids, and `git diff main` failed in a task that started there |
| Each reader walks the mainline and reads the ledger | A scoped leaf has neither, so it would ask a hub at the start of every task. The cost grows with the runner's lag. Not built |
| A field of the branch's record | 0.5.0 refuses a record with an unknown flag, and gets every branch's record |
| A new message and a new table | It would repeat all that records have: the second copy before one is shown, epochs, restores, backups, recovery, and a scoped leaf's fetch of a tip before it shows it |
| **Further records of the tip log, under names that no branch can have** | Chosen. All of that applies unchanged, and the consensus crate needed no edit. Resolving `main@passed` reads two metadata values in memory |

Hubs leave these records out for a client of 0.5.0, in one function that also strips the details of check results. Without it, the capability check would drop the whole message, and such a leaf would get no tips.

## Why two records

The first design had one, written by the branch's sequencer after a result had committed. A leader that died between the two entries would leave `main@passed` on a tip whose result says `failed`, until a
successor looked again; and that search would run in the queue of the landings. With one record written by the ledger's queue instead, a new policy would be two entries, and the state between them can be weaker than both
the old and the new policy.

So each record has one writer, and commits in the entry that it must agree with. `NAME controls` goes with the branch's own record, in order with its landings, which is what makes a pause exact.
`NAME passed` goes with the page of results. It names the checks that chose it, so a reader never takes it for the answer under other checks, and any leader sees that it is outdated.

## The search

It is triggered by state, and not by events. Moving only when a result arrives misses a commit that has its results first and then lands as a fast-forward. The leader remembers the tip that it last examined, and walks
down from the new tip to that, or to the oldest tip with a new result. A new leader, new checks or a withdrawn result start a walk that ends at the first tip that has passed. The limit of 32,768 tips bounds the walk in a
long history on which nothing has passed. It runs in the ledger's job, so it delays no landing.

A seeded test compares the record with the definition after each of 3,200 events: results, landings, fast-forwards, new checks, and elections that lose a proposed page.

## Smaller choices

- A pause belongs to a token, since the runner must land its reverts during it. Another runner cannot take it over, which would stop those, but can end it, so that a dead runner needs no administrator.
- A stack check is also stored as a required check, so a leaf or a backup of 0.5.0 sees at least that.
- `land --wait` polls, with a delay of an eighth of the time waited and at most 2 s. Holding the request on the leader would need a new message and state for each waiting agent that every election loses. The end of a pause
  needs no polling, because the leaf gets that record anyway.

## What a second tester found

These came from using the programs, after the first tests had passed. Each now has a test that failed before its fix.

| Finding | Cause | Fix |
|---|---|---|
| `land --wait` landed a commit after `close --push` had reported its landing as cancelled | Every repeat was an explicit request, which overrides a close | Repeats are delayed requests, which the leader refuses for a closed source. A check on the leaf would race with the close, and a scoped leaf follows no closed head. The first delayed request is sent at once: if that is refused, the close preceded the wait, and the repeats stay explicit |
| git's `main@passed` was an unchecked commit | An HTTP landing can protect a branch of that name, and the git server listed tips before passed tips | The suffix precedes a protected branch too, and `branch protect` refuses it |
| A `POST /v1/pauses` that had waited at a stopped hub ended a later pause | The hub renewed the fence for a client that had gone to another hub | The guard of check results |
| On a paused branch without a tip, a refused commit became the first tip | Only a policy kept the leader from choosing among the heads | A pause does too |
| Without a daemon, a scoped leaf ended every `checkout main@passed` with exit status 4 | Nothing brought the record between commands | A leaf that has no passed tip confirms the tips first. One that has one asks nothing, as for `main` |
| `revert "" B` undid only B, and succeeded | An empty first revision meant an absent field | The command line sends a list |

Nothing wrong was found in the leader's search, in pauses under three concurrent landers, or in reverts of renames and large files.
