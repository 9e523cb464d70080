//! The consensus groups that a hub's records descend from, which tell a successor from a second cluster.
//!
//! Of two records the one with the later epoch wins. That is right only if the later group started from all that the
//! earlier one had committed, or if an operator gave that up with a rebuild. journal/bugs/administration/second-cluster.md has the cases.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use weir_consensus::ConsensusStatus;
use weir_format::VersionVector;
use weir_format::codec::Reader;
use weir_protocol::{BranchRecord, BranchState, OrderingMessage, TipPosition};
use weir_store::{Store, StoreError};

use crate::replica::Replica;

/// The metadata with the positions of all but the latest group, whose records have been replaced.
const METADATA_KEY: &str = "lineage";

/// Which of two hubs with diverged records has the later group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LaterGroup {
    Own,
    Peer,
}

#[derive(Default)]
pub(super) struct Lineage {
    /// For each epoch, the greatest index of a record that this hub or a peer has stored, or 0 if there is none.
    indexes: BTreeMap<u64, u64>,
    /// Whether anything but the latest group's index has changed since [`Self::save_changes`].
    has_changes: bool,
}

impl Lineage {
    pub(super) fn load(store: &Store, records: &[BranchRecord]) -> Result<Self, StoreError> {
        let mut lineage = Self::default();
        if let Some(value) = store.get_metadata(METADATA_KEY) {
            lineage.add_positions(&TipPosition::read_list(&mut Reader::new(&value))?);
        }
        lineage.add_records(records);
        lineage.has_changes = false;
        Ok(lineage)
    }

    /// Returns the greatest position of each group, oldest first.
    fn list_positions(&self) -> Vec<TipPosition> {
        let entries = self.indexes.iter();
        entries
            .map(|(&epoch, &index)| TipPosition { epoch, index })
            .collect()
    }

    pub(super) fn add_positions(&mut self, positions: &[TipPosition]) {
        for &TipPosition { epoch, index } in positions {
            let previous = self.indexes.get(&epoch).copied();
            if previous < Some(index) {
                self.indexes.insert(epoch, index);
                self.has_changes |= previous.is_none() || epoch < self.get_latest_epoch();
            }
        }
    }

    pub(super) fn add_records(&mut self, records: &[BranchRecord]) {
        for record in records {
            let mut position = record.position;
            // Every group starts with such a record of `main`.
            if record.state == BranchState::AwaitingFirstTip && record.policy.is_empty() {
                position.index = 0;
            }
            self.add_positions(&[position]);
        }
    }

    /// Stages the earlier groups' positions. Returns whether the peers must be told of a change.
    pub(super) fn save_changes(&mut self, replica: &mut Replica) -> bool {
        if self.has_changes && self.indexes.len() > 1 {
            let mut value = Vec::new();
            TipPosition::write_list(&mut value, &self.list_positions()[..self.indexes.len() - 1]);
            replica.set_metadata(METADATA_KEY, value);
        }
        std::mem::take(&mut self.has_changes)
    }

    pub(super) fn make_message(&self, replica: &Replica) -> OrderingMessage {
        OrderingMessage::Lineage {
            positions: self.list_positions(),
            vector: replica.storage.durable.clone(),
        }
    }

    /// Returns whose group is the later one, if it lacks a commit of the other's. A rebuild has given up the commits of
    /// the groups below `min_epoch`.
    pub(super) fn find_divergence(
        &self,
        peer_positions: &[TipPosition],
        [own_vector, peer_vector]: [&VersionVector; 2],
        min_epoch: u64,
    ) -> Option<LaterGroup> {
        let mut peer = Self::default();
        peer.add_positions(peer_positions);
        match self.get_latest_epoch().cmp(&peer.get_latest_epoch()) {
            Ordering::Less if !peer.continues(self, [peer_vector, own_vector], min_epoch) => {
                Some(LaterGroup::Peer)
            }
            Ordering::Greater if !self.continues(&peer, [own_vector, peer_vector], min_epoch) => {
                Some(LaterGroup::Own)
            }
            _ => None,
        }
    }

    /// Whether this lineage is still in the group of the last commit of `earlier`, has started from that, or has given it up.
    fn continues(
        &self,
        earlier: &Self,
        [own_vector, earlier_vector]: [&VersionVector; 2],
        min_epoch: u64,
    ) -> bool {
        let Some(TipPosition { epoch, index }) = earlier.find_last_commit() else {
            return true;
        };
        match self.indexes.get(&epoch) {
            _ if epoch < min_epoch => true,
            // Hubs that are all rolled back use the same indexes again, and never have the lost batches.
            Some(_) if epoch == self.get_latest_epoch() => own_vector.includes(earlier_vector),
            Some(&known_index) => known_index >= index,
            // A restore forgets the groups before its backup's, but keeps their batches, which a second cluster lacks.
            None => {
                epoch < self.get_latest_epoch()
                    && earlier_vector.iter().next().is_some()
                    && own_vector.includes(earlier_vector)
            }
        }
    }

    /// Returns the newest position of a record that a new cluster would not have.
    pub(super) fn find_last_commit(&self) -> Option<TipPosition> {
        let (&epoch, &index) = self.indexes.iter().rfind(|&(_, &index)| index > 0)?;
        Some(TipPosition { epoch, index })
    }

    pub(super) fn list_indexes(&self) -> Vec<(u64, u64)> {
        self.indexes.clone().into_iter().collect()
    }

    fn get_latest_epoch(&self) -> u64 {
        self.indexes.last_key_value().map_or(0, |(&epoch, _)| epoch)
    }
}

/// Whether the hub that reports `group` and `hub_vector` has lost none of `records` except by `weir cluster rebuild`. `vector` is
/// that of their store.
pub fn continues_records(
    group: &ConsensusStatus,
    hub_vector: &VersionVector,
    records: &[BranchRecord],
    vector: &VersionVector,
) -> bool {
    let hub = Lineage {
        indexes: group.lineage.iter().copied().collect(),
        has_changes: false,
    };
    let mut earlier = Lineage::default();
    earlier.add_records(records);
    hub.continues(&earlier, [hub_vector, vector], group.min_epoch)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_lineage(positions: &[(u64, u64)]) -> Lineage {
        Lineage {
            indexes: positions.iter().copied().collect(),
            has_changes: false,
        }
    }

    #[test]
    fn a_later_group_diverges_unless_it_knows_every_commit_or_follows_a_rebuild() {
        for (earlier, later, min_epoch, is_diverged) in [
            (&[(10, 5)][..], &[(20, 0)][..], 0, true),
            (&[(10, 5)], &[(10, 4), (20, 1)], 10, true),
            (&[(10, 5), (15, 0)], &[(20, 3)], 0, true),
            (&[(10, 5)], &[(10, 5), (20, 1)], 0, false),
            (&[(10, 5)], &[(10, 4), (20, 1)], 11, false),
            (&[(10, 5)], &[(10, 2)], 0, false),
            (&[(10, 0)], &[(20, 3)], 0, false),
            (&[], &[(20, 3)], 0, false),
        ] {
            let (earlier, later) = (make_lineage(earlier), make_lineage(later));
            assert_eq!(
                [
                    earlier.find_divergence(
                        &later.list_positions(),
                        [&VersionVector::default(); 2],
                        min_epoch
                    ),
                    later.find_divergence(
                        &earlier.list_positions(),
                        [&VersionVector::default(); 2],
                        min_epoch
                    ),
                ],
                [LaterGroup::Peer, LaterGroup::Own].map(|group| is_diverged.then_some(group)),
                "{:?}, {:?}",
                earlier.indexes,
                later.indexes
            );
        }
    }
}
