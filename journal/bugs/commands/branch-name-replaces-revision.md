# A branch's name replaced a range or a qualified tag

**Found by** two independent testers (models).

**How it showed.** A branch `main..HEAD` changed what that range meant on every leaf, and a protected branch `refs/tags/v1` redirected that name.

**Cause.** Both lookups tried the whole text as a branch first.

**Fix.** A range wins if both its sides resolve, and `refs/tags/NAME` never means a branch. Commands refuse such new names. Refusing them in the format was
rejected, since stores may hold them.

**Cost.** An existing branch `refs/tags/X` is now `refs/heads/refs/tags/X`, and one that reads as a valid range is reached by its id.

**Tests:** `review::ranges::branch_does_not_replace_a_range_of_its_name` and `tags::qualified_tag_name_never_means_a_branch`.
