# A `.gitmodules` without submodules made merges read the whole history

**Found by** an independent tester (a model). It was a regression of the fix in [landings-drop-submodules.md](landings-drop-submodules.md).

**Symptom.** `git rm` of the last submodule leaves an empty `.gitmodules`. On a scoped leaf of such a repository, `merge` and `revert` downloaded the
history back to the import, and failed with `history_missing` offline.

**Cause.** `.gitmodules` starts a search for the nearest list of submodules, and the children of an imported commit without submodules had no list.

**Fix.** An empty `.gitmodules` starts no search, which also covers stored commits. With any other, the child of an imported commit gets an empty list,
which its descendants repeat.

Nor does a revert or cherry-pick of a commit without a list start one, if it adds and deletes no file: only a new file can replace a submodule.

Where `.gitmodules` was not empty and no recent commit had a list, because an earlier release wrote them or an agent added the file, merges and other picks
still searched. Now a working tree's commit whose parent is such a commit makes that search once, if its leaf has the history, and records the list.

**Open.** Until a commit or a landing's merge has done so, a scoped leaf needs a hub: `scoped_leaf_that_added_gitmodules_reverts_a_new_file_offline` is expected to fail.
Whether a new file replaces a submodule is recorded only in the missing history, so treating that as having no submodules
was rejected: it would hide conflicts. So was trusting the paths in `.gitmodules`, since git does not require a submodule to be named there.

**Cost.** An empty extension header in the commits of such a repository. Speed was not measured.

**Test.** `submodules::a_scoped_leaf_reverts_offline_if_gitmodules_describes_no_submodule` in crates/weir/tests/e2e.
`a_scoped_leaf_reverts_an_edit_offline_although_no_commit_lists_the_submodules` covers picks, and
`scoped_leaf_reverts_a_new_file_offline_after_an_agent_has_added_gitmodules` the recorded list.

## Later: the commit that adds `.gitmodules` starts the list

A leaf with the history searches it once, since git allows a submodule without that file. A scoped leaf records an empty list, which is what every merge of the parent already assumes.
Only a `.gitmodules` that an earlier release committed without a list still needs a hub.
