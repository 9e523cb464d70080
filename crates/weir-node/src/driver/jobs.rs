//! The threads that do a state machine's disk I/O.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use weir_sync::{Input, Job, JobClass, JobKind};

use super::{DriverHandle, Event, StopReason};
use crate::error::{IoContext, NodeError};
use crate::fairness::Client;
use crate::metrics::Stage;

/// Runs each kind of flush on a thread of its own, so that none queues behind another job, and the other jobs on
/// tokio's blocking pool, whose threads exit when idle.
pub(super) struct JobRunner {
    handle: DriverHandle,
    store_flushes: mpsc::Sender<Job>,
    /// Only a hub has a tip log.
    tip_log_flushes: Option<mpsc::Sender<Job>>,
    running_count: usize,
}

impl JobRunner {
    pub(crate) fn start(handle: DriverHandle, is_hub: bool) -> Result<Self, NodeError> {
        let store_flushes =
            start_flush_thread("weir-flush", handle.clone(), move |handle, job| {
                handle.flush_timer().begin_step(Instant::now());
                run_job(handle, job, Stage::Flush);
                handle.flush_timer().end_step();
            })?;
        let tip_log_flushes = if is_hub {
            let run = |handle: &DriverHandle, job| {
                handle.tip_log_timer().begin_step(Instant::now());
                run_job(handle, job, Stage::TipLogFlush);
                handle.tip_log_timer().end_step();
            };
            Some(start_flush_thread("weir-tip-log", handle.clone(), run)?)
        } else {
            None
        };
        Ok(Self {
            handle,
            store_flushes,
            tip_log_flushes,
            running_count: 0,
        })
    }

    pub(crate) fn start_job(&mut self, job: Job, client: Option<Arc<Client>>) {
        self.running_count += 1;
        if let Some(class) = job.class() {
            return self.start_client_job(class, job, client);
        }
        let flushes = match job.kind() {
            JobKind::StoreFlush => &self.store_flushes,
            JobKind::TipLogFlush => self.tip_log_flushes.as_ref().expect("the node is a hub"),
            JobKind::Background => {
                let handle = self.handle.clone();
                tokio::task::spawn_blocking(move || run_job(&handle, job, Stage::BackgroundJob));
                return;
            }
        };
        flushes
            .send(job)
            .expect("a flush thread runs until its sender is dropped");
    }

    /// The job waits while its `client` is over its share, and then for its turn in `class`.
    fn start_client_job(&self, class: JobClass, job: Job, client: Option<Arc<Client>>) {
        let (handle, scheduler) = (self.handle.create_client_handle(), self.handle.scheduler());
        if job.is_optional() && scheduler.should_shed_query(class) {
            return handle.send_input(Input::JobFinished(job.refuse()));
        }
        let run = move || run_job(&handle, job, Stage::BackgroundJob);
        match client {
            None => scheduler.job_threads.spawn_job(class, run),
            Some(client) => client.spawn_job(class, run),
        }
    }

    pub(crate) fn count_finished_job(&mut self) {
        self.running_count -= 1;
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.running_count == 0
    }
}

fn start_flush_thread(
    name: &str,
    handle: DriverHandle,
    run: impl Fn(&DriverHandle, Job) + Send + 'static,
) -> Result<mpsc::Sender<Job>, NodeError> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || {
            for job in receiver {
                run(&handle, job);
            }
        })
        .with_operation(|| format!("start the thread {name}"))?;
    Ok(sender)
}

fn run_job(handle: &DriverHandle, job: Job, stage: Stage) {
    let start_time = Instant::now();
    match catch_unwind(AssertUnwindSafe(|| job.run())) {
        Ok(output) => handle.send_input(Input::JobFinished(output)),
        Err(_) => handle.send_event(Event::Stop(StopReason::Panicked)),
    }
    handle.metrics().observe(stage, start_time);
}
