//! Noticing that a hub has lost data, and keeping that evidence until it has caught up.

use weir_format::{Origin, VersionVector};
use weir_store::RecoveryReport;

use super::LostBatchRecoveryStage;
use super::position::RecordedPosition;
use crate::{Action, Hub, PeerState};

/// The note that says whether the store holds all that the hub ever confirmed.
const METADATA_KEY: &str = "recovery";
const COMPLETE: &[u8] = b"complete";
const INCOMPLETE: &[u8] = b"incomplete";

impl Hub {
    pub(in crate::hub) fn detect_local_loss(
        &mut self,
        recorded_position: Option<&[u8]>,
        report: &RecoveryReport,
    ) {
        let log_position = self.replica.store.get_status().durable_position;
        let is_behind = recorded_position
            .map(RecordedPosition::decode)
            .is_some_and(|position| {
                let Ok(position) = position else { return true };
                for (name, vector) in position.peer_vectors {
                    self.peers
                        .entry(name)
                        .and_modify(|peer| peer.remembered = vector);
                }
                !self.recovery.start_vector.includes(&position.vector)
                    || position.log_position > log_position
            });
        let loss = match self.replica.store.get_metadata(METADATA_KEY).as_deref() {
            None => "its disk is new or empty",
            Some(INCOMPLETE) => "it restarted before it had recovered from an empty or old disk",
            _ if report.lost_entry_count > 0 => "part of its log is unreadable",
            _ if is_behind => "its log is behind the position that it last recorded",
            _ => return,
        };
        if self.replica.store.has_lost_frames() {
            self.recovery.lost_batch_recovery = LostBatchRecoveryStage::CatchingUp;
        }
        self.record_loss(loss);
    }

    /// Notes the loss in the log first, because the catch-up that follows erases the other evidence.
    pub(super) fn record_loss(&mut self, loss: &'static str) {
        if self.recovery.loss.is_none() {
            self.replica.set_metadata(METADATA_KEY, INCOMPLETE);
            (self.recovery.loss, self.recovery.is_complete) = (Some(loss), false);
            self.update_state();
        }
    }

    /// Restarts the hub if `peer` shows that this very process was rolled back, as by a snapshot of its machine's
    /// memory, and returns whether it did. Going on would reuse sequence numbers (I6), and peers would confirm a new
    /// batch because they hold the old one.
    pub(in crate::hub) fn detect_process_rollback(&mut self, name: &str, peer: &PeerState) -> bool {
        let sent = self.replica.mesh.sent();
        let lacking = peer
            .remembered
            .get_changes_since(&self.replica.storage.durable);
        let is_rolled_back = self
            .origins
            .iter()
            .any(|&origin| peer.durable.get(origin) > sent.get(origin))
            || self
                .recovery
                .first_remembered
                .get(name)
                .is_some_and(|earlier| !earlier.includes(&lacking));
        if is_rolled_back {
            self.stop_after_rollback(
                peer.durable.iter().chain(lacking.iter()).collect(),
                &format!("{name} knows of batches that it no longer has"),
            );
        }
        is_rolled_back
    }

    /// Restarts the hub, because the peer `name` holds another batch under a number that this process used.
    pub(in crate::hub) fn handle_batch_mismatch(
        &mut self,
        name: &str,
        origin: Origin,
        sequence: u64,
    ) {
        let mut vector = self.replica.storage.staged.clone();
        vector.advance(origin, vector.get(origin) + 1);
        self.stop_after_rollback(
            vector,
            &format!("{name} holds another batch {sequence} of origin {origin}"),
        );
    }

    /// The next start finds its log behind `vector`, even if the record of the loss is not durable.
    fn stop_after_rollback(&mut self, vector: VersionVector, evidence: &str) {
        self.record_loss("it was rolled back while it ran");
        let position = RecordedPosition {
            vector,
            ..self.get_position()
        };
        self.replica
            .push_action(Action::RecordPosition(position.encode()));
        self.replica
            .stop(format!("the hub was rolled back while it ran: {evidence}"));
    }

    /// Notes in the log that the loss is repaired, and returns whether that is durable. A hub that served before it
    /// is would, after a crash, wait for every peer again, even for one that has died since.
    pub(super) fn record_completion(&mut self) -> bool {
        if self.recovery.completion_position.is_none() {
            self.recovery.completion_position = self
                .replica
                .write_entry(|writer| writer.set_metadata(METADATA_KEY, COMPLETE.into()))
                .ok();
        }
        self.recovery
            .completion_position
            .is_some_and(|position| self.replica.storage.is_durable(position))
    }
}
