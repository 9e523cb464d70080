# An export of 0.3.0 with an agent's Git LFS file could not be continued

**Found by** an independent tester (a model).

**Cause.** 0.3.0 exported such a file's content, and 0.4.0 a pointer, so the commit has another id and git refuses to move the branch. The changelog did not say so.

**Fix.** An export converts 0.3.0's `weir-commits` instead of deleting it, and builds on those commits. Such a file becomes a pointer when it next changes. 0.3.0 also took a merge's submodules from its first parent,
so the child of such a commit is compared with the submodules that git has.

**Rejected.** Restoring the old ids everywhere: it would change those that 0.4.0 has served. Replacing the branch: every clone of the export would have to follow a rewritten history.

**Cost.** That repository's ids differ from those of a new export, as they did before, and its `weir-commits` is needed. 0.4.0 deletes the file's entries, so after its failed export the changelog's step still applies.

**Tests.** crates/weir/tests/e2e/git/legacy_exports.rs.
