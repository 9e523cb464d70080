# The cancellation of a fork is an entry in the tip log

## Problem

A close needs two hubs and a landing a majority, and with five hubs those need not overlap. A test killed the two hubs that held a closing manifest, and a delayed landing then landed the commit.
The living hubs cannot tell that run from one without a close, so no catch-up can fix it.

## Options

| Option | Result |
|---|---|
| A delayed landing waits for every hub | One dead hub stops them |
| A close needs a majority | Pushes must work on any two hubs |
| **The close stays a push, and a second request orders it** | Chosen. Without a majority the answer is `null` |

The entry goes into the ledger of check results, as locks do. That ledger and the branch have separate queues, so the entry alone does not say whether a landing came first. Once it has committed,
the leader runs a delayed landing of the fork. That follows every landing that was decided without the entry, and its two outcomes, refused or already landed, are the answer. So the request is a
fourth kind of landing, and needs no new response.

The model (`quick/cancellation`) holds for that rule through two elections. It fails in 7 steps for each simpler answer: without an entry, when the entry commits, and after the proposed landings have committed too.
In the last, a job that decided before the entry proposes after it.

## What stays

The plan was to delete the leader's catch-up before a delayed landing. Leaves of 0.5.0, and closes that a later `weir push` sends, request no cancellation, so they would have lost what they have. It stays.
One request records at most 256 commits, since each costs a walk of the branch's heads. The cost is one ledger page for each close of a fork, and one lookup for each delayed landing.
