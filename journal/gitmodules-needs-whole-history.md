# A `.gitmodules` without submodules made merges read the whole history

**Found by** an independent tester (a model). It was a regression of the fix in [landings-drop-submodules.md](landings-drop-submodules.md).

**Symptom.** `git rm` of the last submodule leaves an empty `.gitmodules`. On a scoped leaf of such a repository, `merge` and `revert` downloaded the
history back to the import, and failed with `history_missing` offline.

**Cause.** `.gitmodules` starts a search for the nearest list of submodules, and the children of an imported commit without submodules had no list.

**Fix.** An empty `.gitmodules` starts no search, which also covers stored commits. With any other, the child of an imported commit gets an empty list,
which its descendants repeat.

**Limit.** Where `.gitmodules` is not empty and no recent commit has a list, because an earlier release wrote them or an agent added the file, the
search still runs, until a landing's merge adds a list. Treating missing history as having no submodules was rejected: it would hide conflicts.

**Cost.** An empty extension header in the commits of such a repository. Speed was not measured.

**Test.** `submodules::a_scoped_leaf_reverts_offline_if_gitmodules_describes_no_submodule` in crates/weir/tests/e2e.
