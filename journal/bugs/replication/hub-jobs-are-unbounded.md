# A hub started every job of its clients, and ended none

**Found by** a tester (a model), on the real programs.

**How it showed.** Three one-core hubs under eight handoffs a second of old tasks reached 3 GB and 400 threads, and lost their leader. An HTTP query kept a core busy 80 s after its client had left.
In a fleet of 12,000 agents, hubs had 1,000 threads, and logged `the disk is unreadable` 47 times on sound disks.

**Cause.** Each client had a share, and nothing bounded the sum. The excess jobs ran at a lower priority, so a preempted one held the allocator's or the store's lock for long.
The probe of the disk queued behind clients' jobs for one of tokio's 512 threads. Peers shared the connection threads and the state machine's queue with all clients.

**Fix.** [Classes of jobs with limits, cancellation, and threads and a queue for peers](../../design/hub-admission.md).

**Cost.** A hub has two to four more threads. An overloaded hub refuses queries for `.git`, and answers HTTP queries with 503.

**Tests:** `a_flooded_hub_bounds_its_jobs_serves_handoffs_and_landings_and_is_idle_once_the_clients_leave`, which 0.6.0 fails, and those of `job_threads.rs`, `event_queue.rs` and `cancellation.rs`.
