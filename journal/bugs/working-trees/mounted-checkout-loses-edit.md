# A checkout of a mounted tree lost a concurrent edit

**Found by** an independent tester (a model).

**How it showed.** During a checkout, a process appended to a file, synced it and read the edit back by its path. The checkout succeeded, and the edit was gone: 3 of 120 randomly timed edits.

**Cause.** The server replaces its nodes, and then invalidates the kernel's entries. In between, a path still led to the unlinked node.

**Fix.** `open` for writing, `truncate` and `chmod` of a node that the running update has unlinked get `ESTALE`, on which the kernel looks the path up again. So does reading such a node if it has edits. A process that opened the file
before the update still writes to the old one, as in a plain tree.

**Rejected.** `ESTALE` for every reader: the kernel retries only once, so two quick updates could fail a read.

**Cost.** Each `open` takes the server's lock; not measured. `fchmod` of a replaced file, or reopening it through `/dev/fd`, can fail during the update. The first fix also failed them afterwards, which a second tester (a model) found.

**Test.** `edit_by_a_path_that_a_checkout_has_yet_to_invalidate_is_kept` in `crates/weir-worktree/src/tests/mounted/delayed_replies.rs`, and `a_replaced_file_is_changed_and_reopened_through_its_descriptor` in `updates.rs`.
