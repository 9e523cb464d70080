//! Admitting pushes, and appending those of one poll as one batch.

mod confirmation;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use weir_format::limits::{MAX_DECODED_BATCH_BYTES, MAX_PENDING_PUSH_COUNT};
use weir_format::{Kind, Lane};
use weir_store::{StoreError, VerifiedRecords};

use super::Hub;
use crate::inbound::{PreparedPush, WirePush};
use crate::job::Output;
use crate::replica::{FetchPurpose, Role, find_absent_bases, has_base};
use crate::{Access, Condition, ConnectionId, ErrorCode, Message, NodeState, SyncError, Time};

#[derive(Default)]
pub(super) struct Pushes {
    /// For each lane, the admitted pushes that are not in a batch yet.
    queues: [VecDeque<(Ticket, PreparedPush)>; 2],
    /// For each lane, the appended pushes by number.
    pending: [BTreeMap<u64, PendingPush>; 2],
    /// The pushes that are waiting for a delta base.
    parked: Vec<ParkedPush>,
    last_number: u64,
    /// For each lane, the bytes of all pushes that have not been answered.
    unanswered_bytes: [usize; 2],
    unanswered_counts: BTreeMap<ConnectionId, usize>,
    /// For each peer and lane, the number of the last condition that it was sent.
    confirm_cursors: BTreeMap<Arc<str>, [u64; 2]>,
    last_repeat_time: Time,
    /// The peers' conditions that hold here, to be reported at the end of the poll.
    confirmed: BTreeMap<ConnectionId, Vec<u64>>,
}

/// An admitted push's caller and its share of the limits. Exactly one answer consumes it.
#[derive(Debug)]
pub(crate) struct Ticket {
    /// `None` for a request from this process.
    connection: Option<ConnectionId>,
    request_id: u64,
    sender: Arc<str>,
    lane: Lane,
    byte_count: usize,
    start_time: Time,
    /// Whether the push holds only admin records, which a hub takes even while it can acknowledge nothing.
    is_administrative: bool,
}

struct PendingPush {
    ticket: Ticket,
    condition: Condition,
    /// The hubs on which the condition holds.
    confirmed_by: Vec<Arc<str>>,
}

struct ParkedPush {
    ticket: Ticket,
    push: WirePush,
    base: weir_format::Id,
    is_requested: bool,
}

impl Pushes {
    pub fn count_pending(&self) -> usize {
        self.queues.iter().map(VecDeque::len).chain(self.pending.iter().map(BTreeMap::len)).sum::<usize>()
            + self.parked.len()
    }

    /// Sends `peer` the conditions of all pending pushes again.
    pub fn restart_confirmations(&mut self, peer: &str) {
        self.confirm_cursors.remove(peer);
    }

    /// Removes the pushes whose tickets match `predicate`.
    fn extract_tickets(&mut self, predicate: impl Fn(&Ticket) -> bool) -> Vec<Ticket> {
        let mut tickets: Vec<Ticket> = self
            .parked
            .extract_if(.., |parked| predicate(&parked.ticket))
            .map(|parked| parked.ticket)
            .collect();
        for queue in &mut self.queues {
            let (extracted, kept): (VecDeque<_>, _) =
                queue.drain(..).partition(|(ticket, _)| predicate(ticket));
            *queue = kept;
            tickets.extend(extracted.into_iter().map(|(ticket, _)| ticket));
        }
        for pending in &mut self.pending {
            tickets.extend(
                pending.extract_if(.., |_, push| predicate(&push.ticket)).map(|(_, push)| push.ticket),
            );
        }
        tickets
    }

    fn release(&mut self, ticket: &Ticket) {
        self.unanswered_bytes[ticket.lane as usize] -= ticket.byte_count;
        if let Some(count) = ticket.connection.and_then(|id| self.unanswered_counts.get_mut(&id)) {
            *count -= 1;
        }
    }
}

impl Hub {
    pub(super) fn handle_wire_push(
        &mut self,
        id: ConnectionId,
        push: WirePush,
        result: Result<PreparedPush, StoreError>,
    ) {
        let Some(connection) = self.replica.connections.get(&id) else { return };
        let Role::Client { access, .. } = connection.role else { return self.replica.refuse_message(id) };
        let ticket = self.issue_ticket(
            Some(id),
            push.request_id,
            connection.name.clone(),
            connection.lane,
            push.body.len(),
        );
        match access {
            Access::Write => self.finish_push_verification(ticket, push, result),
            Access::Read => self
                .reject_push(ticket, SyncError::new(ErrorCode::PermissionDenied, "the token is read-only")),
        }
    }

    pub(super) fn handle_local_push(
        &mut self,
        request_id: u64,
        records: VerifiedRecords,
        require_visible: bool,
        sender: &str,
    ) {
        let ticket = self.issue_ticket(None, request_id, sender.into(), Lane::Small, records.body().len());
        match PreparedPush::new(&self.replica.store, records, require_visible) {
            Ok(prepared) => self.queue_push(ticket, prepared),
            Err(error) => self.reject_push(ticket, error.into()),
        }
    }

    fn issue_ticket(
        &mut self,
        connection: Option<ConnectionId>,
        request_id: u64,
        sender: Arc<str>,
        lane: Lane,
        byte_count: usize,
    ) -> Ticket {
        let lane = if byte_count > self.replica.tuning.bulk_threshold_bytes { Lane::Bulk } else { lane };
        self.pushes.unanswered_bytes[lane as usize] += byte_count;
        connection.into_iter().for_each(|id| *self.pushes.unanswered_counts.entry(id).or_default() += 1);
        Ticket {
            connection,
            request_id,
            sender,
            lane,
            byte_count,
            start_time: self.replica.now,
            is_administrative: false,
        }
    }

    pub(super) fn finish_push_verification(
        &mut self,
        ticket: Ticket,
        push: WirePush,
        result: Result<PreparedPush, StoreError>,
    ) {
        match result {
            Ok(prepared) => self.queue_push(ticket, prepared),
            Err(StoreError::MissingBase(base)) => match self.check_admission(&ticket) {
                Ok(()) => self.pushes.parked.push(ParkedPush { ticket, push, base, is_requested: false }),
                Err(error) => self.reject_push(ticket, error),
            },
            Err(error) => self.reject_push(ticket, error.into()),
        }
    }

    fn queue_push(&mut self, mut ticket: Ticket, prepared: PreparedPush) {
        ticket.is_administrative = prepared.is_administrative();
        match self
            .check_admission(&ticket)
            .and_then(|()| self.check_records(&ticket.sender, &prepared.new_records))
        {
            Ok(()) => self.pushes.queues[ticket.lane as usize].push_back((ticket, prepared)),
            Err(error) => self.reject_push(ticket, error),
        }
    }

    /// Whether the hub takes pushes. A short isolation only delays them, since it is usually a burst of load.
    fn is_accepting_pushes(&self, is_administrative: bool) -> bool {
        match self.replica.get_state() {
            NodeState::Serving => true,
            NodeState::Isolated | NodeState::Recovering if is_administrative => {
                self.replica.storage.get_fault().is_none()
            }
            NodeState::Isolated => self.replica.get_state_age() < self.replica.tuning.connection_timeout / 2,
            _ => false,
        }
    }

    fn check_admission(&self, ticket: &Ticket) -> Result<(), SyncError> {
        let limit_bytes = self.replica.tuning.max_pending_bytes;
        let other_bytes = self.pushes.unanswered_bytes[ticket.lane as usize] - ticket.byte_count;
        let push_count = ticket.connection.and_then(|id| self.pushes.unanswered_counts.get(&id));
        let reason = if !self.is_accepting_pushes(ticket.is_administrative) {
            return Err(self.make_state_error());
        } else if other_bytes > limit_bytes || self.replica.storage.get_staged_bytes() > 2 * limit_bytes {
            format!("more than {limit_bytes} bytes of pushes are unacknowledged")
        } else if push_count.is_some_and(|&count| count > MAX_PENDING_PUSH_COUNT) {
            format!("more than {MAX_PENDING_PUSH_COUNT} pushes of this connection are unacknowledged")
        } else {
            return Ok(());
        };
        Err(SyncError::new(ErrorCode::Overloaded, format!("{} is overloaded: {reason}", self.replica.name)))
    }

    fn check_records(&self, sender: &str, records: &VerifiedRecords) -> Result<(), SyncError> {
        records.artifacts().iter().try_for_each(|artifact| match artifact.reference().kind {
            Kind::Admin => self.administration.verify_record(artifact.content()).map(drop),
            _ => self.check_quota(sender),
        })
    }

    /// Appends the queued pushes, many to a batch.
    pub(super) fn append_pushes(&mut self) {
        self.verify_parked_pushes();
        for lane in [Lane::Small, Lane::Bulk] {
            while !self.pushes.queues[lane as usize].is_empty() && self.replica.can_append(lane) {
                self.append_batch(lane);
            }
        }
    }

    fn append_batch(&mut self, lane: Lane) {
        let (mut pushes, mut parts, mut total_bytes, mut decoded_bytes) = (Vec::new(), Vec::new(), 0, 0);
        // A batch has one sender, so a manifest that may stay deferred is not mixed with other senders' pushes.
        let mut sender: Option<Arc<str>> = None;
        let batch_bytes = self.replica.tuning.batch_bytes;
        while let Some((ticket, push)) = self.pushes.queues[lane as usize].pop_front_if(|(ticket, push)| {
            let fits = total_bytes == 0
                || (total_bytes + push.new_records.body().len() <= batch_bytes
                    && decoded_bytes + push.new_records.get_decoded_bytes() <= MAX_DECODED_BATCH_BYTES);
            fits && (push.is_complete || sender.as_ref().is_none_or(|sender| *sender == ticket.sender))
        }) {
            total_bytes += push.new_records.body().len();
            decoded_bytes += push.new_records.get_decoded_bytes();
            if !push.is_complete {
                sender = Some(ticket.sender.clone());
            }
            let has_records = !push.new_records.records().is_empty();
            parts.extend(has_records.then_some(push.new_records));
            pushes.push((ticket, push.condition, has_records));
        }
        let origin = self.origins[lane as usize];
        let sender = sender.unwrap_or_else(|| pushes[0].0.sender.clone());
        let sequence = match parts.is_empty() {
            true => Ok(0),
            false => self.replica.append(origin, VerifiedRecords::concatenate(parts), sender),
        };
        for (ticket, mut condition, has_records) in pushes {
            match &sequence {
                Ok(sequence) => {
                    condition.position = has_records.then_some((origin, *sequence));
                    self.pushes.last_number += 1;
                    let number = self.pushes.last_number;
                    let push = PendingPush { ticket, condition: condition.clone(), confirmed_by: Vec::new() };
                    self.pushes.pending[lane as usize].insert(number, push);
                    self.check_condition((None, number), condition);
                }
                Err(error) => self.reject_push(ticket, error.clone()),
            }
        }
    }

    fn verify_parked_pushes(&mut self) {
        let store = self.replica.store.clone();
        for ParkedPush { ticket, push, .. } in
            self.pushes.parked.extract_if(.., |parked| has_base(&store, parked.base))
        {
            self.replica.spawn_job(move |store| Output::PushVerified {
                result: push.prepare(store),
                ticket,
                push,
            });
        }
    }

    fn reject_push(&mut self, ticket: Ticket, error: SyncError) {
        self.pushes.release(&ticket);
        self.replica.counters.rejected_push_count += 1;
        match ticket.connection {
            Some(id) => self.replica.send(id, &Message::Rejected { request_id: ticket.request_id, error }),
            None => self.replica.reply(ticket.request_id, Err(error)),
        }
    }

    pub(super) fn remove_connection_pushes(&mut self, id: ConnectionId) {
        if self.pushes.unanswered_counts.remove(&id).is_some_and(|count| count > 0) {
            self.drop_pushes(|ticket| ticket.connection == Some(id));
        }
    }

    pub(super) fn cancel_local_push(&mut self, request_id: u64) {
        self.drop_pushes(|ticket| ticket.connection.is_none() && ticket.request_id == request_id);
    }

    fn drop_pushes(&mut self, predicate: impl Fn(&Ticket) -> bool) {
        self.pushes.extract_tickets(predicate).iter().for_each(|ticket| self.pushes.release(ticket));
    }

    pub(super) fn tick_pushes(&mut self) {
        if !self.is_accepting_pushes(false) {
            let (now, timeout) = (self.replica.now, self.replica.tuning.connection_timeout);
            let may_wait = |ticket: &Ticket| ticket.is_administrative && now - ticket.start_time < timeout;
            for ticket in self.pushes.extract_tickets(|ticket| !may_wait(ticket)) {
                self.reject_push(ticket, self.make_state_error());
            }
        }
        self.tick_parked_pushes();
        if self.replica.get_age(self.pushes.last_repeat_time) >= self.replica.tuning.connection_timeout / 2 {
            self.repeat_conditions();
        }
    }

    /// Asks senders for the delta bases that no stream has brought, and rejects the pushes that still lack one.
    fn tick_parked_pushes(&mut self) {
        let tuning = &self.replica.tuning;
        let (request_delay, timeout) = (tuning.heartbeat_interval, tuning.connection_timeout);
        let is_receiving = self.replica.has_recent_bulk_data(tuning.failover_timeout);
        for mut parked in std::mem::take(&mut self.pushes.parked) {
            let age = self.replica.get_age(parked.ticket.start_time);
            if age >= timeout {
                self.reject_push(parked.ticket, StoreError::MissingBase(parked.base).into());
                continue;
            }
            let delay = if is_receiving { timeout / 4 } else { request_delay };
            if let Some(id) = parked.ticket.connection.filter(|_| !parked.is_requested && age >= delay) {
                let bases = find_absent_bases(&self.replica.store, &parked.push.body);
                parked.is_requested = self.replica.fetch(id, bases, FetchPurpose::Repair);
            }
            self.pushes.parked.push(parked);
        }
    }
}
