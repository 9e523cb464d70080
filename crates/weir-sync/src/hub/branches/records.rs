//! A hub's committed branch records, which reach a client only once two hubs have stored them.
//!
//! Only a leader can tell that an entry of the tip log has committed, and I12 can leave the hubs
//! without one. With a second stored copy, they converge on every record that any node has shown (P5),
//! and a hub that loses a record gets it back in its recovery (I11). journal/design/showing-tips.md has the options.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_consensus::RecordPositions;
use weir_protocol::{BranchRecord, TipPosition};
use weir_store::StoreError;

use crate::replica::Replica;
use crate::tips::{RecordStage, TipTable};

pub(super) struct StoredBranchRecords {
    /// The first stage: this hub's copies, which only its peers learn of.
    stored: TipTable,
    /// The second stage: the records that two hubs have stored.
    shown: TipTable,
    copies: BTreeMap<String, RecordCopies>,
    /// What the peers had stored when they connected during this hub's recovery (I9).
    recovery_records: Vec<BranchRecord>,
}

impl StoredBranchRecords {
    pub(super) fn load(replica: &Replica) -> Result<Self, StoreError> {
        let mut records = Self {
            stored: TipTable::load(&replica.store, RecordStage::Stored)?,
            shown: TipTable::load(&replica.store, RecordStage::Shown)?,
            copies: BTreeMap::new(),
            recovery_records: Vec::new(),
        };
        for record in records.list_stored() {
            records.add_copy(&replica.name, record);
        }
        // A lost frame may have shown a stored record, and no peer need have the other copy any more.
        if replica.store.has_lost_frames() {
            records.recovery_records = records.list_stored();
        }
        Ok(records)
    }

    pub(super) fn shown(&self) -> &TipTable {
        &self.shown
    }

    /// Returns the newest durable record of each branch. A lost log frame can leave it in the second stage only.
    pub(super) fn list_stored(&self) -> Vec<BranchRecord> {
        let mut records = self.stored.list_durable();
        records.extend(self.shown.list_durable());
        records.sort_by(|a, b| a.branch.cmp(&b.branch).then(b.position.cmp(&a.position)));
        records.dedup_by(|a, b| a.branch == b.branch);
        records
    }

    /// Returns the positions of each branch whose newest stored record is not shown.
    pub(super) fn list_unshown(&self) -> BTreeMap<String, RecordPositions> {
        let convert = |record: &BranchRecord| (record.position.epoch, record.position.index);
        let mut records = self.stored.list_durable();
        records.retain(|record| !self.shown.includes(record));
        let describe = |record: BranchRecord| {
            let positions = RecordPositions {
                stored: convert(&record),
                shown: self
                    .shown
                    .get_durable(&record.branch)
                    .map_or((0, 0), convert),
            };
            (record.branch, positions)
        };
        records.into_iter().map(describe).collect()
    }

    /// As [`TipTable::set_epoch`]. Every hub derives the same records from the group's, so they need no second copy.
    pub(super) fn set_epoch(&mut self, epoch: u64, names: &[String]) {
        self.stored.set_epoch(epoch, names);
        self.shown.set_epoch(epoch, names);
    }

    /// Adds a committed record, which the hub stores once its tip is visible.
    pub(super) fn add_committed(&mut self, record: BranchRecord) {
        self.stored.offer(record);
    }

    /// Notes that `hub` has stored `record`.
    pub(super) fn add_copy(&mut self, hub: &Arc<str>, record: BranchRecord) {
        let copies = self.copies.entry(record.branch.clone()).or_default();
        if let Some(replicated) = copies.add_copy(hub, record.clone()) {
            self.shown.offer(replicated);
        }
        self.stored.offer(record);
    }

    /// Whether two hubs have stored `record`, or newer records of its branch.
    pub(super) fn is_replicated(&self, record: &BranchRecord) -> bool {
        let copies = self.copies.get(&record.branch);
        copies.is_some_and(|copies| copies.replicated_position >= Some(record.position))
            || self.shown.includes(record)
    }

    /// Returns the hubs that are known to have stored the replicated `record`. After a restart that may be only this one.
    pub(super) fn list_holders(&self, record: &BranchRecord, own_name: &str) -> Vec<String> {
        match self.copies.get(&record.branch) {
            Some(copies) if copies.replicated_position >= Some(record.position) => {
                copies.holders.iter().map(Arc::to_string).collect()
            }
            _ => vec![own_name.to_owned()],
        }
    }

    /// Makes [`Self::has_recovered`] wait for `records`.
    pub(super) fn require_for_recovery(&mut self, records: &[BranchRecord]) {
        self.recovery_records.extend_from_slice(records);
    }

    /// Whether the hub shows each record that a peer had stored, as far as its tip is visible here (I11). The
    /// second copy is the hub's own, so this waits for no other hub.
    pub(super) fn has_recovered(&mut self, replica: &Replica) -> bool {
        self.prune_recovery_records(replica);
        self.recovery_records.iter().all(|record| {
            record
                .get_content()
                .is_some_and(|content| replica.closures.poll_closure(content) == Ok(Some(false)))
        })
    }

    /// Returns the records of ledgers that a peer had stored during the recovery, and that this hub does not show.
    pub(super) fn list_missing_ledgers(&self) -> Vec<BranchRecord> {
        let is_missing = |record: &&BranchRecord| {
            record.get_ledger_head().is_some() && !self.shown.includes(record)
        };
        Vec::from_iter(self.recovery_records.iter().filter(is_missing).cloned())
    }

    /// Drops the recovery records that are shown. Queries of a ledger fail while one of its records remains.
    fn prune_recovery_records(&mut self, replica: &Replica) {
        self.recovery_records
            .retain(|record| !self.shown.includes(record));
        let records = self.recovery_records.iter();
        let heads = records.filter_map(BranchRecord::get_ledger_head);
        replica.store.set_missing_ledger_heads(heads.collect());
    }

    /// Advances the first stage, and returns the records to announce to the peers.
    pub(super) fn advance_stored(&mut self, replica: &mut Replica) -> Vec<BranchRecord> {
        let records = self.stored.advance(replica);
        for record in &records {
            self.add_copy(&replica.name, record.clone());
        }
        records
    }

    /// Advances the second stage, and returns the records to announce to the clients.
    pub(super) fn advance_shown(&mut self, replica: &mut Replica) -> Vec<BranchRecord> {
        let records = self.shown.advance(replica);
        if !records.is_empty() && !self.recovery_records.is_empty() {
            self.prune_recovery_records(replica);
        }
        records
    }
}

/// Finds the records of one branch that two hubs have stored. A newer record counts as a copy of an older one.
#[derive(Default)]
struct RecordCopies {
    /// The newest stored record, and the first hub that announced it.
    newest: Option<(Arc<str>, BranchRecord)>,
    replicated_position: Option<TipPosition>,
    /// The two hubs that have stored `replicated_position`.
    holders: [Arc<str>; 2],
}

impl RecordCopies {
    /// Notes that `hub` has stored `record`. Returns the newest record that both it and another hub are known to have.
    fn add_copy(&mut self, hub: &Arc<str>, record: BranchRecord) -> Option<BranchRecord> {
        let Some((holder, newest)) = &mut self.newest else {
            self.newest = Some((hub.clone(), record));
            return None;
        };
        let is_second_hub = holder != hub;
        let mut holders = [holder.clone(), hub.clone()];
        let older = if record.position > newest.position {
            *holder = hub.clone();
            std::mem::replace(newest, record)
        } else {
            record
        };
        if !is_second_hub {
            return None;
        }
        if self.replicated_position <= Some(older.position) {
            self.replicated_position = Some(older.position);
            holders.sort();
            self.holders = holders;
        }
        Some(older)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use weir_protocol::BranchState;

    use super::*;
    use crate::hub::fixture::Fixture;
    use crate::list_branch_records;
    use crate::replica::fixture::flush;

    fn make_record(index: u64) -> BranchRecord {
        BranchRecord {
            branch: "main".to_owned(),
            position: TipPosition { epoch: 1, index },
            state: BranchState::Unprotected,
            policy: Default::default(),
            is_adopting: false,
            former_tip: None,
        }
    }

    /// Completes both stages as far as possible, and returns what a query then reads.
    fn advance_records(
        records: &mut StoredBranchRecords,
        replica: &mut Replica,
    ) -> Vec<BranchRecord> {
        for _ in 0..3 {
            records.advance_stored(replica);
            records.advance_shown(replica);
            if replica.storage.get_staged_bytes() > 0 {
                flush(replica);
            }
        }
        list_branch_records(&replica.store).unwrap()
    }

    #[test]
    fn a_record_with_one_copy_is_not_shown_even_after_a_restart() {
        let replica = &mut Fixture::new().replica;
        let mut records = StoredBranchRecords::load(replica).unwrap();
        records.add_committed(make_record(5));
        assert_eq!(advance_records(&mut records, replica), []);

        let mut records = StoredBranchRecords::load(replica).unwrap();
        assert_eq!(records.list_stored(), [make_record(5)]);
        assert_eq!(advance_records(&mut records, replica), []);
        assert!(!records.is_replicated(&make_record(5)));

        records.add_copy(&"hub-b".into(), make_record(4));
        assert_eq!(advance_records(&mut records, replica), [make_record(4)]);
        records.add_copy(&"hub-b".into(), make_record(5));
        assert_eq!(advance_records(&mut records, replica), [make_record(5)]);
    }

    #[test]
    fn a_recovering_hub_shows_what_one_peer_has_stored() {
        let replica = &mut Fixture::new().replica;
        let mut records = StoredBranchRecords::load(replica).unwrap();
        records.require_for_recovery(&[make_record(5)]);
        records.add_copy(&"hub-b".into(), make_record(5));
        assert!(!records.has_recovered(replica));
        assert_eq!(advance_records(&mut records, replica), [make_record(5)]);
        assert!(records.has_recovered(replica));
    }

    #[test]
    fn the_replicated_position_is_the_second_greatest_among_the_hubs() {
        for seed in 0..200 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let mut copies = RecordCopies::default();
            let mut positions = [None; 4];
            for _ in 0..12 {
                let hub_index = random.random_range(0..positions.len());
                let record = make_record(random.random_range(1..10));
                positions[hub_index] = positions[hub_index].max(Some(record.position));
                copies.add_copy(&hub_index.to_string().into(), record);
                let mut sorted_positions = positions;
                sorted_positions.sort();
                assert_eq!(copies.replicated_position, sorted_positions[2]);
            }
        }
    }
}
