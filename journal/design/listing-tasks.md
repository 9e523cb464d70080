# Listing the open tasks that change a path

## The problem

With 3,000 open tasks, `heads` gave an id and a name. Finding those that change one file took 3,000 diff requests and 22 s. The goal is 100 ms.

## What a task changes

| Option | Result |
|---|---|
| `log --all -- PATH` | 44 ms, but it lists commits. It does not say which are open, and counts a change that the task has undone |
| Walk down from each head to the first commit on `main` | Needs no ancestry, and is wrong for a stack whose bottom has landed, and for a task on a fork. Not built |
| A merge base for each head | Exact, and each walks `main` down to its fork point: 3,000 walks of up to 3,000 landings. That is what the 22 s did |
| **One walk of the tip's ancestors, extended on demand and kept** | Chosen. Each head then costs a lookup for each of its own commits. A new tip adds only what it brought in |

## Measurements

The repository of `examples/time_tasks.py`: 60,000 files, 3,000 landings, and 3,000 tasks of three commits and a check result, each on another tip. The leaf's daemon and the command had four cores of a shared machine.
Means of 15 or 20 runs, in milliseconds, with process start.

| Command | Comparing the two trees each time | Keeping each task's changed paths | Scoped leaf, through a hub |
|---|---|---|---|
| `heads --open --json` | 19 | 22 | |
| `heads --open --long --json` | 94 | 88 | 116 |
| `heads --open --path FILE` | 139 | 63 | |
| `heads --open --path DIRECTORY` | 227 | 67, with `--long` | 74 |
| The same, as a new daemon's first command | Not run | 440, one run | |
| `files main --limit 1`; `files main@passed --limit 1` | | 6.4; 6.6 | 6.2; 6.3, without a hub |

Loading two trees takes up to 120 lookups in the cache of manifests, and a quarter of the profile was threads waiting for its lock. The kept paths take at most 24 MB. A head that is new since the last call is compared again,
so a fleet whose heads all move between two calls pays the first column.

The goal is missed by the first call, and by `--long` through a hub. There the records are encoded and decoded as JSON three times, and each head with a result costs the read of a ledger page.

A scoped leaf asks a hub, since it holds neither tokens' names, check results nor other agents' heads.
