//! The committed tips that a node shows (I11).
//!
//! A record is stored once its tip is visible, and shown once it is durable. The store's metadata
//! is the only copy that queries read, so offline leaves and backups have the tips too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use weir_format::codec::Reader;
use weir_format::{Artifact, Id, Ledger, LedgerHead, Reference};
use weir_landing::LedgerHeads;
use weir_protocol::{
    BranchRecord, BranchState, Companion, Controls, Policy, SyncError, Tag, TipPosition,
};
use weir_store::{LogPosition, Store, StoreError};

use crate::replica::Replica;

/// The first byte of a stored record.
const RECORD_VERSION: u8 = 1;
/// The most records of one branch that wait for their tips. Past it every second one is dropped, so
/// a node that is far behind still advances.
const MAX_PENDING_COUNT: usize = 256;
/// The metadata with the record of the tags in [`RecordStage::ShownExceptTags`].
const HIDDEN_TAGS_KEY: &str = "hidden-tags";
/// Begins the key of a shown companion record. 0.5.0 cannot decode one, and lists no such key.
const COMPANION_KEY_PREFIX: &str = "companion/";

/// Which of a node's sets of durable records is meant.
#[derive(Clone, Copy)]
pub(crate) enum RecordStage {
    /// A hub's copies of committed records, which may be the only ones.
    Stored,
    /// The records that queries read.
    Shown,
    /// As `Shown`, but queries do not read a new record of the tags, which can precede the tags' commits.
    ShownExceptTags,
}

impl RecordStage {
    fn make_key(self, branch: &str) -> String {
        match self {
            Self::Stored => format!("stored-branch/{branch}"),
            _ if Companion::parse_record_name(branch).is_some() => {
                format!("{COMPANION_KEY_PREFIX}{branch}")
            }
            Self::ShownExceptTags if branch == BranchRecord::get_ledger_name(Ledger::Tags) => {
                HIDDEN_TAGS_KEY.to_owned()
            }
            Self::Shown | Self::ShownExceptTags => format!("branch/{branch}"),
        }
    }

    pub(crate) fn list_records(self, store: &Store) -> Result<Vec<BranchRecord>, StoreError> {
        let mut values = store.list_metadata(&self.make_key(""));
        if !matches!(self, Self::Stored) {
            values.extend(store.list_metadata(COMPANION_KEY_PREFIX));
        }
        values.iter().map(|value| decode_record(value)).collect()
    }
}

/// Returns the record that the node of `store` shows for `branch`.
pub fn read_branch_record(store: &Store, branch: &str) -> Result<Option<BranchRecord>, StoreError> {
    let value = store.get_metadata(&RecordStage::Shown.make_key(branch));
    value.map(|value| decode_record(&value)).transpose()
}

/// Returns the controls of `branch` that the node of `store` shows.
pub fn read_controls(store: &Store, branch: &str) -> Result<Controls, StoreError> {
    let record = read_branch_record(store, &Companion::Controls.get_record_name(branch))?;
    Ok(record.map_or_else(Controls::default, |record| record.policy.controls().clone()))
}

/// Returns `branch@passed` as the node of `store` shows it, unless other tip checks than the shown ones have chosen it.
pub fn read_passed_tip(store: &Store, branch: &str) -> Result<Option<Id>, StoreError> {
    let tip_checks = read_controls(store, branch)?.tip_checks;
    let record = read_branch_record(store, &Companion::PassedTip.get_record_name(branch))?;
    let record = record.filter(|record| record.policy.controls().tip_checks == tip_checks);
    Ok(record.and_then(|record| record.get_tip()))
}

/// Returns the latest result of each check on `id` that the node of `store` shows. A scoped leaf has none.
pub fn list_check_results(
    store: &Store,
    id: Id,
) -> Result<Vec<weir_protocol::CheckResult>, StoreError> {
    crate::require_complete_ledger(store, Ledger::Checks)?;
    let heads = LedgerHeads {
        tags: None,
        checks: read_ledger_head(store, Ledger::Checks)?,
    };
    heads.list_check_results(store, id)
}

/// Returns the records of the branches that the node of `store` shows, in order of name.
pub fn list_branch_records(store: &Store) -> Result<Vec<BranchRecord>, StoreError> {
    let mut records = list_shown_records(store)?;
    records.retain(BranchRecord::is_branch);
    Ok(records)
}

/// Returns the records of branches and ledgers that the node of `store` shows, in order of name, and then the companions.
pub fn list_shown_records(store: &Store) -> Result<Vec<BranchRecord>, StoreError> {
    RecordStage::Shown.list_records(store)
}

/// Returns the head of `ledger` that the node of `store` shows. A scoped leaf has only that of the tags.
pub fn read_ledger_head(store: &Store, ledger: Ledger) -> Result<Option<LedgerHead>, StoreError> {
    store.require_current_ledger(ledger)?;
    let record = read_branch_record(store, BranchRecord::get_ledger_name(ledger))?;
    Ok(record.and_then(|record| record.get_ledger_head()))
}

/// Returns the tag `name`, if the node of `store` shows it. Its target need not be visible there.
pub fn find_tag(store: &Store, name: &str) -> Result<Option<Tag>, StoreError> {
    read_tag_ledger(store)?.find_tag(store, name)
}

/// Returns the tags that the node of `store` shows, in order of name.
pub fn list_tags(store: &Store) -> Result<Vec<Tag>, StoreError> {
    read_tag_ledger(store)?.list_tags(store)
}

/// Returns the record of the tags that a leaf has stored after [`crate::Leaf::hide_new_tags`], unless it shows that or a
/// newer one.
pub fn read_hidden_tags_record(store: &Store) -> Result<Option<BranchRecord>, StoreError> {
    let Some(value) = store.get_metadata(HIDDEN_TAGS_KEY) else {
        return Ok(None);
    };
    let hidden = decode_record(&value)?;
    let shown = read_branch_record(store, &hidden.branch)?;
    let is_newer = shown.is_none_or(|shown| shown.position < hidden.position);
    Ok(is_newer.then_some(hidden))
}

/// Stages the result of [`read_hidden_tags_record`] as the shown record.
pub(crate) fn show_hidden_tags(replica: &mut Replica) -> Result<(), SyncError> {
    if let Some(record) = read_hidden_tags_record(&replica.store)? {
        let key = RecordStage::Shown.make_key(&record.branch);
        replica.write_entry(|writer| writer.set_metadata(&key, encode_record(&record).into()))?;
    }
    Ok(())
}

/// Returns the tags that the leaf of `store` shows after a [`crate::Request::ShowHiddenTags`], in order of name.
pub fn list_stored_tags(store: &Store) -> Result<Vec<Tag>, StoreError> {
    let mut heads = read_tag_ledger(store)?;
    if let Some(record) = read_hidden_tags_record(store)? {
        heads.tags = record.get_ledger_head();
    }
    heads.list_tags(store)
}

fn read_tag_ledger(store: &Store) -> Result<LedgerHeads, StoreError> {
    Ok(LedgerHeads {
        tags: read_ledger_head(store, Ledger::Tags)?,
        checks: None,
    })
}

/// Whether the visible manifest `id` is a landing manifest of the current epoch on the protected
/// `branch`. Such a head is never a fork: it is a tip, or a proposal that has not committed.
pub fn is_landing_head(store: &Store, id: Id, branch: &str) -> Result<bool, StoreError> {
    let Some(record) = read_branch_record(store, branch)?.filter(BranchRecord::is_protected) else {
        return Ok(false);
    };
    let reference = Reference::manifest(id);
    let Some(Artifact::Manifest(manifest)) = store.read_artifact(reference)? else {
        return Err(StoreError::Damaged(reference));
    };
    Ok(manifest.header().is_proposal(record.position.epoch))
}

/// Whether `record` stands for a ledger that a restore has lost, and must not be taken for a branch's.
pub(crate) fn is_lost_ledger(record: &BranchRecord) -> bool {
    record.is_ledger() && record.get_ledger_head().is_none()
}

pub(crate) fn encode_record(record: &BranchRecord) -> Vec<u8> {
    let mut value = vec![RECORD_VERSION];
    record.write_to(&mut value);
    value
}

pub(crate) fn decode_record(value: &[u8]) -> Result<BranchRecord, StoreError> {
    let mut reader = Reader::new(value);
    reader.read_count("branch record version", RECORD_VERSION.into())?;
    let record = BranchRecord::read_from(&mut reader)?;
    reader.finish("branch record")?;
    Ok(record)
}

/// The committed records that a node knows of, on their way to being durable in one stage.
pub(crate) struct TipTable {
    stage: RecordStage,
    branches: BTreeMap<String, BranchTips>,
    /// The branches that have a pending or a staged record.
    changing_branches: BTreeSet<String>,
    /// The latest group whose records this process knows by name, and those names.
    epoch: u64,
    epoch_names: BTreeSet<String>,
}

/// The records of one branch. Positions increase from `durable` through `staged` to `pending`.
#[derive(Default)]
struct BranchTips {
    durable: Option<BranchRecord>,
    /// Records that are in the log, each with the position at which it is durable.
    staged: VecDeque<(LogPosition, BranchRecord)>,
    /// Records whose tips were not visible when the store last had `checked_visible_count` manifests.
    pending: BTreeMap<TipPosition, BranchRecord>,
    checked_visible_count: Option<u64>,
}

impl TipTable {
    /// Starts with the records of `stage` in `store`.
    pub(crate) fn load(store: &Store, stage: RecordStage) -> Result<Self, StoreError> {
        let mut branches = BTreeMap::new();
        let mut records = stage.list_records(store)?;
        if matches!(stage, RecordStage::ShownExceptTags) {
            records.extend(read_hidden_tags_record(store)?);
        }
        for record in records {
            branches.insert(
                record.branch.clone(),
                BranchTips {
                    durable: Some(record),
                    ..BranchTips::default()
                },
            );
        }
        Ok(Self {
            stage,
            branches,
            changing_branches: BTreeSet::new(),
            epoch: 0,
            epoch_names: BTreeSet::new(),
        })
    }

    /// Takes the names of all records of the group `epoch`. It has written each record that it kept again, so any
    /// other of an earlier group was lost in a restore or a rebuild. Returns whether `epoch` is new.
    pub(crate) fn set_epoch(&mut self, epoch: u64, names: &[String]) -> bool {
        if epoch <= self.epoch {
            return false;
        }
        (self.epoch, self.epoch_names) = (epoch, names.iter().cloned().collect());
        let newest_records = self
            .branches
            .keys()
            .filter_map(|name| self.get_newest(name));
        for record in Vec::from_iter(newest_records.cloned()) {
            self.offer(record);
        }
        true
    }

    /// Returns the arguments of the last [`Self::set_epoch`] with a new epoch.
    pub(crate) fn get_epoch(&self) -> Option<(u64, Vec<String>)> {
        (self.epoch > 0).then(|| (self.epoch, self.epoch_names.iter().cloned().collect()))
    }

    /// Adds a committed record. Records may arrive in any order, and before their tips.
    pub(crate) fn offer(&mut self, mut record: BranchRecord) {
        if record.position.epoch < self.epoch && !self.epoch_names.contains(&record.branch) {
            // No entry has the index 0, so any real record of the group replaces this one.
            record.position = TipPosition {
                epoch: self.epoch,
                index: 0,
            };
            (record.state, record.policy) = (BranchState::Unprotected, Policy::default());
            (record.is_adopting, record.former_tip) = (false, None);
        }
        let tips = self.branches.entry(record.branch.clone()).or_default();
        if tips
            .get_stored()
            .is_some_and(|stored| stored.position >= record.position)
            || tips.pending.contains_key(&record.position)
        {
            return;
        }
        if tips.pending.len() >= MAX_PENDING_COUNT {
            tips.pending = std::mem::take(&mut tips.pending)
                .into_iter()
                .rev()
                .step_by(2)
                .collect();
        }
        self.changing_branches.insert(record.branch.clone());
        tips.pending.insert(record.position, record);
        tips.checked_visible_count = None;
    }

    /// Stages the newest record of each branch whose tip is visible. Returns the records that have
    /// become durable since the last call.
    pub(crate) fn advance(&mut self, replica: &mut Replica) -> Vec<BranchRecord> {
        let mut durable_records = Vec::new();
        self.changing_branches.retain(|branch| {
            let tips = self
                .branches
                .get_mut(branch)
                .expect("a changing branch has an entry");
            while let Some((_, record)) = tips
                .staged
                .pop_front_if(|(position, _)| replica.storage.is_durable(*position))
            {
                if matches!(self.stage, RecordStage::Stored) || !replica.is_hub() {
                    replica.storage.request_mainline_index(&record);
                }
                durable_records.push(record.clone());
                tips.durable = Some(record);
            }
            if let Err(error) = tips.stage_visible_record(replica, self.stage) {
                replica.stop_if_failed(&error);
            }
            !tips.pending.is_empty() || !tips.staged.is_empty()
        });
        durable_records
    }

    /// Whether `record` or a newer one of its branch is durable.
    pub(crate) fn includes(&self, record: &BranchRecord) -> bool {
        self.get_durable(&record.branch)
            .is_some_and(|durable| durable.position >= record.position)
    }

    pub(crate) fn get_durable(&self, branch: &str) -> Option<&BranchRecord> {
        self.branches.get(branch)?.durable.as_ref()
    }

    pub(crate) fn list_durable(&self) -> Vec<BranchRecord> {
        self.branches
            .values()
            .filter_map(|tips| tips.durable.clone())
            .collect()
    }

    /// Returns the newest known record of `branch`, shown or not.
    pub(crate) fn get_newest(&self, branch: &str) -> Option<&BranchRecord> {
        let tips = self.branches.get(branch)?;
        tips.pending
            .values()
            .next_back()
            .or_else(|| tips.get_stored())
    }

    pub(crate) fn list_newest(&self) -> Vec<BranchRecord> {
        self.branches
            .keys()
            .filter_map(|branch| self.get_newest(branch).cloned())
            .filter(|record| !is_lost_ledger(record))
            .collect()
    }

    /// Returns the newest known record of each branch where that is not shown yet.
    pub(crate) fn list_unshown(&self) -> impl Iterator<Item = &BranchRecord> {
        self.changing_branches
            .iter()
            .filter_map(|branch| self.get_newest(branch))
    }
}

impl BranchTips {
    fn get_stored(&self) -> Option<&BranchRecord> {
        self.staged
            .back()
            .map(|(_, record)| record)
            .or(self.durable.as_ref())
    }

    fn stage_visible_record(
        &mut self,
        replica: &mut Replica,
        stage: RecordStage,
    ) -> Result<(), StoreError> {
        let visible_count = Some(replica.store.get_visible_count());
        // The arrival of a ledger page does not change that count.
        let is_ledger = self
            .pending
            .values()
            .next()
            .is_some_and(|record| record.get_ledger_head().is_some());
        if self.checked_visible_count == visible_count && !is_ledger {
            return Ok(());
        }
        let mut visible_record = None;
        for record in self.pending.values().rev() {
            let poll_closure = |content| replica.closures.poll_closure(content);
            match record.get_content().map_or(Ok(Some(true)), poll_closure)? {
                None => return Ok(()),
                Some(false) => continue,
                Some(true) => visible_record = Some(record.clone()),
            }
            break;
        }
        if let Some(record) = visible_record {
            let key = stage.make_key(&record.branch);
            let result = replica
                .write_entry(|writer| writer.set_metadata(&key, encode_record(&record).into()));
            // The disk is full, and the next call tries again; or the node is stopping.
            let Ok(log_position) = result else {
                return Ok(());
            };
            self.pending
                .retain(|&position, _| position > record.position);
            self.staged.push_back((log_position, record));
        }
        self.checked_visible_count = visible_count;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use weir_format::Id;

    use super::*;

    fn make_record(epoch: u64, index: u64) -> BranchRecord {
        BranchRecord {
            branch: "main".to_owned(),
            position: TipPosition { epoch, index },
            state: BranchState::Tip(Id([7; 32])),
            policy: Default::default(),
            is_adopting: false,
            former_tip: None,
        }
    }

    fn make_table() -> TipTable {
        TipTable {
            stage: RecordStage::Shown,
            branches: BTreeMap::new(),
            changing_branches: BTreeSet::new(),
            epoch: 0,
            epoch_names: BTreeSet::new(),
        }
    }

    #[test]
    fn the_stored_encoding_is_fixed() {
        let expected = [b"\x01\x04main\x02\x03\x02".as_slice(), &[7; 32]].concat();
        assert_eq!(encode_record(&make_record(2, 3)), expected);
        assert_eq!(decode_record(&expected), Ok(make_record(2, 3)));
    }

    #[test]
    fn the_newest_record_is_that_of_the_greatest_epoch_and_is_not_shown_before_its_tip() {
        let mut table = make_table();
        table.offer(make_record(2, 1));
        table.offer(make_record(1, 900));
        assert_eq!(table.get_newest("main"), Some(&make_record(2, 1)));
        assert!(!table.includes(&make_record(1, 900)));
    }

    #[test]
    fn a_record_that_a_later_group_lacks_ends_whenever_it_arrives() {
        let expected = BranchRecord {
            state: BranchState::Unprotected,
            ..make_record(2, 0)
        };
        let (mut early, mut late, mut kept) = (make_table(), make_table(), make_table());
        early.offer(make_record(1, 900));
        early.set_epoch(2, &[]);
        late.set_epoch(2, &[]);
        late.offer(make_record(1, 900));
        kept.offer(make_record(1, 900));
        kept.set_epoch(2, &["main".to_owned()]);
        assert_eq!(
            [&early, &late, &kept].map(|table| table.get_newest("main").unwrap()),
            [&expected, &expected, &make_record(1, 900)]
        );
    }

    #[test]
    fn pending_records_are_bounded_and_keep_the_newest() {
        let mut table = make_table();
        for index in (1..=10_000).rev() {
            table.offer(make_record(1, index));
        }
        assert!(table.branches["main"].pending.len() <= MAX_PENDING_COUNT);
        assert_eq!(table.get_newest("main"), Some(&make_record(1, 10_000)));
    }
}
