# A Git LFS pointer whose object was absent stayed a pointer for good

**Found by** the authors (models), who had listed it in the manual.

**Symptom.** An import of a clone without all its objects succeeded with a warning. Agents then had pointer text as the files, also after `git lfs
fetch --all` and another import.

**Cause.** A manifest never changes, and a later import recognizes the commit by its git id.

**Fix.** A new commit with such a pointer fails the import before any manifest is stored, and the git server refuses its push. An import after the
objects are fetched then stores the content. `--allow-lfs-pointers` keeps the earlier behaviour for objects that nobody has. Pointers that are already
stored stay, until a commit replaces them.

**Rejected.** A later commit that replaces the pointers leaves the history wrong, and conflicts with the next change of such a file in git.

**Cost.** An import of an LFS repository as a stream, or of a clone with only its checkout's objects, now fails without the option.

**Test.** `an_import_fails_until_the_source_has_every_object` in crates/weir-git/tests/bridge/lfs.rs. Before the fix, the test beside it asserted that
the same import succeeds.
