# A cursor of `log` continued another list

**Found by** independent testers (models).

**How it showed.** Paging a range over the socket as the manual said listed the excluded commits from the second page on. On a scoped leaf, pages shifted if the
branch moved between them.

**Cause.** The cursor held only a position, and the list came from the next request's revision.

**Fix.** The cursor also holds the start and the excluded id. Older cursors, and those of the HTTP API, are still accepted.

**Cost.** A cursor is up to 130 characters longer, and one of `log REV` is no cursor for the HTTP API.

**Test:** `review::ranges::cursor_continues_its_own_list_whatever_the_revision_means_by_then`.
