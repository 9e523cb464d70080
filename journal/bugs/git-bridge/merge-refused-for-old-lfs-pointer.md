# A git branch that merged `main` could not be pushed if `main` had a pointer without its object

**Found by** an independent tester (a model), as a regression of [the refusal of absent objects](absent-lfs-object-stays-pointer.md).

**How it showed.** The push was refused for a Git LFS object that was lost long ago, although it brought no blob that the server lacked.

**Cause.** Every pointer in the diff to the first parent counted as new.

**Fix.** A pointer does not count if a parent has it at that path, or the commit moves it from another.

**Rejected.** Asking whether the store has the pointer's blob: a refused push has already stored it, so its repeat would pass.

**Cost.** One diff for a commit that has such pointers. It was not measured.

**Test.** `a_pointer_that_a_parent_has_is_merged_and_renamed_without_its_object`, in crates/weir-git/tests/bridge/lfs.rs. It failed without the fix.
