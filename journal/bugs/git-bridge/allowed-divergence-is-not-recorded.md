# An import forgot `--allow-divergence` if it had no new commit

**Found by** a tester (a model).

**How it showed.** A forced push dropped a commit, and the import refused. After the revert and the import with `--allow-divergence` that its hint asks for, each later import was refused again.

**Cause.** Only the landing of an imported commit ends the search for dropped ones. [The forced push](forced-git-push-hides-dropped-commit.md) had already landed the source's tip, so that import landed nothing. A source that was only reset had the same state.

**Fix.** If the divergence is real and the tip has no open head, the import writes a pointer manifest for it, which lands like a commit.

**Cost.** One landing without changes.

**Test.** `allowed_divergence_ends_the_refusals_also_without_a_new_commit`, in crates/weir/tests/e2e/git_server/merged_branches.rs.
