# A landed task was taken for an unpushed one

**Found by** the author of the fix (a model), from a reviewer's lead that `list_unpushed_manifests` takes the newest writes for the unacknowledged ones.

**How it showed.** An offline scoped leaf ran `weir land` for a task that had landed. git then took the task's fork point for its merge base with the tip, from which a merge undoes later changes.

**Cause.** A manifest among those writes counted as unknown to every hub. `land` writes it again, and acknowledgements can also come out of order.

**Fix.** It counts so only if the leaf wrote it together with content, after it had got that tip. Neither depends on acknowledgements.
The other callers lose nothing to a wrong list, from reading: `reclone` pushes every write first, and `tag` pushes again after a delay.

**Cost.** Offline, a commit without new content, or one from before the last pull, has no merge base in git with a tip beyond missing history.

**Test.** `repeated_push_of_a_landed_task_gives_git_no_false_merge_base` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
