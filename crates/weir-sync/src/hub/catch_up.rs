//! Copying a large backlog from several peers, in one peer's log order.
//!
//! Streams catch up independently, so manifests outrun their blobs and the deferred set grows with the history.
//! Instead a recovering hub asks one peer to divide its log into slices, and fetches a bounded window of them from
//! all peers. The batches are stored as those of any stream, so nothing here affects an answer, and a restart
//! continues from the hub's vector. Streams take over for the end, and whenever the slices stall (journal/design/rebuilds.md).

use std::collections::VecDeque;
use std::time::Duration;

use weir_format::{Lane, VersionVector};
use weir_store::Priority;

use super::peers::Peers;
use crate::job::Output;
use crate::replica::{Replica, compute_backoff};
use crate::replication::Receiver;
use crate::{ConnectionId, Message, NodeState, Time, TransferMeter, TransferProgress};

/// The slices that may be requested and not yet durable. A smaller backlog is left to the streams.
const WINDOW_SLICE_COUNT: usize = 8;
/// The most of those from one peer.
const MAX_PEER_SLICE_COUNT: usize = 4;
const PLAN_SLICE_COUNT: usize = 2 * WINDOW_SLICE_COUNT;
const LARGE_BACKLOG_BATCH_COUNT: u64 = 512;
/// How often a hub that follows streams asks whether its backlog is large.
const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time for which streams take over after a stall.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct CatchUp {
    /// `None` while the streams are in use.
    transfer: Option<Transfer>,
    plan_request: Option<PlanRequest>,
    next_plan_time: Time,
    first_plan_deadline: Option<Time>,
    /// The transfers that were abandoned.
    failure_count: u32,
    /// Whether replies to this hub's requests may still arrive.
    has_requested_slices: bool,
    meter: TransferMeter,
    /// The size that the log is expected to reach.
    expected_log_bytes: u64,
    progress: Option<TransferProgress>,
}

struct PlanRequest {
    request_id: u64,
    connection: ConnectionId,
    time: Time,
}

struct Transfer {
    /// The planned slices that are not durable, in order.
    slices: VecDeque<Slice>,
    /// What this hub holds once it has them.
    planned: VersionVector,
    /// The size of the planning peer's log after them.
    unplanned_bytes: u64,
    progress_time: Time,
    /// Whether the window has been requested again since a slice last became durable.
    has_retried: bool,
}

struct Slice {
    /// For each of its origins, the batch before its first and its last.
    start: VersionVector,
    end: VersionVector,
    source: Option<ConnectionId>,
    /// A source that did not deliver it.
    failed_source: Option<ConnectionId>,
}

/// Answers a [`Message::PlanCatchUp`]. After an error the plan is empty, and the peer uses streams.
pub(super) fn serve_plan(
    replica: &mut Replica,
    connection: ConnectionId,
    request_id: u64,
    vector: VersionVector,
) {
    if !replica.begin_reply(connection) {
        return;
    }
    let slice_bytes = replica.tuning.get_slice_bytes();
    replica.spawn_job(move |store| {
        let plan = store.with_priority(Priority::Background, || {
            store.plan_slices(&vector, slice_bytes, PLAN_SLICE_COUNT)
        });
        let (slices, remaining_bytes) = plan.unwrap_or_default();
        Output::ReplyRead {
            connection,
            message: Message::CatchUpPlan {
                request_id,
                slices,
                remaining_bytes,
            },
        }
    });
}

/// Returns the bulk connection and the durable vector of each responsive peer.
fn list_sources<'a>(replica: &Replica, peers: &'a Peers) -> Vec<(ConnectionId, &'a VersionVector)> {
    peers
        .values()
        .filter(|peer| peer.is_responsive(replica))
        .filter_map(|peer| Some((peer.get_connection(replica, Lane::Bulk)?, &peer.durable)))
        .collect()
}

impl CatchUp {
    /// Whether slices replace the streams at present.
    pub(super) fn is_active(&self) -> bool {
        self.transfer.is_some()
    }

    /// Whether the streams must wait: for the slices, or briefly for a first plan that will probably replace them.
    pub(super) fn suspends_streams(&self, now: Time) -> bool {
        self.is_active()
            || (self.plan_request.is_some()
                && self
                    .first_plan_deadline
                    .is_some_and(|deadline| now < deadline))
    }

    pub(super) fn get_progress(&self) -> Option<TransferProgress> {
        self.progress
    }

    pub(super) fn handle_plan(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
        ends: Vec<VersionVector>,
        remaining_bytes: u64,
    ) {
        if self
            .plan_request
            .take_if(|request| request.request_id == request_id)
            .is_none()
            || (!self.is_active() && ends.len() < WINDOW_SLICE_COUNT)
        {
            return;
        }
        self.has_requested_slices = true;
        let transfer = self.transfer.get_or_insert_with(|| Transfer {
            slices: VecDeque::new(),
            planned: replica.storage.staged.clone(),
            unplanned_bytes: 0,
            progress_time: replica.now,
            has_retried: false,
        });
        transfer.unplanned_bytes = remaining_bytes;
        for end in ends {
            let start = transfer.planned.intersect(&end);
            transfer.planned.merge(&end);
            transfer.slices.push_back(Slice {
                start,
                end,
                source: None,
                failed_source: None,
            });
        }
        let planned_bytes = (transfer.slices.len() * replica.tuning.get_slice_bytes()) as u64;
        self.expected_log_bytes =
            (replica.store.get_status().log_bytes + planned_bytes).saturating_add(remaining_bytes);
    }

    pub(super) fn poll(&mut self, replica: &mut Replica, peers: &Peers) {
        if replica.get_state() != NodeState::Recovering || replica.storage.get_fault().is_some() {
            (self.transfer, self.plan_request, self.progress) = (None, None, None);
            self.expected_log_bytes = 0;
            return;
        }
        let sources = list_sources(replica, peers);
        if let Some(transfer) = &mut self.transfer {
            if !transfer.advance(replica, &sources) {
                self.next_plan_time = replica.now
                    + compute_backoff(
                        replica.tuning.connection_timeout,
                        self.failure_count,
                        MAX_RETRY_DELAY,
                    );
                self.failure_count += 1;
                (self.transfer, self.plan_request) = (None, None);
                replica.log_warning(
                    "the next slice of the log did not arrive: following the streams instead"
                        .to_owned(),
                );
            } else if transfer.slices.is_empty() && transfer.unplanned_bytes == 0 {
                (self.transfer, self.plan_request) = (None, None);
            }
        }
        self.request_plan(replica, &sources);
        if self.expected_log_bytes > 0 {
            let log_bytes = replica.store.get_status().log_bytes;
            let remaining_bytes = self.expected_log_bytes.saturating_sub(log_bytes);
            self.progress = Some(self.meter.record_progress(
                replica.now,
                log_bytes,
                remaining_bytes,
            ));
        }
    }

    /// A slice that arrived before an abandoned one would hold its connection's credit, and block the streams.
    pub(super) fn tick(&mut self, replica: &mut Replica, receiver: &mut Receiver) {
        if self.has_requested_slices && !self.is_active() {
            receiver.discard_batches_after_gaps(replica);
        }
    }

    fn request_plan(&mut self, replica: &mut Replica, sources: &[(ConnectionId, &VersionVector)]) {
        let is_awaited = |request: &PlanRequest| {
            sources.iter().any(|&(id, _)| id == request.connection)
                && replica.get_age(request.time) < 2 * replica.tuning.connection_timeout
        };
        if self.plan_request.as_ref().is_some_and(is_awaited) {
            return;
        }
        let (vector, min_backlog) = match &self.transfer {
            Some(transfer)
                if transfer.unplanned_bytes > 0
                    && transfer.slices.len() <= WINDOW_SLICE_COUNT + PLAN_SLICE_COUNT =>
            {
                (&transfer.planned, 0)
            }
            None if replica.now >= self.next_plan_time => {
                (&replica.storage.staged, WINDOW_SLICE_COUNT as u64)
            }
            _ => return,
        };
        let backlogs = sources
            .iter()
            .map(|&(id, durable)| (durable.count_batches_ahead_of(vector), id));
        let Some((backlog, connection)) = backlogs
            .max()
            .filter(|&(backlog, _)| backlog >= min_backlog)
        else {
            return;
        };
        let vector = vector.clone();
        let request_id = replica.allocate_number();
        replica.send(connection, &Message::PlanCatchUp { request_id, vector });
        self.plan_request = Some(PlanRequest {
            request_id,
            connection,
            time: replica.now,
        });
        self.next_plan_time = replica.now + PLAN_INTERVAL;
        if backlog >= LARGE_BACKLOG_BATCH_COUNT {
            self.first_plan_deadline.get_or_insert(self.next_plan_time);
        }
    }
}

impl Transfer {
    /// Keeps the window requested. Returns false if two attempts at it have stalled.
    fn advance(
        &mut self,
        replica: &mut Replica,
        sources: &[(ConnectionId, &VersionVector)],
    ) -> bool {
        while self
            .slices
            .pop_front_if(|slice| replica.storage.durable.includes(&slice.end))
            .is_some()
        {
            (self.progress_time, self.has_retried) = (replica.now, false);
        }
        let first_source = self
            .slices
            .front()
            .and_then(|slice| replica.connections.get(&slice.source?));
        if let Some(connection) = first_source {
            self.progress_time = self.progress_time.max(connection.last_data_time);
        }
        let is_stalled = replica.get_age(self.progress_time) >= replica.tuning.connection_timeout;
        if is_stalled {
            if std::mem::replace(&mut self.has_retried, true) {
                return false;
            }
            self.progress_time = replica.now;
        }
        for slice in &mut self.slices {
            if let Some(source) = slice
                .source
                .take_if(|source| is_stalled || sources.iter().all(|(id, _)| id != source))
            {
                slice.failed_source = Some(source);
            }
        }
        for index in 0..self.slices.len().min(WINDOW_SLICE_COUNT) {
            if self.slices[index].source.is_none() {
                self.request_slice(replica, sources, index);
            }
        }
        true
    }

    fn request_slice(
        &mut self,
        replica: &mut Replica,
        sources: &[(ConnectionId, &VersionVector)],
        index: usize,
    ) {
        let slice = &self.slices[index];
        let count_slices = |id| {
            self.slices
                .iter()
                .filter(|slice| slice.source == Some(id))
                .count()
        };
        let best_holder = sources
            .iter()
            .filter(|(_, durable)| durable.includes(&slice.end))
            .map(|&(id, _)| (Some(id) == slice.failed_source, count_slices(id), id))
            .filter(|&(_, slice_count, _)| slice_count < MAX_PEER_SLICE_COUNT || index == 0)
            .min();
        let Some((.., source)) = best_holder else {
            return;
        };
        let mut ranges = Vec::new();
        for (origin, last) in slice.end.iter() {
            let first = slice
                .start
                .get(origin)
                .max(replica.storage.staged.get(origin))
                + 1;
            if first <= last {
                ranges.push((origin, first, last));
            }
        }
        replica.send(source, &Message::FetchBatches(ranges));
        self.slices[index].source = Some(source);
    }
}
