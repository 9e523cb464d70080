//! Catching up after a start, before the hub confirms or answers anything (I9).
//!
//! A hub whose disk shows no loss may still have been rolled back with its whole machine. So it catches
//! up with one peer, waits briefly for the others, and catches up with those that respond. One whose disk
//! shows loss must catch up with every peer, since any one of them may hold the only other copy of a push
//! that this hub confirmed. Its position file names the peers that its configuration lacks.

mod loss;
mod position;
mod targets;

use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Lane, Origin, VersionVector};
use weir_protocol::TipPosition;
use weir_store::{LogPosition, RecoveryReport};

pub(super) use self::loss::load_restored_commit;
use self::loss::{COMPLETE, INCOMPLETE, Loss, METADATA_KEY, RollbackDetector};
pub(super) use self::position::RecordedCluster;
use self::position::{PositionRecorder, RecordedPosition};
use self::targets::Targets;
use super::lost_batch_recovery::LostBatchRecovery;
use super::peers::{Peer, Peers};
use crate::replica::Replica;
use crate::{Action, ConnectionId, Message, NodeState, PeerState, StopCause, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// There is no sign of a loss, so one peer and those that respond suffice.
    CatchingUp,
    /// Every peer is awaited.
    RepairingLoss(Loss),
    /// The metadata that ends the loss is staged at this position. A hub that served before it is durable
    /// would, after a crash, wait for every peer again, even for one that has died since.
    RecordingRepair(Loss, LogPosition),
    Complete,
}

/// How far a hub with lost frames is in appending the artifacts that its streams no longer carry.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LostFrames {
    AwaitingCatchUp,
    Appending,
    Resolved,
}

pub(super) struct Recovery {
    phase: Phase,
    start_time: Time,
    /// When this process had first caught up with a peer.
    first_catch_up_time: Option<Time>,
    targets: Targets,
    lost_frames: LostFrames,
    /// The peers' requests for a target, which wait until `lost_frames` is resolved.
    target_requests: Vec<(ConnectionId, u64)>,
    rollbacks: RollbackDetector,
    recorder: PositionRecorder,
    cluster: RecordedCluster,
    /// Whether the last attempt to finish lacked only an operator's command.
    is_waiting_for_bootstrap: bool,
    /// Whether the hub accepts tokens only because it knows none but the configured ones.
    has_only_configured_tokens: bool,
}

fn send_target(replica: &mut Replica, id: ConnectionId, request_id: u64) {
    let vector = replica.storage.staged.clone();
    replica.send(id, &Message::RecoveryTarget { request_id, vector });
}

impl Recovery {
    pub(crate) fn new(replica: &Replica) -> Self {
        Self {
            phase: Phase::CatchingUp,
            start_time: replica.now,
            first_catch_up_time: None,
            targets: Targets::default(),
            lost_frames: LostFrames::Resolved,
            target_requests: Vec::new(),
            rollbacks: RollbackDetector::new(replica),
            recorder: PositionRecorder::default(),
            cluster: RecordedCluster {
                repository: replica.repository.to_string(),
                ..RecordedCluster::default()
            },
            is_waiting_for_bootstrap: false,
            has_only_configured_tokens: false,
        }
    }

    /// Sets the signed records about hubs, which the position file gets without delay.
    pub(crate) fn set_hub_records(&mut self, hub_records: Vec<Bytes>) {
        if hub_records != self.cluster.hub_records {
            self.cluster.hub_records = hub_records;
            self.recorder = PositionRecorder::default();
        }
    }

    /// Sets the position for the next write of the position file. The first position of an epoch is written without
    /// delay, since it shows that the command which started the group has been used.
    pub(crate) fn set_last_commit(&mut self, position: TipPosition) {
        self.recorder.is_urgent |= position.epoch != self.cluster.last_commit.epoch;
        self.cluster.last_commit = position;
    }

    fn get_loss(&self) -> Option<Loss> {
        match self.phase {
            Phase::RepairingLoss(loss) | Phase::RecordingRepair(loss, _) => Some(loss),
            Phase::CatchingUp | Phase::Complete => None,
        }
    }

    pub(crate) fn has_loss(&self) -> bool {
        self.get_loss().is_some()
    }

    fn set_phase(&mut self, phase: Phase) {
        tracing::debug!(previous = ?self.phase, ?phase, "the recovery enters a new phase");
        self.phase = phase;
    }

    /// Records the loss in the log first, because the catch-up that follows erases the other evidence.
    fn record_loss(&mut self, replica: &mut Replica, loss: Loss) {
        if matches!(
            loss,
            Loss::BehindRecordedPosition | Loss::BehindAnnouncedPosition
        ) {
            replica.shared.mark_rolled_back();
        }
        if !self.has_loss() {
            replica.set_metadata(METADATA_KEY, INCOMPLETE);
            replica.shared.set_may_lack_revocations(true);
            self.set_phase(Phase::RepairingLoss(loss));
        }
    }

    /// Examines the position file and the store's recovery at the start.
    pub(crate) fn check_local_state(
        &mut self,
        replica: &mut Replica,
        peers: &mut Peers,
        recorded_position: Option<&[u8]>,
        report: &RecoveryReport,
    ) {
        let position = recorded_position.map(RecordedPosition::decode);
        if let Some(loss) = loss::detect_local_loss(replica, position.as_ref(), report) {
            if replica.store.has_lost_frames() {
                self.lost_frames = LostFrames::AwaitingCatchUp;
            }
            self.record_loss(replica, loss);
        }
        if let Some(Ok(position)) = position {
            let has_recorded_members =
                RecordedCluster::decode(recorded_position, &replica.repository).is_some();
            // An empty store leaves only the configured tokens, whose revocations are in the position file. A
            // restored backup also counts as a new disk.
            if has_recorded_members
                && self.get_loss() == Some(Loss::EmptyDisk)
                && replica
                    .store
                    .list_admin_ids()
                    .is_ok_and(|ids| ids.is_empty())
            {
                self.has_only_configured_tokens = true;
                replica.shared.set_may_lack_revocations(false);
            }
            for (name, vector) in position.peer_vectors {
                peers.restore_announced(&name, vector);
            }
        }
    }

    /// Call it before stored admin records are applied. A restored peer supplies tokens without their later revocations.
    pub(crate) fn handle_admin_records(&mut self, replica: &Replica) {
        if std::mem::take(&mut self.has_only_configured_tokens) {
            replica.shared.set_may_lack_revocations(true);
        }
    }

    /// Stops the hub if the `state` of the peer `name` shows that this process was rolled back, and
    /// returns whether it did.
    pub(crate) fn stop_if_rolled_back(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        name: &str,
        state: &PeerState,
    ) -> bool {
        let is_rolled_back = self.rollbacks.is_process_rolled_back(replica, name, state);
        if is_rolled_back {
            let vector = state
                .durable
                .iter()
                .chain(state.remembered.iter())
                .collect();
            self.stop_after_rollback(
                replica,
                peers,
                vector,
                &format!("{name} knows of batches that it no longer has"),
            );
        }
        is_rolled_back
    }

    /// Stops the hub, because the peer `name` holds another batch under a number that this process used.
    pub(crate) fn handle_batch_mismatch(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        name: &str,
        origin: Origin,
        sequence: u64,
    ) {
        let mut vector = replica.storage.staged.clone();
        vector.advance(origin, vector.get(origin) + 1);
        self.stop_after_rollback(
            replica,
            peers,
            vector,
            &format!("{name} holds another batch {sequence} of origin {origin}"),
        );
    }

    /// The next start finds its log behind `vector`, even if the record of the loss is not durable.
    fn stop_after_rollback(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        vector: VersionVector,
        evidence: &str,
    ) {
        self.record_loss(replica, Loss::ProcessRollback);
        let position = RecordedPosition {
            vector,
            ..RecordedPosition::capture(replica, peers, &self.cluster)
        };
        replica.push_action(Action::RecordPosition(position.encode()));
        replica.stop(
            StopCause::RolledBack,
            format!("the hub was rolled back while it ran: {evidence}"),
        );
    }

    /// Takes the target of the peer `name`, and compares what it remembers with this hub's disk.
    pub(crate) fn handle_synchronize(
        &mut self,
        replica: &mut Replica,
        name: &Arc<str>,
        peer: &Peer,
        state: &PeerState,
    ) {
        self.targets.handle_synchronize(replica, name, peer, state);
        if self.rollbacks.detect_disk_rollback(
            replica,
            name,
            &state.remembered,
            peer.is_first_connection(),
        ) {
            self.record_loss(replica, Loss::BehindAnnouncedPosition);
        }
    }

    /// Whether the hub depends on a peer's recovered artifacts too: after a loss, and until it has caught
    /// up with one peer.
    pub(crate) fn needs_renewed_targets(&self) -> bool {
        self.has_loss() || self.first_catch_up_time.is_none()
    }

    /// Asks every peer for a new target. The artifacts of a lost batch are in a stream of the hub that
    /// recovered them, possibly past that hub's target.
    pub(crate) fn renew_targets(&mut self, replica: &mut Replica, peers: &Peers) {
        for (name, peer) in peers.iter() {
            self.targets.request_renewal(replica, name, peer);
        }
    }

    pub(crate) fn handle_target(&mut self, name: Arc<str>, request_id: u64, vector: VersionVector) {
        let vector = self.needs_renewed_targets().then_some(vector);
        self.targets.finish_renewal(name, request_id, vector);
    }

    pub(crate) fn handle_target_request(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        request_id: u64,
    ) {
        if self.lost_frames == LostFrames::Resolved {
            send_target(replica, id, request_id);
        } else {
            self.target_requests.push((id, request_id));
        }
    }

    pub(crate) fn tick(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        lost_batches: &mut LostBatchRecovery,
    ) {
        self.target_requests
            .retain(|&(id, _)| replica.is_established(id));
        // Two hubs may be recovering, so neither waits for the other's renewed target first.
        let is_behind = |(name, peer): (&Arc<str>, &Peer)| {
            self.is_required(replica, peer) && !self.targets.is_reached(replica, name)
        };
        match self.lost_frames {
            LostFrames::AwaitingCatchUp if !peers.iter().any(is_behind) => {
                self.lost_frames = LostFrames::Appending;
                lost_batches.request_listing();
            }
            LostFrames::Appending if lost_batches.is_idle() => {
                self.lost_frames = LostFrames::Resolved;
                for (id, request_id) in std::mem::take(&mut self.target_requests) {
                    send_target(replica, id, request_id);
                }
            }
            _ => {}
        }
    }

    /// Whether part of the log is missing, or a deferred manifest is unreadable, and may yet be repaired. That manifest
    /// may have been visible before the start.
    fn is_waiting_for_repair(&self, replica: &Replica, peers: &Peers) -> bool {
        (replica.store.has_missing_data() || replica.storage.has_unreadable_deferral())
            && !peers.has_request_timeout_elapsed(replica, self.start_time)
    }

    /// Whether this hub has lost data, and no peer serves. The hubs may then be new, emptied or restored, and may not know
    /// of all members, which only an operator can tell.
    fn has_no_serving_peer_after_loss(&self, peers: &Peers) -> bool {
        matches!(self.phase, Phase::RepairingLoss(_))
            && peers.values().all(|peer| {
                peer.state
                    .is_none_or(|state| state == NodeState::Recovering)
            })
    }

    fn has_caught_up_with(&self, replica: &Replica, name: &str) -> bool {
        let is_outdated = self.needs_renewed_targets() && self.targets.is_renewing(name);
        !is_outdated && self.targets.is_reached(replica, name)
    }

    /// Whether the recovery cannot end without `peer`.
    fn is_required(&self, replica: &Replica, peer: &Peer) -> bool {
        let is_early = self
            .first_catch_up_time
            .is_none_or(|time| replica.get_age(time) < replica.tuning.recovery_timeout);
        // A peer that is connected but briefly silent is still alive: only the connection timeout gives it up.
        let is_alive = peer.get_connection(replica, Lane::Small).is_some();
        // A removed peer that still has both connections is draining, and may hold what no member has yet.
        let is_draining = is_alive && peer.get_connection(replica, Lane::Bulk).is_some();
        is_draining || (peer.may_connect() && (self.has_loss() || is_early || is_alive))
    }

    pub(crate) fn list_awaited_peers(&self, replica: &Replica, peers: &Peers) -> Vec<String> {
        let awaited = peers.iter().filter(|(name, peer)| {
            self.is_required(replica, peer) && !self.has_caught_up_with(replica, name)
        });
        awaited.map(|(name, _)| name.to_string()).collect()
    }

    /// Ends the recovery if nothing more is awaited, and the hub's other parts `are_ready`. Returns
    /// whether the hub has recovered. Without a serving peer, a loss also lasts until `is_group_started`.
    pub(crate) fn try_finish(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        are_ready: bool,
        is_group_started: impl Fn(&Replica) -> bool,
    ) -> bool {
        if self.first_catch_up_time.is_none()
            && self
                .targets
                .list_names()
                .any(|name| self.has_caught_up_with(replica, name))
        {
            self.first_catch_up_time = Some(replica.now);
        }
        // A peer sends its revocations before its state. Restored hubs get the later ones only with the start of a group,
        // and a new cluster has none.
        let is_new_cluster = || replica.shared.get_membership().get_min_epoch() == 0;
        if (replica.shared.may_lack_revocations() || self.has_only_configured_tokens)
            && (peers.values().any(Peer::can_confirm)
                || (peers.values().all(|peer| peer.state.is_some())
                    && (is_new_cluster() || is_group_started(replica)))
                || self.phase == Phase::Complete)
        {
            self.has_only_configured_tokens = false;
            replica.shared.set_may_lack_revocations(false);
        }
        if self.phase == Phase::Complete {
            return true;
        }
        let is_caught_up = are_ready
            && self.lost_frames == LostFrames::Resolved
            && !self.is_waiting_for_repair(replica, peers)
            && replica.storage.is_gate_idle()
            && !replica.storage.has_stalled_promotion()
            && self.list_awaited_peers(replica, peers).is_empty();
        self.is_waiting_for_bootstrap = is_caught_up
            && self.has_no_serving_peer_after_loss(peers)
            && !is_group_started(replica);
        if !is_caught_up || self.is_waiting_for_bootstrap {
            return false;
        }
        match self.phase {
            Phase::RepairingLoss(loss) => {
                // After a failure the next poll tries again.
                if let Ok(position) =
                    replica.write_entry(|writer| writer.set_metadata(METADATA_KEY, COMPLETE.into()))
                {
                    self.set_phase(Phase::RecordingRepair(loss, position));
                }
                return false;
            }
            Phase::RecordingRepair(_, position) if !replica.storage.is_durable(position) => {
                return false;
            }
            Phase::RecordingRepair(..) => {
                self.recorder = PositionRecorder::default();
                // A checkpoint spares the next start a replay of the catch-up.
                replica.storage.request_checkpoint();
            }
            Phase::CatchingUp | Phase::Complete => {}
        }
        self.set_phase(Phase::Complete);
        self.record_position(replica, peers, false);
        true
    }

    /// Records the position of a recovered hub: periodically, or at once if it `is_stopping`.
    pub(crate) fn record_position(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        is_stopping: bool,
    ) {
        if self.phase == Phase::Complete && (is_stopping || self.recorder.is_due(replica.now)) {
            self.recorder.record(replica, peers, &self.cluster);
        }
    }

    /// Says what the recovery waits for. It suggests giving up only hubs that are unreachable.
    pub(crate) fn describe_wait(
        &self,
        replica: &Replica,
        peers: &Peers,
        progress: Option<crate::TransferProgress>,
    ) -> String {
        let awaited_names = self.list_awaited_peers(replica, peers);
        let names = awaited_names.join(", ");
        let backlog = match progress {
            Some(progress) => progress.to_string(),
            None => format!("{} batches behind", peers.count_backlog(replica)),
        };
        let is_awaited =
            |name: &str| names.is_empty() || awaited_names.iter().any(|awaited| awaited == name);
        let unreachable = peers
            .iter()
            .filter(|(name, peer)| is_awaited(name) && peer.is_unreachable(replica));
        let unreachable_names: Vec<&str> = unreachable.map(|(name, _)| &**name).collect();
        let suggest_command = |command: &str| match unreachable_names.join(" or ").as_str() {
            "" => String::new(),
            names => format!(
                ". If {names} is permanently lost, run `weir cluster {command}` with `--force`"
            ),
        };
        if replica.storage.get_fault() == Some(crate::NodeState::DiskFull) {
            "its disk is full, so it cannot catch up with its peers. Free space in its data directory".to_owned()
        } else if names.is_empty() && self.is_waiting_for_repair(replica, peers) {
            format!(
                "stored data is damaged, and is being fetched from a peer{}",
                suggest_command("remove-hub")
            )
        } else if names.is_empty() && self.lost_frames != LostFrames::Resolved {
            "it is searching its log for artifacts whose batches are lost".to_owned()
        } else if names.is_empty() && !replica.storage.is_gate_idle() {
            "it is checking the references of large manifests".to_owned()
        } else if self.is_waiting_for_bootstrap {
            "no hub that it knows has a tip log. Start any hubs that were added later. For a new or restored cluster, run \
             `weir cluster bootstrap`".to_owned()
        } else if names.is_empty() {
            "it is storing the tips that its peers show".to_owned()
        } else if let Some(loss) = self.get_loss() {
            format!(
                "{loss}, so it must catch up with every peer; it is waiting for {names} ({backlog}){}",
                suggest_command("remove-hub")
            )
        } else if self.first_catch_up_time.is_none() && peers.are_all_unreachable(replica) {
            format!(
                "only a peer can tell whether it was rolled back, and it reaches none of {names}. If all are \
                 permanently lost, run `weir cluster replace-hub` with `--force`"
            )
        } else if self.first_catch_up_time.is_none() {
            format!(
                "only a peer can tell whether it was rolled back, so it must catch up with one of \
                 {names} ({backlog})"
            )
        } else {
            format!("it is waiting for {names} ({backlog})")
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::hub::fixture::Fixture;
    use crate::replica::fixture::{advance_clock, flush, take_messages};

    fn connect_peer(hub: &mut Fixture, recovery: &mut Recovery, name: &str, state: NodeState) {
        let state = PeerState {
            state,
            ..hub.connect_peer(name, &[]).1
        };
        recovery.handle_synchronize(
            &mut hub.replica,
            &name.into(),
            hub.peers.get(name).unwrap(),
            &state,
        );
    }

    /// Returns whether the recovery ends at once, and whether it has ended after a minute.
    fn try_finish_twice(hub: &mut Fixture, recovery: &mut Recovery) -> [bool; 2] {
        [0, 60].map(|seconds| {
            advance_clock(&mut hub.replica, Duration::from_secs(seconds));
            recovery.try_finish(&mut hub.replica, &hub.peers, true, |_| true)
        })
    }

    #[test]
    fn without_a_loss_one_peer_suffices_after_the_timeout() {
        let mut hub = Fixture::new();
        let mut recovery = Recovery::new(&hub.replica);
        assert_eq!(try_finish_twice(&mut hub, &mut recovery), [false, false]);
        connect_peer(&mut hub, &mut recovery, "hub-b", NodeState::Serving);
        assert_eq!(try_finish_twice(&mut hub, &mut recovery), [false, true]);
    }

    #[test]
    fn a_loss_needs_every_peer_and_a_durable_record_of_its_repair() {
        let mut hub = Fixture::new();
        let mut recovery = Recovery::new(&hub.replica);
        recovery.check_local_state(
            &mut hub.replica,
            &mut hub.peers,
            None,
            &RecoveryReport::default(),
        );
        connect_peer(&mut hub, &mut recovery, "hub-b", NodeState::Serving);
        assert_eq!(try_finish_twice(&mut hub, &mut recovery), [false, false]);
        assert_eq!(recovery.phase, Phase::RepairingLoss(Loss::EmptyDisk));
        connect_peer(&mut hub, &mut recovery, "hub-c", NodeState::Serving);
        assert_eq!(try_finish_twice(&mut hub, &mut recovery), [false, false]);
        flush(&mut hub.replica);
        assert_eq!(try_finish_twice(&mut hub, &mut recovery), [true, true]);
    }

    #[test]
    fn the_target_of_a_recovering_peer_counts_only_once_it_is_renewed() {
        let mut hub = Fixture::new();
        let mut recovery = Recovery::new(&hub.replica);
        connect_peer(&mut hub, &mut recovery, "hub-b", NodeState::Recovering);
        let Some((_, Message::RequestRecoveryTarget { request_id })) =
            take_messages(&mut hub.replica).pop()
        else {
            panic!("no target was requested");
        };
        recovery.handle_target("hub-b".into(), request_id + 1, VersionVector::default());
        assert_eq!(try_finish_twice(&mut hub, &mut recovery), [false, false]);
        recovery.handle_target("hub-b".into(), request_id, VersionVector::default());
        assert_eq!(try_finish_twice(&mut hub, &mut recovery), [false, true]);
    }
}
