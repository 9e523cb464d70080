//! Noticing that this hub's disk cannot be read.
//!
//! Flushes do not show it: a landing reads before it writes, and a job that is blocked looks like a slow merge.

use std::time::Duration;

use weir_consensus::STALL_TIMEOUT;
use weir_store::{ProbeOutcome, StoreError};

use super::HubOutput;
use crate::replica::Replica;
use crate::{Action, Job, JobKind, Time};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval after a failure.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The consecutive failures after which the disk counts as unreadable.
const MAX_FAILURE_COUNT: u32 = 3;

pub(super) struct ReadProbe {
    /// When the running probe started.
    start_time: Option<Time>,
    next_probe_time: Time,
    failure_count: u32,
    /// Whether a checkpoint was requested since one was last readable. It limits the rewrites if they do not help.
    has_requested_checkpoint: bool,
}

impl ReadProbe {
    pub(super) fn new(now: Time) -> Self {
        Self {
            start_time: None,
            next_probe_time: now + PROBE_INTERVAL,
            failure_count: 0,
            has_requested_checkpoint: false,
        }
    }

    pub(super) fn tick(&mut self, replica: &mut Replica) {
        match self.start_time {
            Some(time) if replica.get_age(time) >= STALL_TIMEOUT => {
                let seconds = STALL_TIMEOUT.as_secs();
                set_fault(
                    replica,
                    Some(format!("a read has not finished within {seconds} seconds")),
                );
            }
            None if replica.now >= self.next_probe_time => {
                self.start_time = Some(replica.now);
                let store = replica.store.clone();
                // Without a priority, so that it does not wait behind paced reads.
                let work = move || HubOutput::ReadProbed(store.probe_device()).into();
                replica.push_action(Action::RunJob(Job::new(JobKind::Background, work)));
            }
            _ => {}
        }
    }

    pub(super) fn finish_job(
        &mut self,
        replica: &mut Replica,
        result: Result<ProbeOutcome, StoreError>,
    ) {
        self.start_time = None;
        match result {
            Ok(ProbeOutcome::Readable) => self.has_requested_checkpoint = false,
            Ok(ProbeOutcome::UnreadableCheckpoint) if !self.has_requested_checkpoint => {
                self.has_requested_checkpoint = true;
                replica
                    .log_warning("the checkpoint is unreadable, and will be replaced".to_owned());
                replica.storage.request_checkpoint();
            }
            _ => {}
        }
        let Err(error) = result else {
            self.failure_count = 0;
            self.next_probe_time = replica.now + PROBE_INTERVAL;
            return set_fault(replica, None);
        };
        self.failure_count = self.failure_count.saturating_add(1);
        self.next_probe_time = replica.now + RETRY_INTERVAL;
        if self.failure_count >= MAX_FAILURE_COUNT {
            set_fault(replica, Some(format!("it {error}")));
        }
    }
}

fn set_fault(replica: &mut Replica, fault: Option<String>) {
    match (replica.shared.get_read_fault(), &fault) {
        (None, Some(reason)) => replica.log_warning(format!("the disk is unreadable: {reason}")),
        (Some(_), None) => replica.log_info("the disk is readable again".to_owned()),
        _ => {}
    }
    replica.shared.set_read_fault(fault);
}
