# `status` omitted an unlanded commit that was no head

**Found by** the authors (models), in their journal.

**How it showed.** A commit left `unlanded` once it had a child on its branch, be that a deposed leader's proposal or another agent's fork.

**Cause.** `status` asked whether the commit was a head.

**Fix.** A leaf lists it until the tip contains it or it is closed. A scoped leaf may lack the ancestry, and follows no closed heads. Unless its own store shows the commit
in the tip, it asks a hub, which runs the same query for `GET /v1/landing-status`. Without an answer it lists the commit, as `push` would request its landing.

**Rejected.** Listing every such commit on a scoped leaf lists landed ones. The routes for heads and merge bases need a request for each head, and cannot tell a closed merge from a closed fork.

**Cost.** For such a commit, `status` walks from the tip back to its generation, and a scoped leaf makes one request. Not measured.

**A first version** gave each of three hubs 1 s for each commit, beyond `--timeout`, as a tester (a model) found. The requests now share 2 s or the rest of that timeout, and an isolated daemon makes none.

**Tests:** `status_lists_a_commit_that_is_no_head_until_it_lands` and `scoped_leaf_lists_a_commit_that_has_a_child_until_it_lands_or_is_closed`, in `unintended_landings::implied`.
