//! Catching up after a start, before the hub confirms or answers anything (I9).
//!
//! A hub whose disk shows no loss waits briefly for its peers, and catches up with those that respond. One whose
//! disk shows loss must catch up with every peer, since any one of them may hold the only other copy of a push that
//! this hub confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_format::codec::{Reader, write_varint};
use weir_format::{Lane, VersionVector};
use weir_store::{LogPosition, RecoveryReport};

use super::Hub;
use super::peers::Peer;
use crate::replica::Replica;
use crate::{Action, ConnectionId, Message, PeerState, Time};

/// The note that says whether the store holds all that the hub ever confirmed.
const NOTE_KEY: &str = "recovery";
const COMPLETE: &[u8] = b"complete";
const INCOMPLETE: &[u8] = b"incomplete";

pub(super) struct Recovery {
    is_complete: bool,
    /// The evidence of loss, if there is any.
    loss: Option<&'static str>,
    /// The position of the note that the loss is repaired, once it is staged.
    completion_position: Option<LogPosition>,
    start_time: Time,
    start_vector: VersionVector,
    /// What each peer held when it connected to this process.
    targets: BTreeMap<Arc<str>, VersionVector>,
    /// The connections whose peers were asked for a new target and have not answered.
    renewals: BTreeSet<ConnectionId>,
    /// The log position in the last [`Action::RecordPosition`], and its time.
    recorded: Option<(LogPosition, Time)>,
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
            targets: BTreeMap::new(),
            renewals: BTreeSet::new(),
            recorded: None,
            is_stopping: false,
        }
    }
}

impl Hub {
    pub(super) fn detect_local_loss(&mut self, recorded_position: Option<&[u8]>, report: &RecoveryReport) {
        let is_behind = |position: &[u8]| {
            let reader = &mut Reader::new(position);
            let log_position = self.replica.store.get_status().durable_position;
            !VersionVector::read_from(reader).is_ok_and(|recorded| self.recovery.start_vector.includes(&recorded))
                // An older position file ends after the vector.
                || reader.read_varint("log position").is_ok_and(|recorded| recorded > log_position)
        };
        let loss = match self.replica.store.get_note(NOTE_KEY).as_deref() {
            None => "its disk is new or empty",
            Some(INCOMPLETE) => "it restarted before it had recovered from an empty or old disk",
            _ if report.lost_entry_count > 0 => "part of its log is unreadable",
            _ if recorded_position.is_some_and(is_behind) => {
                "its log is behind the position that it last recorded"
            }
            _ => return,
        };
        self.record_loss(loss);
    }

    /// Notes the loss in the log first, because the catch-up that follows erases the other evidence.
    fn record_loss(&mut self, loss: &'static str) {
        if self.recovery.loss.is_none() {
            self.replica.set_note(NOTE_KEY, INCOMPLETE);
            (self.recovery.loss, self.recovery.is_complete) = (Some(loss), false);
            self.update_state();
        }
    }

    /// Takes a peer's vector. `is_first` means that it cannot have heard from this process before.
    pub(super) fn set_recovery_target(&mut self, name: &Arc<str>, peer: &PeerState, is_first: bool) {
        let durable = &self.replica.storage.durable;
        let is_behind =
            !if is_first { &self.recovery.start_vector } else { durable }.includes(&peer.remembered);
        if !self.recovery.targets.get(name).is_some_and(|target| durable.includes(target)) {
            self.recovery.targets.insert(name.clone(), peer.durable.clone());
        }
        if is_behind {
            self.record_loss("its log is behind the position that it announced to a peer");
        }
    }

    /// Asks every peer for its vector again after an empty batch. The artifacts that the batch had are in a stream of
    /// the hub that salvaged it, possibly past that hub's target. Returns whether any answer is outstanding.
    fn renew_recovery_targets(&mut self) -> bool {
        self.recovery.renewals.retain(|&id| self.replica.is_established(id));
        if self.recovery.renewals.is_empty()
            && self.recovery.loss.is_some()
            && std::mem::take(&mut self.replica.batch_repair.has_received_empty_batch)
        {
            self.recovery.targets.clear();
            let peers = self.peers.values();
            self.recovery.renewals =
                peers.filter_map(|peer| peer.get_connection(&self.replica, Lane::Small)).collect();
            for &id in &self.recovery.renewals {
                self.replica.send(id, &Message::Pull { request_id: 1 });
            }
        }
        !self.recovery.renewals.is_empty()
    }

    pub(super) fn renew_recovery_target(&mut self, id: ConnectionId, name: Arc<str>, vector: VersionVector) {
        if self.recovery.renewals.remove(&id) {
            self.recovery.targets.insert(name, vector);
        }
    }

    fn is_waiting_for(&self, name: &str, peer: &Peer) -> bool {
        let is_early = self.replica.get_age(self.recovery.start_time) < self.replica.tuning.recovery_timeout;
        let target = self.recovery.targets.get(name);
        let is_caught_up = target.is_some_and(|target| self.replica.storage.durable.includes(target));
        // A peer that is connected but briefly silent is still alive: only the connection timeout gives it up.
        let is_alive = peer.get_connection(&self.replica, Lane::Small).is_some();
        // A removed peer that still has both connections is draining, and may hold what no member has yet.
        let is_draining = is_alive && peer.get_connection(&self.replica, Lane::Bulk).is_some();
        !is_caught_up
            && (is_draining || (peer.may_connect() && (self.recovery.loss.is_some() || is_early || is_alive)))
    }

    pub(super) fn list_awaited_peers(&self) -> Vec<String> {
        let awaited = self.peers.iter().filter(|(name, peer)| self.is_waiting_for(name, peer));
        awaited.map(|(name, _)| name.to_string()).collect()
    }

    /// Ends the recovery if nothing more is awaited. Returns whether the hub has recovered.
    pub(super) fn finish_recovery(&mut self) -> bool {
        if !self.administration.unreadable_ids.is_empty() {
            return false;
        }
        if !self.recovery.is_complete
            && !self.renew_recovery_targets()
            && self.replica.storage.is_gate_idle()
            && !self.replica.storage.has_stalled_promotion()
            && !self.peers.iter().any(|(name, peer)| self.is_waiting_for(name, peer))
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

    /// Notes in the log that the loss is repaired, and returns whether that is durable. A hub that served before it
    /// is would, after a crash, wait for every peer again, even for one that has died since.
    fn record_completion(&mut self) -> bool {
        if self.recovery.completion_position.is_none() {
            self.recovery.completion_position =
                self.replica.write_entry(|writer| writer.set_note(NOTE_KEY, COMPLETE.into())).ok();
        }
        self.recovery.completion_position.is_some_and(|position| self.replica.storage.is_durable(position))
    }

    pub(super) fn describe_recovery(&self) -> String {
        let (peers, backlog) = (self.list_awaited_peers().join(", "), self.count_backlog());
        match (self.administration.unreadable_ids.first(), self.recovery.loss) {
            (Some(id), _) => format!("the admin record {id} is damaged, and is being fetched from a peer"),
            (None, Some(loss)) => format!(
                "{loss}, so it must catch up with every peer; it is waiting for {peers} ({backlog} batches behind). \
                 If one of them is gone for good, run `weir cluster remove-hub`"
            ),
            (None, None) => format!("it is waiting for {peers} ({backlog} batches behind)"),
        }
    }

    /// Records the durable vector and log position outside the data directory, where they reveal a rollback of the disk.
    pub(super) fn record_position(&mut self) {
        let log_position = self.replica.store.get_status().durable_position;
        let is_due = self.recovery.recorded.is_none_or(|(recorded_position, time)| {
            (self.recovery.is_stopping || self.replica.get_age(time) >= self.replica.tuning.recovery_timeout)
                && recorded_position != log_position
        });
        if self.recovery.is_complete && is_due {
            let mut position = Vec::new();
            self.replica.storage.durable.write_to(&mut position);
            write_varint(&mut position, log_position);
            self.recovery.recorded = Some((log_position, self.replica.now));
            self.replica.push_action(Action::RecordPosition(position.into()));
        }
    }
}
