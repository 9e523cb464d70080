# A hub finds the tag that `git describe` names

## Problem

A tree's `.git` ends at each fork point, so weir chooses the one tag before it that git sees. git names the tag with the fewest commits since, which is the tagged ancestor with the most ancestors of its own.
A scoped leaf has the tags' names and targets, but neither their manifests nor the history, and [guessed wrongly](../bugs/git-directory/describe-names-wrong-tag.md).

## Options

Only the last was built, and none was timed.

| Option | Result |
|---|---|
| Sort the tags by version | A guess again: a release branch's tag may be unmerged |
| Fetch every tag's manifest | Each brings its whole tree |
| A merge-base query for each tag | Any landing may merge a tag, so each unmerged one costs a query in each checkout |
| **One query, with the fork point and the newest page of tags** | Chosen. The page makes the answer constant, so the record keeps it until a tag is added, and hubs merge and refuse it like a query for merge bases |

Like git, the search compares at most ten tagged ancestors. It takes those of the highest generations, and compares two by counting the ancestors that only one has. The mainline index answers each membership test, so
a release branch costs its own commits.

## Cost

A repository without tags asks nothing, and nor does a commit. With tags, a scoped leaf makes one round trip for each new fork point, and the hub reads all tags for it.
A hub of 0.6.0 cannot answer, and an overloaded one refuses. `git describe` then names no tag until a later `weir pull` or checkout.
