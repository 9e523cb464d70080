//! The threads of the clients' jobs (journal/design/ten-times-the-agents.md).
//!
//! The allowances of a thousand clients add up to far more than a hub's cores. At one priority, their jobs would leave
//! the state machine, the connections and the flushes each the share of one job. A limit on the running jobs would make
//! all wait for those that wait for the disk, so the excess jobs start at once too, at a lower priority.

use std::sync::{Arc, LazyLock};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

/// On fewer cores, this many jobs still have the normal priority.
const MIN_NORMAL_JOB_COUNT: usize = 4;
/// A thread with this much more niceness has about a tenth of the weight.
const NICE_INCREMENT: i32 = 10;

/// Only its blocking pool is used. Without privilege a thread cannot regain its priority, so no other pool can lend one.
static LOW_PRIORITY_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .thread_name("weir-excess-job")
        // On Linux this affects only the calling thread. If it fails, the jobs keep the normal priority.
        .on_thread_start(|| _ = rustix::process::nice(NICE_INCREMENT))
        .build()
        .expect("a runtime without sockets needs no system resource")
});

pub(super) struct JobThreads {
    normal_permits: Arc<Semaphore>,
}

impl JobThreads {
    pub(super) fn new(core_count: usize) -> Self {
        let normal_count = (core_count / 2).max(MIN_NORMAL_JOB_COUNT);
        Self {
            normal_permits: Arc::new(Semaphore::new(normal_count)),
        }
    }

    /// Starts `job` on a blocking thread.
    pub(super) fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        match self.normal_permits.clone().try_acquire_owned() {
            Ok(permit) => tokio::task::spawn_blocking(|| {
                job();
                drop(permit);
            }),
            Err(_) => LOW_PRIORITY_RUNTIME.spawn_blocking(job),
        };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use rustix::process::getpriority_process;

    use super::*;

    #[tokio::test]
    async fn jobs_beyond_half_of_the_cores_start_at_once_with_a_lower_priority() {
        let (threads, barrier) = (JobThreads::new(10), Arc::new(Barrier::new(8)));
        let (sender, receiver) = mpsc::channel();
        for index in 0..8 {
            let (sender, barrier) = (sender.clone(), barrier.clone());
            threads.spawn_job(move || {
                barrier.wait();
                let _ = sender.send((index, getpriority_process(None).unwrap()));
            });
        }
        let own_niceness = getpriority_process(None).unwrap();
        for (index, niceness) in receiver.iter().take(8) {
            let increment = if index < 5 { 0 } else { NICE_INCREMENT };
            assert_eq!(niceness, (own_niceness + increment).min(19), "job {index}");
        }
        // Each job returns its permit.
        drop(threads.normal_permits.acquire_many(5).await.unwrap());
    }
}
