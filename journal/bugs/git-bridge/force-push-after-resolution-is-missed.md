# An import missed a force push after a resolved conflict

**Found by** a tester (a model).

**How it showed.** An import conflicted, and landed through a resolution. git's `main` then dropped that commit. The next import exited with 0, and the dropped file stayed.

**Cause.** The search for the last import read only the mainline and each landing's own source.

**Fix.** It walks all ancestors of the tip by generation, and gives each the oldest mainline commit that contains it. The git commit that entered last is the result.

**Rejected.** Taking the git commit of the highest generation: after `--allow-divergence`, that may be a dropped one. Searching each source's ancestors up to a landing:
a task that began at an older import would make that the last one.

**Cost.** The walk reads every manifest since the last import, where it read two for each landing, and goes on to the oldest commit at which a later task began. Not measured.

**Test.** `force_push_is_refused_after_an_import_has_landed_through_a_resolution_or_a_task`, in crates/weir/tests/e2e/git/outdated_leaves.rs.
