# A sandbox's edits of a mounted tree were committed as deletions

**Found by** an independent tester (a model).

**Symptom.** A sandbox mounted a tree in its own mount namespace, and edited a file. `weir commit --push` on the host landed that file's deletion.

**Cause.** The daemon took a server that answers for a mount that it can see. It looked for the server's edited paths in the empty directory.

**Fix.** After it connects, it checks that its own namespace has the mounts. Otherwise commands fail with `forbidden`, and say how to move the mount.
Moving it unasked was rejected, since that breaks the sandbox's open files.

**Cost.** Five system calls for each connection.

**Test.** `edit_in_a_tree_that_only_a_sandbox_has_mounted_is_no_deletion` in crates/weir/tests/e2e/working_tree/mounts.rs.
