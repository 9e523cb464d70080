# A checkout of a mounted tree lost a concurrent edit

**Found by** an independent tester (a model).

**How it showed.** During a checkout, a process appended to a file, synced it and read the edit back by its path. The checkout succeeded, and the edit was gone: 3 of 120 randomly timed edits.

**Cause.** The server replaces its nodes, and then invalidates the kernel's entries. In between, a path still led to the unlinked node.

**Fix.** `open` for writing, `truncate` and `chmod` of a node that the running update has unlinked get `ESTALE`, on which the kernel looks the path up again. So does reading such a node if it has edits. A process that opened the file
before the update still writes to the old one, as in a plain tree.

**Rejected.** `ESTALE` for every reader: the kernel retries only once, so two quick updates could fail a read.

**Cost.** Each `open` takes the server's lock; not measured. `fchmod` of a replaced file, or reopening it through `/dev/fd`, can fail during the update. The first fix also failed them afterwards, which a second tester (a model) found.

**A late request.** The test below lost its `chmod` once, under load. By reading, the call had resolved the old entry, and its request arrived after the update had cleared the node's mark. So a replaced file also gets `ESTALE`
after the update, unless it is open. The request of `fchmod` equals that of `chmod`, and the kernel does not retry it, so the race remains while any process has the old file open. An `O_PATH` descriptor reproduces the late request
in `edit_that_resolved_its_path_before_a_checkout_does_not_reach_the_replaced_file`. Counting descriptors takes the server's lock once more in `open` and in `release`; not measured.

**Test.** `edit_by_a_path_that_a_checkout_has_yet_to_invalidate_is_kept` in `crates/weir-worktree/src/tests/mounted/delayed_replies.rs`, and `a_replaced_file_is_changed_and_reopened_through_its_descriptor` in `updates.rs`.
