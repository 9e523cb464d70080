# `log A..B` on a scoped leaf listed ancestors of A

**Found by** an independent tester (a model).

**How it showed.** With an unpushed `HEAD` and a gap in the history of `main`, `log main..HEAD` listed commits of `main`.

**Cause.** The hub could not answer, and the leaf's own walk cannot carry an exclusion over a gap.

**Fix.** The leaf walks its own commits, and asks a hub which of them are ancestors of A's newest pushed commits. It needs no hub if all descend from A.
Replacing A by the merge base was rejected: the base's own history may have the gap.

**Cost.** Without a hub, such a range ends with exit status 4. Each page walks the leaf's part of both histories. Not measured.

**Test:** `review::ranges::range_with_unpushed_commits_lists_no_ancestor_of_its_first_side`.
