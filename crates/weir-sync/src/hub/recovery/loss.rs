//! Noticing that a hub has lost data.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::{FormatError, VersionVector};
use weir_protocol::TipPosition;
use weir_store::RecoveryReport;

use super::position::RecordedPosition;
use crate::PeerState;
use crate::replica::Replica;

/// The metadata that says whether the store holds all that the hub ever confirmed.
pub(super) const METADATA_KEY: &str = "recovery";
pub(super) const COMPLETE: &[u8] = b"complete";
pub(super) const INCOMPLETE: &[u8] = b"incomplete";
/// The metadata with the least epoch that the store had signed, and had no record of, when it was restored.
const RESTORED_EPOCH_KEY: &str = "restored-min-epoch";

/// The evidence that a hub lacks something that it may have confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Loss {
    #[error("its disk is new or empty")]
    EmptyDisk,
    #[error("it restarted before it had recovered from an empty or old disk")]
    InterruptedRecovery,
    #[error("part of its log is unreadable")]
    UnreadableLog,
    #[error("its position file is lost or ahead of its log")]
    BehindRecordedPosition,
    #[error("its log is behind the position that it announced to a peer")]
    BehindAnnouncedPosition,
    #[error("it was rolled back while it ran")]
    ProcessRollback,
}

/// Looks for a loss in what the hub's own machine holds at the start.
pub(super) fn detect_local_loss(
    replica: &Replica,
    position: Option<&Result<RecordedPosition, FormatError>>,
    report: &RecoveryReport,
) -> Option<Loss> {
    let is_behind = match position {
        None => false,
        Some(Err(_)) => true,
        Some(Ok(position)) => {
            !replica.storage.durable.includes(&position.vector)
                || position.log_position > replica.store.get_status().durable_position
        }
    };
    match replica.store.get_metadata(METADATA_KEY).as_deref() {
        None => Some(Loss::EmptyDisk),
        Some(INCOMPLETE) => Some(Loss::InterruptedRecovery),
        _ if report.lost_entry_count > 0 => Some(Loss::UnreadableLog),
        _ if is_behind => Some(Loss::BehindRecordedPosition),
        _ => None,
    }
}

/// Returns a position that a group may have reached after the backup from which the store was restored, or the default.
///
/// A backup that was made during a rebuild has the command, `unused_min_epoch`, and no record of its group. That group
/// may have formed since, so the command counts as used. Call it before the first start records its loss.
pub(crate) fn load_restored_commit(
    replica: &mut Replica,
    unused_min_epoch: Option<u64>,
) -> TipPosition {
    // A lost frame can take the metadata with it. A restore checks every frame.
    let is_first_start =
        replica.store.get_metadata(METADATA_KEY).is_none() && !replica.store.has_lost_frames();
    let epoch = match unused_min_epoch {
        Some(epoch) if is_first_start => {
            replica.set_metadata(RESTORED_EPOCH_KEY, epoch.to_le_bytes().to_vec());
            epoch
        }
        _ => (replica.store.get_metadata(RESTORED_EPOCH_KEY))
            .and_then(|value| value[..].try_into().ok())
            .map_or(0, u64::from_le_bytes),
    };
    TipPosition { epoch, index: 0 }
}

/// Compares what peers remember of this hub with what it holds.
pub(super) struct RollbackDetector {
    start_vector: VersionVector,
    /// What each peer remembered of this hub when it first connected to this process. A peer that misses
    /// the end of a recovery says the same again, which is no new loss.
    first_remembered: BTreeMap<Arc<str>, VersionVector>,
}

impl RollbackDetector {
    pub(crate) fn new(replica: &Replica) -> Self {
        Self {
            start_vector: replica.storage.durable.clone(),
            first_remembered: BTreeMap::new(),
        }
    }

    /// Whether `peer` shows that this very process was rolled back, as by a snapshot of its machine's
    /// memory. Going on would reuse sequence numbers (I6).
    pub(crate) fn is_process_rolled_back(
        &self,
        replica: &Replica,
        name: &str,
        peer: &PeerState,
    ) -> bool {
        let sent = replica.mesh.sent();
        let lacking = peer.remembered.get_changes_since(&replica.storage.durable);
        replica
            .get_origins()
            .iter()
            .any(|&origin| peer.durable.get(origin) > sent.get(origin))
            || self
                .first_remembered
                .get(name)
                .is_some_and(|earlier| !earlier.includes(&lacking))
    }

    /// Records what the peer `name` has `remembered`, and returns whether that reveals an old disk.
    pub(crate) fn detect_disk_rollback(
        &mut self,
        replica: &Replica,
        name: &Arc<str>,
        remembered: &VersionVector,
        is_first_connection: bool,
    ) -> bool {
        if self.first_remembered.contains_key(name) {
            return false;
        }
        self.first_remembered
            .insert(name.clone(), remembered.clone());
        let held = if is_first_connection {
            &self.start_vector
        } else {
            &replica.storage.durable
        };
        !held.includes(remembered)
    }
}

#[cfg(test)]
mod tests {
    use weir_format::Lane;

    use super::*;
    use crate::hub::fixture::Fixture;

    #[test]
    fn only_growth_of_what_a_peer_remembers_reveals_a_process_rollback() {
        let mut hub = Fixture::new();
        let mut detector = RollbackDetector::new(&hub.replica);
        let (_, mut peer) = hub.connect_peer("hub-b", &[]);
        let name = "hub-b".into();
        peer.remembered.advance(peer.origins[Lane::Small], 1);
        assert!(detector.detect_disk_rollback(&hub.replica, &name, &peer.remembered, true));
        assert!(!detector.detect_disk_rollback(&hub.replica, &name, &peer.remembered, false));
        assert!(!detector.is_process_rolled_back(&hub.replica, &name, &peer));
        peer.remembered.advance(peer.origins[Lane::Small], 2);
        assert!(detector.is_process_rolled_back(&hub.replica, &name, &peer));
    }
}
