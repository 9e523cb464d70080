# A task landed again without its reverted change of a submodule

**Found by** an independent tester (a model).

**Symptom.** A task's landing changed only a submodule, and was reverted. A fix on that task then landed, and the submodule stayed at its old commit.

**Cause.** The search for [reverted work](../../design/reverted-landings.md) compared trees, and submodules are in the header.

**Fix.** It also compares the submodules of the landing, its parent, the tip, the source and the bases. A submodule that moved with the same commit is not reverted.

**Cost.** A task that added a submodule is refused if the tip has both moved and updated it, until the task merges the tip.

**Tests.** The two that start with `task_whose_landed_submodule` in crates/weir/tests/e2e/submodules.rs.
