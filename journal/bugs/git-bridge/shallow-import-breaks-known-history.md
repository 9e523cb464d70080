# A shallow import made a root of a commit whose parent weir had

**Found by** an independent tester (a model).

**Symptom.** The commit could not land, and every later import of the full repository failed.

**Cause.** The parents of a boundary commit were sought only among earlier imports of repositories. They can also be in the same clone, or be commits
that were made in weir or came from a stream, which have no recorded git id.

**Fix.** Parents are also found in the same import and in the repository's id map. If one stays unknown and weir has any commit without a git id, the
import fails before it stores a manifest, and asks for `git fetch --unshallow`.

**Rejected.** Exporting the whole history to learn its git ids costs as much as the repository is large.

**Cost.** A shallow clone of an unrelated project can no longer be imported into a repository in which agents have committed.

**Test.** `a_shallow_commit_continues_another_branch_of_the_same_clone` and `a_shallow_commit_whose_parent_may_have_been_made_in_weir_is_refused` in
crates/weir-git/tests/bridge/incomplete_sources.rs. Both fail without the fix.
