# A push that renamed `rel` to `rel/1` only deleted `rel`

**Found by** an independent tester (a model). It was a regression of the fix in [git-server-omits-accepted-refs.md](git-server-omits-accepted-refs.md).

**Symptom.** `git push origin :rel HEAD:refs/heads/rel/1` deleted `rel`, and refused `rel/1` because of `rel`.

**Cause.** The search for a branch that git cannot hold beside the new one ignored the deletions of the same push.

**Fix.** Deletions are checked first, and the search skips the accepted ones.

**Cost.** A push that creates `a` and deletes a branch below `a/` lists all open heads there. It was not measured.

**Test.** `git_server::branches::one_push_renames_a_branch_to_a_name_below_it_and_back` in crates/weir/tests/e2e.
