# After an upgrade, a revert did not restore a submodule

**Found by** an independent tester (a model).

**Symptom.** Under an earlier release an agent replaced a submodule with files. The export of that commit's revert had neither the files nor the submodule.

**Cause.** The old commit still lists the submodule, so the export saw no change. Only imports set `git-restores-submodule`.

**Fix.** Any new commit gets that extension if it has a submodule that the commit it is built on lists but replaces with files. Stored commits keep their git ids.

**Cost.** An empty extension header on such commits. Speed was not measured.

**Test.** `a_revert_restores_a_submodule_that_an_earlier_release_still_lists_below_files` in crates/weir-git/tests/bridge/submodules.rs.
