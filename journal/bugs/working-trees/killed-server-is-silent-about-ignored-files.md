# A killed server's lost stores were silent in ignored files

**Found by** a reviewer (a model).

**How it showed.** A mapped database in a build directory could lose its last second of stores without a notice.

**Cause.** Only files that a commit would take were marked.

**Fix.** `status` lists a non-empty ignored file as `possibly_damaged` until its ctime changes. No commit fails for it. The stores are still lost: only passthrough keeps them, and that [changes other results](../../design/exact-mounted-files.md).

**Test.** `mark_of_a_mapped_file_follows_a_rename_spares_closed_files_and_only_warns_of_ignored_ones` in `crates/weir/tests/e2e/working_tree/mounts.rs`.
