//! Admitting pushes, and appending those of one poll as one batch.

mod confirmation;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use weir_format::limits::{MAX_DECODED_BATCH_BYTES, MAX_PENDING_PUSH_COUNT};
use weir_format::{Kind, Lane};
use weir_store::{StoreError, VerifiedRecords};

use super::Hub;
use super::clients::get_token_name;
use crate::inbound::{PreparedPush, WirePush};
use crate::job::Output;
use crate::replica::{FetchPurpose, Role, find_absent_bases, has_base};
use crate::{Access, Condition, ConnectionId, ErrorCode, Message, NodeState, SyncError, Time};

#[derive(Default)]
pub(super) struct Pushes {
    /// For each lane, the admitted pushes that are not in a batch yet.
    queues: [VecDeque<(AdmittedPush, PreparedPush)>; 2],
    /// For each lane, the appended pushes by number.
    pending: [BTreeMap<u64, PendingPush>; 2],
    /// The pushes that are waiting for a delta base.
    awaiting_base: Vec<ParkedPush>,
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
pub(crate) struct AdmittedPush {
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
    admitted: AdmittedPush,
    condition: Condition,
    /// The hubs on which the condition holds.
    confirmed_by: Vec<Arc<str>>,
}

struct ParkedPush {
    admitted: AdmittedPush,
    push: WirePush,
    base: weir_format::Id,
    is_requested: bool,
}

impl Pushes {
    pub fn count_pending(&self) -> usize {
        self.queues
            .iter()
            .map(VecDeque::len)
            .chain(self.pending.iter().map(BTreeMap::len))
            .sum::<usize>()
            + self.awaiting_base.len()
    }

    /// Sends `peer` the conditions of all pending pushes again.
    pub fn restart_confirmations(&mut self, peer: &str) {
        self.confirm_cursors.remove(peer);
    }

    /// Removes the pushes whose admitted pushes match `predicate`.
    fn extract_admitted_pushes(
        &mut self,
        predicate: impl Fn(&AdmittedPush) -> bool,
    ) -> Vec<AdmittedPush> {
        let mut admitted_pushes: Vec<AdmittedPush> = self
            .awaiting_base
            .extract_if(.., |awaiting_base| predicate(&awaiting_base.admitted))
            .map(|awaiting_base| awaiting_base.admitted)
            .collect();
        for queue in &mut self.queues {
            let (extracted, kept): (VecDeque<_>, _) = queue
                .drain(..)
                .partition(|(admitted, _)| predicate(admitted));
            *queue = kept;
            admitted_pushes.extend(extracted.into_iter().map(|(admitted, _)| admitted));
        }
        for pending in &mut self.pending {
            admitted_pushes.extend(
                pending
                    .extract_if(.., |_, push| predicate(&push.admitted))
                    .map(|(_, push)| push.admitted),
            );
        }
        admitted_pushes
    }

    fn release(&mut self, admitted: &AdmittedPush) {
        self.unanswered_bytes[admitted.lane as usize] -= admitted.byte_count;
        if let Some(count) = admitted
            .connection
            .and_then(|id| self.unanswered_counts.get_mut(&id))
        {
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
        let Some(connection) = self.replica.connections.get(&id) else {
            return;
        };
        let Role::Client { access, .. } = connection.role else {
            return self.replica.refuse_message(id);
        };
        let admitted = self.register_push(
            Some(id),
            push.request_id,
            connection.name.clone(),
            connection.lane,
            push.body.len(),
        );
        match access {
            Access::Write => self.finish_push_verification(admitted, push, result),
            Access::Read => self.reject_push(
                admitted,
                SyncError::new(ErrorCode::PermissionDenied, "the token is read-only"),
            ),
        }
    }

    pub(super) fn handle_local_push(
        &mut self,
        request_id: u64,
        records: VerifiedRecords,
        require_visible: bool,
        sender: &str,
    ) {
        let admitted = self.register_push(
            None,
            request_id,
            sender.into(),
            Lane::Small,
            records.body().len(),
        );
        match PreparedPush::new(&self.replica.store, records, require_visible) {
            Ok(prepared) => self.queue_push(admitted, prepared),
            Err(error) => self.reject_push(admitted, error.into()),
        }
    }

    fn register_push(
        &mut self,
        connection: Option<ConnectionId>,
        request_id: u64,
        sender: Arc<str>,
        lane: Lane,
        byte_count: usize,
    ) -> AdmittedPush {
        let lane = if byte_count > self.replica.tuning.bulk_threshold_bytes {
            Lane::Bulk
        } else {
            lane
        };
        self.pushes.unanswered_bytes[lane as usize] += byte_count;
        connection
            .into_iter()
            .for_each(|id| *self.pushes.unanswered_counts.entry(id).or_default() += 1);
        AdmittedPush {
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
        admitted: AdmittedPush,
        push: WirePush,
        result: Result<PreparedPush, StoreError>,
    ) {
        match result {
            Ok(prepared) => self.queue_push(admitted, prepared),
            Err(StoreError::MissingBase(base)) => match self.check_admission(&admitted) {
                Ok(()) => self.pushes.awaiting_base.push(ParkedPush {
                    admitted,
                    push,
                    base,
                    is_requested: false,
                }),
                Err(error) => self.reject_push(admitted, error),
            },
            Err(error) => self.reject_push(admitted, error.into()),
        }
    }

    fn queue_push(&mut self, mut admitted: AdmittedPush, prepared: PreparedPush) {
        admitted.is_administrative = prepared.is_administrative();
        match self
            .check_admission(&admitted)
            .and_then(|()| self.check_records(&admitted.sender, &prepared.new_records))
        {
            Ok(()) => self.pushes.queues[admitted.lane as usize].push_back((admitted, prepared)),
            Err(error) => self.reject_push(admitted, error),
        }
    }

    /// Whether the hub takes pushes. A short isolation only delays them, since it is usually a burst of load.
    fn is_accepting_pushes(&self, is_administrative: bool) -> bool {
        match self.replica.get_state() {
            NodeState::Serving => true,
            NodeState::Isolated | NodeState::Recovering if is_administrative => {
                self.replica.storage.get_fault().is_none()
            }
            NodeState::Isolated => {
                self.replica.get_state_age() < self.replica.tuning.connection_timeout / 2
            }
            _ => false,
        }
    }

    fn check_admission(&self, admitted: &AdmittedPush) -> Result<(), SyncError> {
        let limit_bytes = self.replica.tuning.max_pending_bytes;
        let other_bytes =
            self.pushes.unanswered_bytes[admitted.lane as usize] - admitted.byte_count;
        let push_count = admitted
            .connection
            .and_then(|id| self.pushes.unanswered_counts.get(&id));
        let reason = if !self.is_accepting_pushes(admitted.is_administrative) {
            return Err(self.make_state_error());
        } else if other_bytes > limit_bytes
            || self.replica.storage.get_staged_bytes() > 2 * limit_bytes
        {
            format!("more than {limit_bytes} bytes of pushes are unacknowledged")
        } else if push_count.is_some_and(|&count| count > MAX_PENDING_PUSH_COUNT) {
            format!(
                "more than {MAX_PENDING_PUSH_COUNT} pushes of this connection are unacknowledged"
            )
        } else {
            return Ok(());
        };
        Err(SyncError::new(
            ErrorCode::Overloaded,
            format!("{} is overloaded: {reason}", self.replica.name),
        ))
    }

    fn check_records(&self, sender: &str, records: &VerifiedRecords) -> Result<(), SyncError> {
        records
            .artifacts()
            .iter()
            .try_for_each(|artifact| match artifact.reference().kind {
                Kind::Admin => self
                    .administration
                    .verify_record(artifact.content())
                    .map(drop),
                _ => self.check_quota(sender),
            })
    }

    /// Appends the queued pushes, many to a batch.
    pub(super) fn append_pushes(&mut self) {
        self.verify_pushes_awaiting_base();
        for lane in [Lane::Small, Lane::Bulk] {
            while !self.pushes.queues[lane as usize].is_empty() && self.replica.can_append(lane) {
                self.append_batch(lane);
            }
        }
    }

    fn append_batch(&mut self, lane: Lane) {
        let (mut pushes, mut parts, mut total_bytes, mut decoded_bytes) =
            (Vec::new(), Vec::new(), 0, 0);
        // A batch has one sender, so a manifest that may stay deferred is not mixed with other senders' pushes.
        let mut sender: Option<Arc<str>> = None;
        // It also has one token, which its `pushed_by` names.
        let token: Arc<str> = get_token_name(&self.pushes.queues[lane as usize][0].0.sender).into();
        let batch_bytes = self.replica.tuning.batch_bytes;
        while let Some((admitted, push)) =
            self.pushes.queues[lane as usize].pop_front_if(|(admitted, push)| {
                let fits = total_bytes == 0
                    || (total_bytes + push.new_records.body().len() <= batch_bytes
                        && decoded_bytes + push.new_records.get_decoded_bytes()
                            <= MAX_DECODED_BATCH_BYTES);
                fits && get_token_name(&admitted.sender) == &*token
                    && (push.is_complete
                        || sender
                            .as_ref()
                            .is_none_or(|sender| *sender == admitted.sender))
            })
        {
            total_bytes += push.new_records.body().len();
            decoded_bytes += push.new_records.get_decoded_bytes();
            if !push.is_complete {
                sender = Some(admitted.sender.clone());
            }
            let has_records = !push.new_records.records().is_empty();
            parts.extend(has_records.then_some(push.new_records));
            pushes.push((admitted, push.condition, has_records));
        }
        let origin = self.origins[lane as usize];
        let sender = sender.unwrap_or_else(|| pushes[0].0.sender.clone());
        let sequence = match parts.is_empty() {
            true => Ok(0),
            false => self.replica.append_pushed(
                origin,
                VerifiedRecords::concatenate(parts),
                sender,
                Some(token),
            ),
        };
        for (admitted, mut condition, has_records) in pushes {
            match &sequence {
                Ok(sequence) => {
                    if has_records {
                        let hash = self
                            .replica
                            .batch_hashes
                            .get(origin, *sequence)
                            .expect("the batch was just appended");
                        condition.batch = Some(crate::BatchIdentity {
                            origin,
                            sequence: *sequence,
                            hash,
                        });
                    }
                    self.pushes.last_number += 1;
                    let number = self.pushes.last_number;
                    let push = PendingPush {
                        admitted,
                        condition: condition.clone(),
                        confirmed_by: Vec::new(),
                    };
                    self.pushes.pending[lane as usize].insert(number, push);
                    self.check_condition((None, number), condition);
                }
                Err(error) => self.reject_push(admitted, error.clone()),
            }
        }
    }

    fn verify_pushes_awaiting_base(&mut self) {
        let store = self.replica.store.clone();
        for ParkedPush { admitted, push, .. } in self
            .pushes
            .awaiting_base
            .extract_if(.., |awaiting_base| has_base(&store, awaiting_base.base))
        {
            self.replica.spawn_job(move |store| Output::PushVerified {
                result: push.prepare(store),
                admitted,
                push,
            });
        }
    }

    fn reject_push(&mut self, admitted: AdmittedPush, error: SyncError) {
        self.pushes.release(&admitted);
        self.replica.counters.rejected_push_count += 1;
        match admitted.connection {
            Some(id) => self.replica.send(
                id,
                &Message::Rejected {
                    request_id: admitted.request_id,
                    error,
                },
            ),
            None => self.replica.reply(admitted.request_id, Err(error)),
        }
    }

    pub(super) fn remove_connection_pushes(&mut self, id: ConnectionId) {
        if self
            .pushes
            .unanswered_counts
            .remove(&id)
            .is_some_and(|count| count > 0)
        {
            self.drop_pushes(|admitted| admitted.connection == Some(id));
        }
    }

    pub(super) fn cancel_local_push(&mut self, request_id: u64) {
        self.drop_pushes(|admitted| {
            admitted.connection.is_none() && admitted.request_id == request_id
        });
    }

    fn drop_pushes(&mut self, predicate: impl Fn(&AdmittedPush) -> bool) {
        self.pushes
            .extract_admitted_pushes(predicate)
            .iter()
            .for_each(|admitted| self.pushes.release(admitted));
    }

    pub(super) fn tick_pushes(&mut self) {
        if !self.is_accepting_pushes(false) {
            let (now, timeout) = (self.replica.now, self.replica.tuning.connection_timeout);
            let may_wait = |admitted: &AdmittedPush| {
                admitted.is_administrative && now - admitted.start_time < timeout
            };
            for admitted in self
                .pushes
                .extract_admitted_pushes(|admitted| !may_wait(admitted))
            {
                self.reject_push(admitted, self.make_state_error());
            }
        }
        self.tick_pushes_awaiting_base();
        if self.replica.get_age(self.pushes.last_repeat_time)
            >= self.replica.tuning.connection_timeout / 2
        {
            self.repeat_conditions();
        }
    }

    /// Asks senders for the delta bases that no stream has brought, and rejects the pushes that still lack one.
    fn tick_pushes_awaiting_base(&mut self) {
        let tuning = &self.replica.tuning;
        let (request_delay, timeout) = (tuning.heartbeat_interval, tuning.connection_timeout);
        let is_receiving = self.replica.has_recent_bulk_data(tuning.failover_timeout);
        for mut awaiting_base in std::mem::take(&mut self.pushes.awaiting_base) {
            let age = self.replica.get_age(awaiting_base.admitted.start_time);
            if age >= timeout {
                self.reject_push(
                    awaiting_base.admitted,
                    StoreError::MissingBase(awaiting_base.base).into(),
                );
                continue;
            }
            let delay = if is_receiving {
                timeout / 4
            } else {
                request_delay
            };
            if let Some(id) = awaiting_base
                .admitted
                .connection
                .filter(|_| !awaiting_base.is_requested && age >= delay)
            {
                let bases = find_absent_bases(&self.replica.store, &awaiting_base.push.body);
                awaiting_base.is_requested = self.replica.fetch(id, bases, FetchPurpose::Repair);
            }
            self.pushes.awaiting_base.push(awaiting_base);
        }
    }
}
