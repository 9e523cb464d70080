# An upgrade changed the git id of a stored landing

**Found by** an independent tester (a model).

**Symptom.** A task moved `*.bin` to LFS while `main` added such a file. After an upgrade from feb1801, a new git server gave that landing and its descendants other ids.

**Cause.** [The new rule for pointers](landing-replaces-lfs-pointer-with-content.md) applied to every merge with the extension `attributes`, which feb1801 writes too.

**Fix.** The rule needs the value `pointers`. A new merge gets it if a `.gitattributes` has changed, is at the root, or is above a changed file.

**Cost.** Such merges have other manifest ids than before, and the stored ones keep the content instead of a pointer.

**Test.** `a_stored_merge_with_an_empty_attributes_extension_keeps_its_git_tree` in crates/weir-git/tests/bridge/lfs.rs.
