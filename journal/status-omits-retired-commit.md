# `status` omitted an unlanded commit that was no head

**Found by** the authors (models), in their journal.

**How it showed.** A commit left `unlanded` once it had a child on its branch, be that a deposed leader's proposal or another agent's fork.

**Cause.** `status` asked whether the commit was a head.

**Fix.** A full leaf lists it until the tip contains it or it is closed. A scoped leaf has neither the ancestry nor the closed heads, and `status` asks no hub,
so there it is listed only while it is a head; `push` lands it all the same.

**Cost.** For such a commit, `status` walks from the tip back to its generation. Not measured.

**Test:** `unintended_landings::implied::status_lists_a_commit_that_is_no_head_until_it_lands`. For scoped leaves, the expected failure
`known_issues::landing::scoped_leaf_lists_an_unlanded_commit_that_has_a_child`. Listing every such commit there was rejected, since it would list landed ones.
