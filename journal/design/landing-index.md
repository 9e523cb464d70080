# A hub's merge bases with a landing

[A stored index](stored-mainline-index.md) has replaced this one, which was bypassed on a busy branch and covered only 8,192 landings.

## The problem

With 30,000 agents [the fleet collapsed](fleet-under-faults.md), and about 60% of a hub's profile was `find_merge_bases` for its leaves. A scoped leaf skips the landings between two tips, so each update of a `.git` asks
whether its old fork point precedes the new one, and each merge asks for its base. The walk read every landing in between and its task's commits, each from the index.

Ten times the agents ask ten times as often, and at four times the landings each is four times as far behind: forty times the work. A hub that is late makes its leaves later still.
The runs on one machine missed this, because their followers had no trees.

## Options

| Option | |
|---|---|
| Compare the landings' numbers | [A number proves no ancestry](git-history-prefetch.md), and says nothing of a task's commit |
| Cache the graph's nodes | Index lookups were about a third of the walk's samples, so it gains less than half, and the cost still grows with the distance. Not built |
| Walk only first parents | Answers only for two landings, in a ninth of the steps. Not built |
| **Remember for each recent manifest the first landing that contains it** | Chosen |

A manifest is then an ancestor of a landing if its position is not later. A query visits only the commits that the landing lacks. Each manifest is indexed once, when a query first names a landing after it.

The index is in memory, and covers 12,288 to 36,864 generations of each protected branch, so it does not grow with the repository. The first query whose heads are 64 generations apart creates it.
Whenever it is not sure of the walk's answer, it leaves the query to the walk: for older history, several bases, or a commit that may have [a copy](../bugs/git-bridge/one-git-commit-as-two-manifests.md).
A proposal that never commits can end a chain, which the next landing then replaces.

## A wrong guess

The first version used the index only for heads that were 64 generations apart, since we took near heads for cheap. In the next run, two thirds of a hub's profile were still in walks, now mostly in the second one, for heads that do not contain each other.
That walk goes back to the fork point of each task that has landed between the heads, however near they are. A test of that shape read 4,006 nodes, and reads under 20 now that an existing index answers every query that it can.
The run did not record its queries, so that this shape is what filled the profile is an inference. No further run was possible.

## Gain

A test counts the graph's nodes that two queries read across 2,000 landings: under 10, where the walk reads each landing and its source. A seeded test compares 21,600 answers with the walk's.
Its time alone was not measured.
