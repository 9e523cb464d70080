# A confined token closed other agents' tasks without their changes

**Found by** a tester (a model).

**How it showed.** In three ways. A token for `bob/*` merged `alice/task`, deleted its file and landed, which closed that task. It asked to land another's head into a branch that had it already, and `already_landed` closed it. And a `--path` token undid a fix outside its paths that had been made in a merge commit.

**Cause.** The leader closed every included head and every landed source, whoever asked. Dropped changes were checked only for `--path`, and only in commits with one parent.

**Fix.** A head on a branch that the token may not close stays open if the source has undone a part of it, or if the answer is `already_landed`. The changes of foreign work are now its difference from the newest landed or own commits on which it builds, which covers merges. [confined-closing.md](../../design/confined-closing.md) has the options. A later leader closes every fork that the tip contains, so the landing lists those that stay open, in the extension `dropped-forks`. It applies after finalization at 0.7.0.

**Test.** `e2e/confinement/dropped_work.rs`.
