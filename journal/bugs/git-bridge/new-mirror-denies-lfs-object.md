# A new mirror answered 404 for an agent's Git LFS object

**Found by** a tester (a model).

**How it showed.** A clone had fetched an agent's branch. After the mirror was deleted, `git checkout` of it failed.

**Cause.** An agent's object enters a mirror with the export of its commit, and a new mirror exports only protected branches and tags.

**Fix.** Before it answers 404, the server exports the branches that a fetch lists.

**What remains.** Nothing maps a SHA-256 hash to an agent's file. So for a branch that is not listed, the answer is still 404, and now names the fetch that exports it.

**Cost.** One listing for each batch with an absent object.

**Test.** `external_tools_a_new_mirror_has_the_object_of_an_agents_open_branch`, in crates/weir/tests/e2e/git_server/lfs.rs.
`external_tools_a_new_mirror_has_the_object_of_an_agents_closed_branch` is an expected failure.
