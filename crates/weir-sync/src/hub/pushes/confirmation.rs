//! The acknowledgement of pushes by two hubs (I7).
//!
//! Each appended push has a [`Condition`], which this hub checks and sends to its peers behind the push's batch. The
//! first two hubs on which it holds acknowledge the push.

use std::sync::Arc;

use weir_format::Lane;
use weir_store::Published;

use super::PendingPush;
use crate::hub::conditions::ConditionKey;
use crate::{Condition, ConnectionId, ErrorCode, Hub, Message, NodeState, Response, SyncError};

/// The most references in one [`Message::Confirm`], unless one condition has more.
const MAX_CONFIRM_REFERENCE_COUNT: usize = 16_384;

impl Hub {
    pub(super) fn check_condition(&mut self, key: ConditionKey, condition: Condition) {
        if self.conditions.check(&mut self.replica, key, condition) {
            self.report_condition(key);
        }
    }

    pub(in crate::hub) fn wake_conditions(&mut self, published: &Published) {
        for key in self.conditions.wake(&mut self.replica, published) {
            self.report_condition(key);
        }
    }

    pub(in crate::hub) fn finish_batch_hash(
        &mut self,
        origin: weir_format::Origin,
        sequence: u64,
        result: Result<crate::BatchHash, weir_store::StoreError>,
    ) {
        for key in self
            .conditions
            .finish_hash(&mut self.replica, origin, sequence, result)
        {
            self.report_condition(key);
        }
    }

    fn report_condition(&mut self, (connection, number): ConditionKey) {
        // A hub that is recovering or removed confirms nothing (I9). The condition is repeated later.
        if !matches!(
            self.replica.get_state(),
            NodeState::Serving | NodeState::Isolated
        ) {
            return;
        }
        match connection {
            Some(id) => self.pushes.confirmed.entry(id).or_default().push(number),
            None => self.count_confirmation(&self.replica.name.clone(), number),
        }
    }

    pub(in crate::hub) fn handle_confirm(
        &mut self,
        id: ConnectionId,
        conditions: Vec<(u64, Condition)>,
    ) {
        conditions
            .into_iter()
            .for_each(|(number, condition)| self.check_condition((Some(id), number), condition));
    }

    pub(in crate::hub) fn handle_confirmed(&mut self, peer: &Arc<str>, numbers: &[u64]) {
        if self.peers.get(peer).is_some_and(|peer| peer.is_member) {
            numbers
                .iter()
                .for_each(|&number| self.count_confirmation(peer, number));
        }
    }

    fn count_confirmation(&mut self, hub: &Arc<str>, number: u64) {
        let Some(pending) = self
            .pushes
            .pending
            .iter_mut()
            .find(|pending| pending.contains_key(&number))
        else {
            return;
        };
        let Some(push) = pending
            .get_mut(&number)
            .filter(|push| !push.confirmed_by.contains(hub))
        else {
            return;
        };
        push.confirmed_by.push(hub.clone());
        // A caller in this process reads its own write next, so it needs this hub to be one of the two.
        let first_hub = match push.admitted.connection {
            Some(_) => push.confirmed_by.first(),
            None => push
                .confirmed_by
                .iter()
                .find(|&name| *name == self.replica.name),
        };
        let second_hub = push
            .confirmed_by
            .iter()
            .find(|&name| Some(name) != first_hub);
        let Some(hubs) = first_hub
            .zip(second_hub)
            .map(|(first, second)| [first.to_string(), second.to_string()])
        else {
            return;
        };
        let Some(PendingPush { admitted, .. }) = pending.remove(&number) else {
            return;
        };
        self.pushes.release(&admitted);
        self.replica
            .counters
            .record_acknowledgement(self.replica.now - admitted.start_time);
        match admitted.connection {
            Some(id) => self.replica.send(
                id,
                &Message::Acknowledged {
                    request_id: admitted.request_id,
                    hubs,
                },
            ),
            None => self.replica.reply(
                admitted.request_id,
                Ok(Response::Acknowledged { hubs: hubs.into() }),
            ),
        }
    }

    /// Sends each peer the conditions whose batches it has been sent, and the answers to its own. A slow peer is
    /// never asked about a push that faster ones have confirmed by then.
    pub(in crate::hub) fn send_confirmations(&mut self) {
        for (id, numbers) in std::mem::take(&mut self.pushes.confirmed) {
            numbers
                .chunks(MAX_CONFIRM_REFERENCE_COUNT)
                .for_each(|part| self.replica.send(id, &Message::Confirmed(part.into())));
        }
        for lane in [Lane::Small, Lane::Bulk] {
            let pending = &self.pushes.pending[lane as usize];
            for (name, peer) in self
                .peers
                .iter()
                .filter(|(_, peer)| !pending.is_empty() && peer.can_confirm())
            {
                let Some(id) = peer.get_connection(&self.replica, lane) else {
                    continue;
                };
                let cursor = &mut self.pushes.confirm_cursors.entry(name.clone()).or_default()
                    [lane as usize];
                let (mut conditions, mut reference_count) = (Vec::new(), 0);
                for (&number, PendingPush { condition, .. }) in pending.range(*cursor + 1..) {
                    let has_batch = |crate::BatchIdentity {
                                         origin, sequence, ..
                                     }| {
                        self.replica.mesh.has_sent(id, origin, sequence)
                            || peer.durable.get(origin) >= sequence
                    };
                    if !condition.batch.is_none_or(has_batch) {
                        break;
                    }
                    *cursor = number;
                    conditions.push((number, condition.clone()));
                    reference_count += 1 + condition.durable.len() + condition.visible.len();
                    if reference_count >= MAX_CONFIRM_REFERENCE_COUNT {
                        self.replica
                            .send(id, &Message::Confirm(std::mem::take(&mut conditions)));
                        reference_count = 0;
                    }
                }
                if !conditions.is_empty() {
                    self.replica.send(id, &Message::Confirm(conditions));
                }
            }
        }
    }

    /// Checks the conditions of all pending pushes here again, after a state in which this hub could not confirm.
    pub(in crate::hub) fn check_pending_conditions(&mut self) {
        let pending = self.pushes.pending.iter().flatten();
        for (number, condition) in pending
            .map(|(&number, push)| (number, push.condition.clone()))
            .collect::<Vec<_>>()
        {
            self.check_condition((None, number), condition);
        }
    }

    /// Renews the conditions of old pushes before they expire, and rejects those that healing did not complete.
    pub(super) fn repeat_conditions(&mut self) {
        let previous_time = std::mem::replace(&mut self.pushes.last_repeat_time, self.replica.now);
        let pending = self.pushes.pending.iter().flatten();
        let old_pushes = pending.filter(|(_, push)| push.admitted.start_time < previous_time);
        let old_conditions: Vec<_> = old_pushes
            .map(|(&number, push)| (number, push.condition.clone()))
            .collect();
        let is_receiving = self
            .replica
            .has_recent_bulk_data(self.replica.tuning.connection_timeout);
        for (number, condition) in old_conditions {
            self.pushes.confirm_cursors.clear();
            let store = &self.replica.store;
            let deferred = condition.visible.iter().find(|&&id| {
                store
                    .get_deferred(weir_format::Reference::manifest(id))
                    .is_some()
            });
            match deferred.filter(|_| !is_receiving && self.replica.storage.is_gate_idle()) {
                Some(id) => {
                    let message = format!(
                        "the manifest {id} is stored, but deferred: run `weir deferred {id}` to list its missing references"
                    );
                    let push = self
                        .pushes
                        .pending
                        .iter_mut()
                        .find_map(|pending| pending.remove(&number));
                    push.into_iter().for_each(|push| {
                        self.reject_push(
                            push.admitted,
                            SyncError::new(ErrorCode::Incomplete, &message),
                        )
                    });
                }
                None => self.check_condition((None, number), condition),
            }
        }
    }
}
