# A checkout into a masked directory landed deletions

**Found by** an independent tester (a model).

**How it showed.** A sandbox with a tmpfs over a directory checked out a commit that added a file there. Its next commit deleted the directory's other files.

**Cause.** The update wrote to the mask, which then showed a tracked file and counted as a volume. The real directory stayed outdated.

**Fix.** An update that would change a file in a masked directory fails, since no process in the sandbox can write the real one.

**Cost.** One `statx` for each directory of an update.

**Test.** `checkout_into_a_masked_directory_is_refused` in `crates/weir/tests/e2e/working_tree/environments.rs`.

**Two faults of that fix,** found by a tester (a model). A tmpfs over a directory without tracked files took a checkout's new files, which then counted as deleted outside the sandbox.
That checkout now fails (`checkout_into_a_mask_without_tracked_files_is_refused`); an untracked mount on a disk still counts as a volume. And a volume whose tracked files were all deleted could
never be written again. A `restore` that names all of them now refills it, unless it is a tmpfs (`emptied_volume_is_restored_only_whole`).
