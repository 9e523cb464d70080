# A leaf with a lost frame could not keep a sandbox's commit that restored hubs had lost

**Found by** a model, by reading.

**How it showed.** On a full leaf, `reclone` said to run `weir push`, which a damaged leaf refuses with the hint to reclone. By reading, a scoped leaf's reclone dropped the commit's last copy.

**Cause.** With a lost frame, a reclone did not look for the sandboxes' lost commits, since it might not be able to read them.

**Fix.** It looks for them and copies those that are whole. It reports the others in `lost_commits`.

**Cost.** A damaged leaf asks its hub about the sandboxes' commits, and reads the absent ones twice. Not timed.

**Test.** `reclone_keeps_a_surviving_commit_of_a_sandbox_that_restored_hubs_have_lost` in `crates/weir/tests/e2e/reclone/lost_frames.rs`. The report was incomplete: see [reclone-omitted-destroyed-sandbox-commits](reclone-omitted-destroyed-sandbox-commits.md).
