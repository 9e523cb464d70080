# An export of 0.3.0 with an agent's Git LFS file cannot be continued

**Found by** an independent tester (a model).

**Cause.** 0.3.0 exported such a file's content, and 0.4.0 a pointer, so the commit has another id and git refuses to move the branch. The changelog did not say so.

**Fix.** The changelog has the upgrade step. Restoring the old ids was rejected: it would change those that 0.4.0 has served for the same manifests.

**Test.** None: no code changed.
