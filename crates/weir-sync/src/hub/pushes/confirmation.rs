//! The acknowledgement of pushes by two hubs (I7).
//!
//! Each appended push has a [`Condition`], which this hub checks and sends to its peers behind the
//! push's batch. The first two hubs on which it holds acknowledge the push.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_format::{Lane, Origin, PerLane, Reference};
use weir_store::{Published, StoreError};

use super::AdmittedPush;
use super::conditions::{CONDITION_LIFETIME, ConditionKey, Conditions};
use super::unresolvable::UnresolvablePushes;
use crate::hub::peers::{Peer, Peers};
use crate::replica::Replica;
use crate::{
    BatchHash, BatchIdentity, Condition, ConnectionId, ErrorCode, Message, NodeState, SyncError,
    Time,
};

/// The most references in one [`Message::Confirm`], unless one condition has more.
const MAX_CONFIRM_REFERENCE_COUNT: usize = 16_384;
/// How often the conditions of unanswered pushes are sent and checked again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(2500);
const _: () = assert!(REPEAT_INTERVAL.as_millis() < CONDITION_LIFETIME.as_millis());
/// A deferred manifest is not rejected within this time of bulk data, which may complete it.
const BULK_GRACE_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(in crate::hub) struct Confirmations {
    /// The appended pushes, by number.
    pending: PerLane<BTreeMap<u64, PendingPush>>,
    last_number: u64,
    /// The conditions of this hub's pushes and of its peers' that do not hold here yet.
    conditions: Conditions,
    /// For each peer, the number of the last condition that it was sent.
    cursors: BTreeMap<Arc<str>, PerLane<u64>>,
    last_repeat_time: Time,
    /// The peers' conditions that hold here, to be reported at the end of the poll.
    confirmed: BTreeMap<ConnectionId, Vec<u64>>,
    unresolvable: UnresolvablePushes,
}

struct PendingPush {
    admitted: AdmittedPush,
    condition: Condition,
    /// The hubs on which the condition holds.
    confirmed_by: Vec<Arc<str>>,
}

impl PendingPush {
    /// Counts the confirmation of `hub`, and returns the two hubs once there are enough.
    fn add_confirmation(&mut self, hub: &Arc<str>, own_name: &Arc<str>) -> Option<[String; 2]> {
        if !self.confirmed_by.contains(hub) {
            self.confirmed_by.push(hub.clone());
        }
        // A caller in this process reads its own write next, so it needs this hub to be one of the two.
        let first = match self.admitted.caller.connection {
            Some(_) => self.confirmed_by.first()?,
            None => self.confirmed_by.iter().find(|&name| name == own_name)?,
        };
        let second = self.confirmed_by.iter().find(|&name| name != first)?;
        Some([first.to_string(), second.to_string()])
    }
}

impl Confirmations {
    pub(super) fn count_pending(&self) -> usize {
        self.pending.iter().map(BTreeMap::len).sum()
    }

    /// Starts to wait for two hubs on which `condition` holds.
    pub(super) fn add_push(
        &mut self,
        replica: &mut Replica,
        admitted: AdmittedPush,
        condition: Condition,
    ) {
        self.last_number += 1;
        let lane = admitted.lane;
        let push = PendingPush {
            admitted,
            condition: condition.clone(),
            confirmed_by: Vec::new(),
        };
        self.pending[lane].insert(self.last_number, push);
        self.check_condition(replica, (None, self.last_number), condition);
    }

    pub(super) fn extract_pushes(
        &mut self,
        predicate: impl Fn(&AdmittedPush) -> bool,
    ) -> Vec<AdmittedPush> {
        let mut extracted = Vec::new();
        for pending in &mut self.pending {
            extracted.extend(
                pending
                    .extract_if(.., |_, push| predicate(&push.admitted))
                    .map(|(_, push)| push.admitted),
            );
        }
        extracted
    }

    fn remove_push(&mut self, number: u64) -> Option<AdmittedPush> {
        Some(
            self.pending
                .iter_mut()
                .find_map(|pending| pending.remove(&number))?
                .admitted,
        )
    }

    /// Sends `peer` the conditions of all pending pushes again.
    pub(crate) fn restart_peer(&mut self, peer: &str) {
        self.cursors.remove(peer);
    }

    fn check_condition(&mut self, replica: &mut Replica, key: ConditionKey, condition: Condition) {
        if self.conditions.check(replica, key, condition) {
            self.report_condition(replica, key);
        }
    }

    pub(crate) fn handle_published(&mut self, replica: &mut Replica, published: &Published) {
        for key in self.conditions.wake(replica, published) {
            self.report_condition(replica, key);
        }
    }

    pub(crate) fn finish_batch_hash(
        &mut self,
        replica: &mut Replica,
        origin: Origin,
        sequence: u64,
        result: Result<BatchHash, StoreError>,
    ) {
        for key in self
            .conditions
            .finish_hash(replica, origin, sequence, result)
        {
            self.report_condition(replica, key);
        }
    }

    fn report_condition(&mut self, replica: &mut Replica, (connection, number): ConditionKey) {
        // A hub that is recovering or removed confirms nothing (I9). The condition is repeated later.
        if !matches!(
            replica.get_state(),
            NodeState::Serving | NodeState::Isolated
        ) {
            return;
        }
        match connection {
            Some(id) => self.confirmed.entry(id).or_default().push(number),
            None => self.count_confirmation(replica, &replica.name.clone(), number),
        }
    }

    pub(crate) fn handle_confirm(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        conditions: Vec<(u64, Condition)>,
    ) {
        for (number, condition) in conditions {
            self.check_condition(replica, (Some(id), number), condition);
        }
    }

    pub(crate) fn handle_confirmed(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        name: &Arc<str>,
        numbers: &[u64],
    ) {
        if peers.get(name).is_some_and(Peer::is_member) {
            for &number in numbers {
                self.count_confirmation(replica, name, number);
            }
        }
    }

    fn count_confirmation(&mut self, replica: &mut Replica, hub: &Arc<str>, number: u64) {
        if let Some(push) = self
            .pending
            .iter_mut()
            .find_map(|pending| pending.get_mut(&number))
            && let Some(hubs) = push.add_confirmation(hub, &replica.name)
            && let Some(admitted) = self.remove_push(number)
        {
            admitted.acknowledge(replica, hubs);
        }
    }

    /// Sends each peer the answers to its conditions, and the conditions whose batches it has been sent.
    /// A slow peer is never asked about a push that faster ones have confirmed by then.
    pub(crate) fn send_messages(&mut self, replica: &mut Replica, peers: &Peers) {
        for (id, numbers) in std::mem::take(&mut self.confirmed) {
            for part in numbers.chunks(MAX_CONFIRM_REFERENCE_COUNT) {
                replica.send(id, &Message::Confirmed(part.into()));
            }
        }
        for lane in Lane::ALL {
            if !self.pending[lane].is_empty() {
                for (name, peer) in peers.iter().filter(|(_, peer)| peer.can_confirm()) {
                    self.send_conditions(replica, name, peer, lane);
                }
            }
        }
    }

    fn send_conditions(&mut self, replica: &mut Replica, name: &Arc<str>, peer: &Peer, lane: Lane) {
        let Some(id) = peer.get_connection(replica, lane) else {
            return;
        };
        let cursor = &mut self.cursors.entry(name.clone()).or_default()[lane];
        let (mut conditions, mut reference_count) = (Vec::new(), 0);
        for (&number, PendingPush { condition, .. }) in self.pending[lane].range(*cursor + 1..) {
            if let Some(BatchIdentity {
                origin, sequence, ..
            }) = condition.batch
                && !replica.mesh.has_sent(id, origin, sequence)
                && peer.durable.get(origin) < sequence
            {
                break;
            }
            *cursor = number;
            conditions.push((number, condition.clone()));
            reference_count += 1 + condition.durable.len() + condition.visible.len();
            if reference_count >= MAX_CONFIRM_REFERENCE_COUNT {
                replica.send(id, &Message::Confirm(std::mem::take(&mut conditions)));
                reference_count = 0;
            }
        }
        if !conditions.is_empty() {
            replica.send(id, &Message::Confirm(conditions));
        }
    }

    /// Returns the conditions of the pushes that arrived before `end_time`.
    fn list_conditions(&self, end_time: Time) -> Vec<(u64, Condition)> {
        let pushes = self
            .pending
            .iter()
            .flatten()
            .filter(|(_, push)| push.admitted.start_time < end_time);
        pushes
            .map(|(&number, push)| (number, push.condition.clone()))
            .collect()
    }

    /// Checks the conditions of all pending pushes here again, after a state in which this hub could not confirm.
    pub(crate) fn check_pending(&mut self, replica: &mut Replica) {
        for (number, condition) in self.list_conditions(Time::MAX) {
            self.check_condition(replica, (None, number), condition);
        }
    }

    /// Renews the conditions of old pushes before they expire, and rejects those that stay deferred.
    pub(super) fn tick(&mut self, replica: &mut Replica, peers: &Peers) {
        self.unresolvable.tick(replica, peers);
        self.conditions.remove_expired(replica.now);
        if replica.get_age(self.last_repeat_time) < REPEAT_INTERVAL {
            return;
        }
        let previous_time = std::mem::replace(&mut self.last_repeat_time, replica.now);
        let may_reject =
            !replica.has_recent_bulk_data(BULK_GRACE_PERIOD) && replica.storage.is_gate_idle();
        for (number, condition) in self.list_conditions(previous_time) {
            self.cursors.clear();
            let mut manifest_ids = condition.visible.iter();
            if may_reject
                && let Some(id) = manifest_ids.find(|&&id| {
                    replica
                        .store
                        .get_deferred(Reference::manifest(id))
                        .is_some()
                })
            {
                let message = format!(
                    "the manifest {id} is stored, but deferred: run `weir deferred {id}` to list its missing references"
                );
                if let Some(admitted) = self.remove_push(number) {
                    if let Some(connection) = admitted.caller.connection {
                        self.unresolvable.add_rejection(
                            connection,
                            admitted.caller.request_id,
                            *id,
                        );
                    }
                    admitted.reject(replica, SyncError::new(ErrorCode::Incomplete, message));
                }
            } else {
                self.check_condition(replica, (None, number), condition);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hub::fixture::Fixture;
    use crate::hub::pushes::{Caller, PushLimits};
    use crate::replica::fixture::{append_blob, flush};

    #[test]
    fn a_push_needs_two_different_hubs_and_a_local_one_needs_this_hub() {
        let (Fixture { mut replica, peers }, mut confirmations) =
            (Fixture::new(), Confirmations::default());
        let condition = Condition {
            batch: Some(append_blob(&mut replica, b"content")),
            ..Condition::default()
        };
        for connection in [Some(ConnectionId::Inbound(9)), None] {
            let admitted = PushLimits::default().register_push(
                &replica,
                Caller {
                    connection,
                    request_id: 1,
                },
                "writer".into(),
                Lane::Small,
                1,
            );
            confirmations.add_push(&mut replica, admitted, condition.clone());
        }
        for (name, expected_count) in [("hub-b", 2), ("hub-b", 2), ("unknown", 2), ("hub-c", 1)] {
            confirmations.handle_confirmed(&mut replica, &peers, &name.into(), &[1, 2]);
            assert_eq!(
                confirmations.count_pending(),
                expected_count,
                "after {name}"
            );
        }
        let published = flush(&mut replica);
        confirmations.handle_published(&mut replica, &published);
        assert_eq!(replica.counters.acknowledged_push_count, 2);
    }
}
