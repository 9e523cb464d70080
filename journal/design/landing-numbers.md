# The leader numbers landings and deletions, and a closed branch's name means the highest number

## Problem

A closing manifest had its commit's time, so closed heads ranked by the clocks of authors. Three wrong answers followed, each with a test: a reused name meant its earlier landing, a rewound branch
meant its first landing, and a name meant a deleted commit after an older one had landed. Earlier fixes compared ancestry and moved the times of pointers, and each left a case.

## Options

| Option | Result |
|---|---|
| The leader's clock | Two leaders' clocks disagree, and its resolution is one second |
| The index in the tip log | Unknown when the sequencer builds the manifest |
| A deletion copies the highest number that its server shows | The closing manifest of an acknowledged landing arrives up to 0.1 s later, and would bring the branch back |
| **Epoch, term and one counter for the leadership** | Chosen. A deletion asks the leader while it holds the branch's lock |

The closing manifest copies the number and the time of the landing, so two leaders write the same one. The time keeps it among the 256 closed heads that are compared.
A landing without a number keeps its old closing manifest, or each new leader would close history again. A fast-forward has no manifest to hold a number. Into `main`, [the ledger](landing-boundaries.md#stacks) holds it; otherwise a head that it brings in gets a new one while it is still open.

## Cost

About 20 bytes in two manifests for each landing, one read of the landing in the closing job, and one request to the leader for a push that deletes a branch. None of it was timed.
The ranking by time and ancestry stays for heads without numbers, and so do the pointers that an import dates after a deletion: an unfinalized cluster needs both, and an offline import cannot know whether it is finalized.
