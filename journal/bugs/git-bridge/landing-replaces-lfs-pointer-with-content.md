# A landing had a file's content in git, where its attributes required a pointer

**Found by** an independent tester (a model).

**Symptom.** `main` renamed or edited a file while a git user moved it to LFS. Each new clone then listed it as modified.

**Cause.** A merge took pointers only for the files that both sides had unchanged, and inherited the others from its first parent.

**Fix.** A file that gains the attribute in a merge, and that only one parent has in that version, is written as a pointer.

**Cost.** At first this [changed the git ids of stored merges](upgrade-changes-git-id-of-lfs-landing.md).

**Test.** `a_merge_has_a_pointer_for_a_file_that_only_the_side_without_the_attribute_has` in crates/weir-git/tests/bridge/lfs.rs.
