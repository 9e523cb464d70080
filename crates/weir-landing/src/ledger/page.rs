//! The job that decides some requests to a ledger, and encodes their entries as its next page.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use weir_format::limits::MAX_CHECK_RESULT_COUNT;
use weir_format::{Artifact, Id, Ledger, LedgerHead, LedgerPage, Record};
use weir_protocol::{CheckResult, ErrorCode, SyncError, Tag, TagOutcome};
use weir_store::{Store, StoreError, VerifiedRecords};

use super::{LedgerHeads, select_latest_results};
use crate::Answer;
use crate::error::make_storage_error;

/// An upper bound of the size of a check result's entry.
const MAX_CHECK_ENTRY_BYTES: usize = 512;

/// A request to a ledger. The manifests that it would record are visible on a majority of the voters.
#[derive(Clone, Debug)]
pub enum LedgerTask {
    /// Answered by [`Answer::Tags`].
    CreateTags(Vec<Tag>),
    /// Records a result on a manifest. Answered by [`Answer::Checks`].
    SetCheck(Id, CheckResult),
    /// Answered by [`Answer::Checks`].
    ListChecks(Id),
}

impl LedgerTask {
    pub(crate) fn get_ledger(&self) -> Ledger {
        match self {
            Self::CreateTags(_) => Ledger::Tags,
            Self::SetCheck(..) | Self::ListChecks(_) => Ledger::Checks,
        }
    }

    pub(super) fn get_max_bytes(&self) -> usize {
        match self {
            Self::CreateTags(tags) => tags.iter().map(Tag::get_max_bytes).sum(),
            Self::SetCheck(..) | Self::ListChecks(_) => MAX_CHECK_ENTRY_BYTES,
        }
    }
}

/// Each ticket, with the answer that holds once the page has committed.
pub(super) type Answers = Vec<(u64, Result<Answer, SyncError>)>;

pub(crate) struct PageOutput {
    pub(crate) ledger: Ledger,
    /// `None` if no request adds an entry.
    pub(super) page: Result<Option<(LedgerHead, VerifiedRecords)>, StoreError>,
    pub(super) answers: Answers,
}

pub(super) struct PageBuilder {
    store: Store,
    heads: LedgerHeads,
    protected_branches: BTreeSet<String>,
    unix_time: u64,
    entries: Vec<(Vec<u8>, Vec<u8>)>,
    /// The targets of the tags in `entries`.
    new_targets: BTreeMap<String, Id>,
    /// The results on each manifest that a task has named, including those in `entries`.
    check_histories: BTreeMap<Id, Vec<CheckResult>>,
}

impl PageBuilder {
    pub(super) fn new(
        store: Store,
        heads: LedgerHeads,
        protected_branches: BTreeSet<String>,
        unix_time: u64,
    ) -> Self {
        Self {
            store,
            heads,
            protected_branches,
            unix_time,
            entries: Vec::new(),
            new_targets: BTreeMap::new(),
            check_histories: BTreeMap::new(),
        }
    }

    /// Runs `tasks`, which are all for `ledger`, in order.
    pub(super) fn run_tasks(mut self, ledger: Ledger, tasks: Vec<(u64, LedgerTask)>) -> PageOutput {
        let mut answers = Vec::new();
        for (ticket, task) in tasks {
            let answer = match task {
                LedgerTask::CreateTags(tags) => {
                    let outcomes: Result<_, _> =
                        tags.into_iter().map(|tag| self.create_tag(tag)).collect();
                    outcomes.map(Answer::Tags).map_err(make_storage_error)
                }
                LedgerTask::SetCheck(id, result) => self.update_checks(id, Some(result)),
                LedgerTask::ListChecks(id) => self.update_checks(id, None),
            };
            answers.push((ticket, answer));
        }
        PageOutput {
            ledger,
            page: self.encode_page(ledger),
            answers,
        }
    }

    fn create_tag(&mut self, mut tag: Tag) -> Result<TagOutcome, StoreError> {
        let existing_target = match self.new_targets.get(&tag.name) {
            Some(&target) => Some(target),
            None => self
                .heads
                .find_tag(&self.store, &tag.name)?
                .map(|tag| tag.target),
        };
        Ok(match existing_target {
            Some(target) if target == tag.target => TagOutcome::Unchanged,
            Some(target) => TagOutcome::Taken(target),
            None if self.protected_branches.contains(&tag.name) => TagOutcome::ProtectedBranch,
            None => {
                tag.time = self.unix_time;
                let mut value = Vec::new();
                tag.write_to(&mut value);
                self.entries.push((tag.name.clone().into_bytes(), value));
                self.new_targets.insert(tag.name, tag.target);
                TagOutcome::Created
            }
        })
    }

    /// Adds `new_result` unless its request has been applied before, and answers with the latest results on `id`.
    fn update_checks(
        &mut self,
        id: Id,
        new_result: Option<CheckResult>,
    ) -> Result<Answer, SyncError> {
        let history = match self.check_histories.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let history = self.heads.read_check_history(&self.store, id);
                entry.insert(history.map_err(make_storage_error)?)
            }
        };
        if let Some(mut result) = new_result
            && !history
                .iter()
                .any(|earlier| earlier.nonce == result.nonce && earlier.name == result.name)
        {
            if history.len() >= MAX_CHECK_RESULT_COUNT {
                let message = format!(
                    "{id:.12} has reached the limit of {MAX_CHECK_RESULT_COUNT} check results"
                );
                return Err(SyncError::new(ErrorCode::InvalidInput, message));
            }
            result.time = self.unix_time;
            let mut value = Vec::new();
            result.write_to(&mut value);
            self.entries.push((id.0.to_vec(), value));
            history.push(result);
        }
        Ok(Answer::Checks(id, select_latest_results(history)))
    }

    fn encode_page(
        &self,
        ledger: Ledger,
    ) -> Result<Option<(LedgerHead, VerifiedRecords)>, StoreError> {
        if self.entries.is_empty() {
            return Ok(None);
        }
        let previous = match ledger {
            Ledger::Tags => self.heads.tags,
            Ledger::Checks => self.heads.checks,
        };
        let page = LedgerPage::build(ledger, previous, &self.entries)?;
        let head = page.to_head();
        let record = Record::from_artifact(&Artifact::LedgerPage(page));
        Ok(Some((head, self.store.verify_records(&[record])?)))
    }
}
