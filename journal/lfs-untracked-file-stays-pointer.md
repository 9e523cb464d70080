# A file that an agent took out of Git LFS stayed a pointer in git

**Found by** an independent tester (a model).

**Symptom.** After an agent removed a file's `filter=lfs` attribute, git clones had the pointer's text as the file.

**Cause.** The export chose between pointer and content only for files that changed.

**Fix.** If a commit that was made in weir, including a merge or a landing, changes a `.gitattributes`, the export writes the content of each file
that loses the attribute.

**Rejected.** Also converting the files that gain the attribute would change more existing ids, and git checks those files out correctly.

**Cost.** In a history that already has such a commit, a new export or mirror gives it and its descendants other ids than an old one, whose commits
were wrong. An export looks up the attributes of every file below a changed `.gitattributes`; the time was not measured.

**Test.** `a_file_that_an_agent_takes_out_of_lfs_is_exported_as_content` in crates/weir-git/tests/bridge/lfs.rs, which fails without the fix.
