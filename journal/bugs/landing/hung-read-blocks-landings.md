# A read that never returned blocked its landing

**Found by** a model, while it fixed [unreadable disks](unreadable-disk-keeps-leadership.md).

**Cause.** The read probe tests the device, not each sector. A job that hung beside a working probe had no timeout, and every retry joined its landing. If it was the sequencer's job, the whole branch waited.

**Fix.** A leader with a job that has run for 60 s transfers its leadership, and the requests go to the next leader, which reads another disk. A time limit had been rejected, because a large merge would depose each
leader in turn. So a hub doubles its limit each time, and any job that ends at all ends on some leader. Running the job again on the same hub would read the same sector.

**Safety.** This uses the transfer that an unreadable disk causes. The output of a job from an ended leadership is dropped as before: job numbers are unique in a process, and a leadership takes only its own.

**Result.** On three real hubs, one `pread` of the leader never returned. The repeated landing had not succeeded after 160 s. It now did after 60.2 s (one run each).

**Cost.** A merge of over 60 s is repeated, on each voter at worst. While no other voter can lead, the leader refuses all requests until its job ends. The hung thread stays.

**Tests.** `landing_succeeds_although_one_of_its_reads_never_returns` in `crates/weir-sync/tests/protocol/landing/disk_faults.rs` was an expected failure. `job_timer.rs` tests the doubling.
