# A checkout of a mounted tree lost a concurrent edit

**Found by** an independent tester (a model).

**How it showed.** During a checkout, a process appended to a file, synced it and read the edit back by its path. The checkout succeeded, and the edit was gone: 3 of 120 randomly timed edits.

**Cause.** The server replaces its nodes, and then invalidates the kernel's entries. In between, a path still led to the unlinked node.

**First fixes.** An edit of a node that the running update had unlinked got `ESTALE`, on which the kernel looks the path up again. A request could arrive after the update, so that was extended to every replaced file that nobody had open.
The exception kept `fchmod` and `/dev/fd` working, and left three ways to lose an edit:

1. A late request by path, while any process had the old file open.
2. An `open` for writing between the plan and the transaction, whose first write came after it.
3. A `chmod` or `truncate` that passed the check, and took the lock again after the transaction (by reading).

**Fix** (`mount/server/access.rs`). An edit begins with a writable `open`, a `truncate` or a `chmod`, and is counted under the lock that checks it.

- One that began during the command and has not ended cancels the update, as a finished one does. The server need not see a write, so this also holds under passthrough.
- One that begins on a replaced node gets `ESTALE`, unless it provably came through a descriptor. The kernel's retry resolves a path anew, so a thread's second request for the node is such a proof.
  `fchmod` is not retried and its request equals that of `chmod`, so there the server reads `/proc/TID/syscall`. If it cannot, the call fails, and nothing is lost.

A process that had the file open for writing before the command still writes to the old one, as in a plain tree.

**Rejected.**

| Option | Why |
|---|---|
| `ESTALE` for every reader | The kernel retries only once, so two quick updates could fail a read |
| `ESTALE` for every edit of a replaced file | `fchmod` and `/dev/fd` then fail where a plain tree allows them |
| Refuse to replace any file that is open for writing | One idle editor or database would block every checkout |
| Apply a late `chmod` to both files | An `fchmod` of the old file would edit the new one |

**Cost.** `open` and `release` take the server's lock once; not measured.

**Tests.** In `crates/weir-worktree/src/tests/mounted/`: `late_edit_by_path_reaches_the_new_file_while_the_replaced_one_is_open` holds a request back until the checkout has returned, and
`a_writable_open_during_a_checkout_cancels_it_before_any_write` opens the file after the plan. Both failed before the fix.
