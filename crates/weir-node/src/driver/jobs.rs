//! The threads that do a state machine's disk I/O.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::time::Instant;

use weir_sync::{Input, Job};

use super::{DriverHandle, Event, StopReason};
use crate::error::{IoContext, NodeError};
use crate::metrics::Stage;

/// Runs flushes on a thread of their own, so that none queues behind another job, and the other jobs on
/// tokio's blocking pool, whose threads exit when idle.
pub(super) struct JobRunner {
    handle: DriverHandle,
    flushes: mpsc::Sender<Job>,
    running_count: usize,
}

impl JobRunner {
    pub fn start(handle: DriverHandle) -> Result<Self, NodeError> {
        let (flushes, receiver) = mpsc::channel();
        let thread_handle = handle.clone();
        std::thread::Builder::new()
            .name("weir-flush".into())
            .spawn(move || {
                for job in receiver {
                    thread_handle.flush_timer().begin_step(Instant::now());
                    run_job(&thread_handle, job, Stage::Flush);
                    thread_handle.flush_timer().end_step();
                }
            })
            .with_operation(|| "start the flush thread".into())?;
        Ok(Self {
            handle,
            flushes,
            running_count: 0,
        })
    }

    pub fn start_job(&mut self, job: Job) {
        self.running_count += 1;
        if job.is_flush() {
            self.flushes
                .send(job)
                .expect("the flush thread runs until its sender is dropped");
        } else {
            let handle = self.handle.clone();
            tokio::task::spawn_blocking(move || run_job(&handle, job, Stage::BackgroundJob));
        }
    }

    pub fn count_finished_job(&mut self) {
        self.running_count -= 1;
    }

    pub fn is_idle(&self) -> bool {
        self.running_count == 0
    }
}

fn run_job(handle: &DriverHandle, job: Job, stage: Stage) {
    let start_time = Instant::now();
    match catch_unwind(AssertUnwindSafe(|| job.run())) {
        Ok(output) => handle.send_input(Input::JobFinished(output)),
        Err(_) => handle.send_event(Event::Stop(StopReason::Panicked)),
    }
    handle.metrics().observe(stage, start_time);
}
