//! Catching up after a start, before the hub confirms or answers anything (I9).
//!
//! A hub whose disk shows no loss may still have been rolled back with its whole machine. So it catches up with one
//! peer, waits briefly for the others, and catches up with those that respond. One whose disk shows loss must catch up
//! with every peer, since any one of them may hold the only other copy of a push that this hub confirmed.

mod loss;
mod position;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Lane, VersionVector};
use weir_store::LogPosition;

use super::Hub;
use super::peers::Peer;
use crate::replica::Replica;
use crate::{ConnectionId, Message, NodeState, PeerState, Time};

/// How far a hub with lost frames is in sending the artifacts that its streams no longer carry.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LostBatchRecoveryStage {
    CatchingUp,
    Running,
    Complete,
}

pub(super) struct Recovery {
    is_complete: bool,
    /// The evidence of loss, if there is any.
    loss: Option<&'static str>,
    /// The position of the note that the loss is repaired, once it is staged.
    completion_position: Option<LogPosition>,
    start_time: Time,
    start_vector: VersionVector,
    /// When this process had first caught up with a peer.
    first_catch_up_time: Option<Time>,
    /// Whether the log says why the recovery takes long.
    has_logged_delay: bool,
    /// What each peer remembered of this hub when it first connected to this process. A peer that misses the end of a
    /// recovery says the same again, which is no new loss.
    first_remembered: BTreeMap<Arc<str>, VersionVector>,
    /// What each peer held when it connected to this process.
    targets: BTreeMap<Arc<str>, VersionVector>,
    /// The peers that may add recovered artifacts to their streams, each with the id of the request for its new target.
    renewals: BTreeMap<Arc<str>, u64>,
    lost_batch_recovery: LostBatchRecoveryStage,
    /// The peers' requests for a target, which wait until `lost_batch_recovery` is complete.
    target_requests: Vec<(ConnectionId, u64)>,
    /// The last time at which a member was not responsive.
    absence_time: Time,
    /// The last [`crate::Action::RecordPosition`], and when it was last found to be current.
    recorded: Option<(Bytes, Time)>,
    /// Whether the driver has asked for its last flush, after which no later tick would record the position.
    pub is_stopping: bool,
}

impl Recovery {
    pub fn new(replica: &Replica) -> Self {
        Self {
            is_complete: false,
            loss: None,
            completion_position: None,
            start_time: replica.now,
            start_vector: replica.storage.durable.clone(),
            first_catch_up_time: None,
            has_logged_delay: false,
            first_remembered: BTreeMap::new(),
            targets: BTreeMap::new(),
            renewals: BTreeMap::new(),
            lost_batch_recovery: LostBatchRecoveryStage::Complete,
            target_requests: Vec::new(),
            absence_time: replica.now,
            recorded: None,
            is_stopping: false,
        }
    }

    /// Whether the hub depends on a peer's recovered artifacts too: after a loss, and until it has caught up with one peer.
    fn needs_renewed_targets(&self) -> bool {
        self.loss.is_some() || self.first_catch_up_time.is_none()
    }
}

impl Hub {
    /// Takes a peer's vector. `is_first` means that it cannot have heard from this process before.
    pub(super) fn set_recovery_target(
        &mut self,
        name: &Arc<str>,
        peer: &PeerState,
        is_first: bool,
    ) {
        let durable = &self.replica.storage.durable;
        let held = if is_first {
            &self.recovery.start_vector
        } else {
            durable
        };
        let is_behind =
            !self.recovery.first_remembered.contains_key(name) && !held.includes(&peer.remembered);
        self.recovery
            .first_remembered
            .entry(name.clone())
            .or_insert_with(|| peer.remembered.clone());
        if !self
            .recovery
            .targets
            .get(name)
            .is_some_and(|target| durable.includes(target))
        {
            self.recovery
                .targets
                .insert(name.clone(), peer.durable.clone());
        }
        if peer.state == NodeState::Recovering || self.recovery.renewals.contains_key(name) {
            self.request_recovery_target(name.clone());
        }
        if is_behind {
            self.record_loss("its log is behind the position that it announced to a peer");
        }
    }

    fn request_recovery_target(&mut self, name: Arc<str>) {
        let request_id = self.replica.allocate_number();
        if let Some(id) = self.peers[&name].get_connection(&self.replica, Lane::Small) {
            self.replica
                .send(id, &Message::RequestRecoveryTarget { request_id });
        }
        self.recovery.renewals.insert(name, request_id);
    }

    pub(super) fn answer_target_request(&mut self, id: ConnectionId, request_id: u64) {
        match self.recovery.lost_batch_recovery {
            LostBatchRecoveryStage::Complete => self.send_recovery_target(id, request_id),
            _ => self.recovery.target_requests.push((id, request_id)),
        }
    }

    pub(super) fn renew_recovery_target(
        &mut self,
        name: Arc<str>,
        request_id: u64,
        vector: VersionVector,
    ) {
        if self.recovery.renewals.get(&name) == Some(&request_id) {
            self.recovery.renewals.remove(&name);
            if self.recovery.needs_renewed_targets() {
                self.recovery.targets.insert(name, vector);
            }
        }
    }

    /// Whether every member has had time to supply what this hub has been requesting since `start_time`.
    pub(super) fn has_asked_every_member(&self, start_time: Time) -> bool {
        self.replica
            .get_age(start_time.max(self.recovery.absence_time))
            >= self.replica.tuning.max_fetch_interval
    }

    pub(super) fn tick_recovery(&mut self) {
        if self
            .peers
            .values()
            .any(|peer| peer.is_member && !peer.is_responsive(&self.replica))
        {
            self.recovery.absence_time = self.replica.now;
        }
        if self.replica.get_state() == NodeState::Recovering
            && self.replica.get_state_age() >= self.replica.tuning.connection_timeout
            && !std::mem::replace(&mut self.recovery.has_logged_delay, true)
        {
            self.replica
                .log_warning(self.describe_state().unwrap_or_default());
        }
        self.recovery
            .target_requests
            .retain(|&(id, _)| self.replica.is_established(id));
        // Two hubs may be recovering, so neither waits for the other's renewed target first.
        let is_behind = |(name, peer): (&Arc<str>, &Peer)| self.is_waiting_for(name, peer, false);
        match self.recovery.lost_batch_recovery {
            LostBatchRecoveryStage::CatchingUp if !self.peers.iter().any(is_behind) => {
                self.recovery.lost_batch_recovery = LostBatchRecoveryStage::Running;
                self.lost_batch_recovery.request_listing();
            }
            LostBatchRecoveryStage::Running if self.lost_batch_recovery.is_idle() => {
                self.recovery.lost_batch_recovery = LostBatchRecoveryStage::Complete;
                for (id, request_id) in std::mem::take(&mut self.recovery.target_requests) {
                    self.send_recovery_target(id, request_id);
                }
            }
            _ => {}
        }
    }

    /// Whether a deferred manifest is unreadable and may yet be repaired. It may have been visible before the start.
    fn is_waiting_for_repair(&self) -> bool {
        self.replica.storage.has_unreadable_deferral()
            && !self.has_asked_every_member(self.recovery.start_time)
    }

    /// Whether this hub holds the target of the peer `name`. With `awaits_renewal`, one that is being renewed does not count.
    fn has_reached_target(&self, name: &str, awaits_renewal: bool) -> bool {
        let recovery = &self.recovery;
        let is_outdated = awaits_renewal
            && recovery.needs_renewed_targets()
            && recovery.renewals.contains_key(name);
        !is_outdated
            && recovery
                .targets
                .get(name)
                .is_some_and(|target| self.replica.storage.durable.includes(target))
    }

    fn is_waiting_for(&self, name: &str, peer: &Peer, awaits_renewal: bool) -> bool {
        let is_early = (self.recovery.first_catch_up_time)
            .is_none_or(|time| self.replica.get_age(time) < self.replica.tuning.recovery_timeout);
        // A peer that is connected but briefly silent is still alive: only the connection timeout gives it up.
        let is_alive = peer.get_connection(&self.replica, Lane::Small).is_some();
        // A removed peer that still has both connections is draining, and may hold what no member has yet.
        let is_draining = is_alive && peer.get_connection(&self.replica, Lane::Bulk).is_some();
        !self.has_reached_target(name, awaits_renewal)
            && (is_draining
                || (peer.may_connect() && (self.recovery.loss.is_some() || is_early || is_alive)))
    }

    pub(super) fn list_awaited_peers(&self) -> Vec<String> {
        let awaited = self
            .peers
            .iter()
            .filter(|(name, peer)| self.is_waiting_for(name, peer, true));
        awaited.map(|(name, _)| name.to_string()).collect()
    }

    /// Ends the recovery if nothing more is awaited. Returns whether the hub has recovered.
    pub(super) fn finish_recovery(&mut self) -> bool {
        if self.recovery.needs_renewed_targets()
            && std::mem::take(&mut self.replica.batch_repair.has_received_lost_batch)
        {
            // Its artifacts are in a stream of the hub that recovered it, possibly past that hub's target.
            self.peers
                .keys()
                .cloned()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|name| self.request_recovery_target(name));
        }
        if self.recovery.first_catch_up_time.is_none()
            && self
                .recovery
                .targets
                .keys()
                .any(|name| self.has_reached_target(name, true))
        {
            self.recovery.first_catch_up_time = Some(self.replica.now);
        }
        if !self.administration.unreadable_ids.is_empty() {
            return false;
        }
        if !self.recovery.is_complete
            && self.recovery.lost_batch_recovery == LostBatchRecoveryStage::Complete
            && !self.is_waiting_for_repair()
            && self.replica.storage.is_gate_idle()
            && !self.replica.storage.has_stalled_promotion()
            && !self
                .peers
                .iter()
                .any(|(name, peer)| self.is_waiting_for(name, peer, true))
            && self.branches.has_recovered(&self.replica.store)
            && (self.recovery.loss.is_none() || self.record_completion())
        {
            self.recovery.is_complete = true;
            if self.recovery.loss.take().is_some() {
                (self.recovery.recorded, self.recovery.completion_position) = (None, None);
                // A checkpoint spares the next start a replay of the catch-up.
                self.replica.storage.request_checkpoint();
            }
            self.record_position();
        }
        self.recovery.is_complete
    }

    pub(super) fn describe_recovery(&self) -> String {
        let (peers, backlog) = (self.list_awaited_peers().join(", "), self.count_backlog());
        match (self.administration.unreadable_ids.first(), self.recovery.loss) {
            (Some(id), _) => format!("the admin record {id} is damaged, and is being fetched from a peer"),
            _ if peers.is_empty() && self.is_waiting_for_repair() => {
                "a manifest is damaged, and is being fetched from a peer. If a hub is permanently lost, run \
                 `weir cluster remove-hub`"
                    .to_owned()
            }
            _ if peers.is_empty() && self.recovery.lost_batch_recovery != LostBatchRecoveryStage::Complete => {
                "it is searching its log for artifacts whose batches are lost".to_owned()
            }
            (None, Some(loss)) => format!(
                "{loss}, so it must catch up with every peer; it is waiting for {peers} ({backlog} batches behind). \
                 If one of them is permanently lost, run `weir cluster remove-hub`"
            ),
            (None, None) if self.recovery.first_catch_up_time.is_none() => format!(
                "only a peer can tell whether it was rolled back, so it must catch up with one of {peers} \
                 ({backlog} batches behind). If all are permanently lost, run `weir cluster replace-hub`"
            ),
            (None, None) => format!("it is waiting for {peers} ({backlog} batches behind)"),
        }
    }
}
