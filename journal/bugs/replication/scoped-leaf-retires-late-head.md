# A scoped leaf retired a head that a lagging hub listed late

**Found by** a developer (a model), in one of 24,000 simulator seeds. It is a regression of [the fix for heads after a restore](scoped-heads-diverge-after-restore.md).

**How it showed.** A leaf showed a head before it learned of the cluster's first epoch, and then moved to a hub that lacked it. That hub listed it 0.3 s later, and the leaf lacked it for good.

**Cause,** by reading the trace and the code. A head from an earlier epoch that the hub's first list omits is queued for retirement. The later listing found it still open, and so did not
reopen it. The queued retirement then ran.

**Fix.** A listing cancels the queued retirement of a head that the hub had only omitted.

**Cost.** One lookup for each listed head and queued retirement. It was not measured.

**Test.** `an_earlier_head_that_a_lagging_hub_lists_late_is_not_retired`, in crates/weir-sync/src/leaf/scope/heads.rs, failed without the fix. The seed, 201007606, no longer gives that schedule, so it could not confirm the fix.

## A staged retirement

An independent tester (a model) then saw observers drop heads that their authors' daemons pushed again just after a restore. The retirement had been written but not flushed, so the listing still found the head open.
The leaf now remembers which omitted heads it has retired, and reopens one when it is listed. That costs 32 bytes of memory for each lost head.

**Test.** `backups::scoped_leaves_list_the_heads_that_return_just_after_a_restore`.
