# A file that an agent took out of Git LFS stayed a pointer in git

**Found by** an independent tester (a model).

**Symptom.** After an agent removed a file's `filter=lfs` attribute, git clones had the pointer's text as the file.

**Cause.** The export chose between pointer and content only for files that changed.

**Fix.** If a commit that was made in weir, including a merge or a landing, changes a `.gitattributes`, the export writes the content of each file
that loses the attribute.

**Rejected.** Also converting the files that gain the attribute would change more existing ids, and git checks those files out correctly.

**The first fix broke upgrades.** It applied to commits of any age. An independent tester (a model) showed that a new mirror then gave stored commits, pushed ones and their
tags other ids than the old mirror, and refused the pushes of existing clones. Now only commits with the extension `attributes` are converted. Each new merge has it,
because an export may compare a merge with any parent. `a_stored_commit_that_took_a_file_out_of_lfs_keeps_its_git_id` failed with the first fix.

**Cost.** Stored commits keep their pointers, and a merge is 12 bytes longer. An export looks up the attributes of every file below a changed `.gitattributes`; the time was not measured.

**Test.** `a_file_that_an_agent_takes_out_of_lfs_is_exported_as_content` in crates/weir-git/tests/bridge/lfs.rs, which fails without the fix.
