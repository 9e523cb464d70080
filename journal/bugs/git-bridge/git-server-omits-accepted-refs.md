# The git server accepted refs that it then left out

**Found by** the authors (models), who had listed it in the manual.

**Symptom.** Pushes of `rel/1` beside `rel`, as branches or tags, and of `refs/heads/HEAD` succeeded, and were not listed. So was a branch `tags/NAME`
at the commit of the tag NAME.

**Cause.** weir's names have no directories, and only the listing knew git's rules.

**Fix.** A push of such a name is refused. The leader refuses such a tag on every interface, since tags are permanent; it keeps the names in memory
because the store finds them only by hash. Agents name branches without asking a hub, so the server lists a branch that git cannot hold as
`refs/weir/ID`. A pushed `tags/NAME` gets a pointer, which tells it from a commit that only a tag reaches.

**Cost.** A new outcome in the wire protocol. A leader reads the ledger of tags once, at its first new tag. Not measured.

**Test.** `each_branch_is_refused_or_listed` in crates/weir/tests/e2e/git_server/branches.rs and
`a_tag_that_git_cannot_hold_beside_another_is_refused` in crates/weir/tests/e2e/git_server/tags.rs. Both fail with the previous release.
