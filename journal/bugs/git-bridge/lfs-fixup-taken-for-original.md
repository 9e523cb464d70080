# A commit that `git lfs migrate` rewrote was taken for the original

**Found by** an independent tester (a model).

**Symptom.** The rewritten commit and its descendants were exported with other ids, and with the content in place of the pointer.

**Cause.** An import recognizes a commit by its metadata, parents and files, and the files are compared after pointers are replaced by content.

**Fix.** It also compares the pointers: with the header `git-lfs` of an imported manifest, and with the attributes of one that was made in weir.

**Rejected.** Comparing git ids would no longer recognize a repository after its conversion to SHA-256.

**Cost.** None.

**Test.** `a_commit_that_differs_from_an_earlier_one_only_in_a_pointer_keeps_its_id` in crates/weir-git/tests/bridge/lfs.rs, which fails without the
fix.
