//! The job that decides some requests to a ledger, and encodes their entries as its next page.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use weir_format::limits::MAX_CHECK_RESULT_COUNT;
use weir_format::{Artifact, Id, Ledger, LedgerHead, LedgerPage, Record};
use weir_history::HistoryError;
use weir_protocol::{
    CheckResult, CheckState, ErrorCode, LockAction, LockOutcome, LockRequest, SyncError, Tag,
    TagOutcome, is_remote_branch_name,
};
use weir_store::{HeadQuery, Store, StoreError, VerifiedRecords};

use super::cancellation::{self, MAX_CANCELLATION_BYTES, list_cancelled_commits};
use super::lock::{BranchLock, MAX_LOCK_ENTRY_BYTES, REPLICATION_SECONDS};
use super::tag_names::{TagNames, has_prefix_conflict};
use super::{Inclusion, LedgerHeads, PassedTipSearch, select_latest_results};
use crate::error::make_storage_error;
use crate::job::JobContext;
use crate::{Answer, CompanionChange};

/// An upper bound of the size of a check result's entry, without its message and URL.
const MAX_CHECK_ENTRY_BYTES: usize = 512;

/// A request to a ledger. The manifests that it would record are visible on a majority of the voters.
#[derive(Clone, Debug)]
pub enum LedgerTask {
    /// Answered by [`Answer::Tags`].
    CreateTags(Vec<Tag>),
    /// The same, but the name of a branch with an open head is refused.
    CreateTag(Tag),
    /// Records a result on a manifest. Answered by [`Answer::Checks`].
    SetCheck(Id, CheckResult),
    /// Answered by [`Answer::Checks`].
    ListChecks(Id),
    /// Answered by [`Answer::PassedTips`].
    UpdatePassedTips,
    /// Answered by [`Answer::Lock`].
    Lock(LockRequest),
    /// Answered by [`Answer::Cancelled`].
    Cancel {
        /// The manifest that closes the fork.
        closing_id: Id,
        /// The committed tip of its branch.
        tip: Option<Id>,
    },
}

impl LedgerTask {
    pub(crate) fn get_ledger(&self) -> Ledger {
        match self {
            Self::CreateTags(_) | Self::CreateTag(_) => Ledger::Tags,
            Self::SetCheck(..)
            | Self::ListChecks(_)
            | Self::UpdatePassedTips
            | Self::Lock(_)
            | Self::Cancel { .. } => Ledger::Checks,
        }
    }

    pub(super) fn get_tags(&self) -> &[Tag] {
        match self {
            Self::CreateTags(tags) => tags,
            Self::CreateTag(tag) => std::slice::from_ref(tag),
            _ => &[],
        }
    }

    pub(super) fn get_max_bytes(&self) -> usize {
        match self {
            Self::CreateTags(_) | Self::CreateTag(_) => {
                self.get_tags().iter().map(Tag::get_max_bytes).sum()
            }
            Self::SetCheck(_, result) => MAX_CHECK_ENTRY_BYTES + result.count_detail_bytes(),
            Self::ListChecks(_) | Self::UpdatePassedTips => MAX_CHECK_ENTRY_BYTES,
            Self::Cancel { .. } => MAX_CANCELLATION_BYTES,
            Self::Lock(request) => request.branches.len() * MAX_LOCK_ENTRY_BYTES,
        }
    }
}

/// Each ticket, with the answer that holds once the page has committed.
pub(super) type Answers = Vec<(u64, Result<Answer, SyncError>)>;

pub(crate) struct PageOutput {
    pub(crate) ledger: Ledger,
    /// `None` if no request adds an entry.
    pub(super) page: Result<Option<(LedgerHead, VerifiedRecords)>, StoreError>,
    /// The passed tips that move with the page.
    pub(super) passed_tips: Result<Vec<CompanionChange>, HistoryError>,
    pub(super) answers: Answers,
}

pub(super) struct PageBuilder {
    store: Store,
    heads: LedgerHeads,
    protected_branches: BTreeSet<String>,
    tag_names: Arc<Mutex<TagNames>>,
    unix_time: u64,
    /// Whether an earlier leader, whose clock may differ, can have recorded a head that is still on its way.
    is_new_leader: bool,
    entries: Vec<(Vec<u8>, Vec<u8>)>,
    /// The targets of the tags in `entries`.
    new_targets: BTreeMap<String, Id>,
    new_names: BTreeSet<String>,
    /// The locks in `entries`, by branch.
    new_locks: BTreeMap<String, BranchLock>,
    /// The results on each manifest that a task has named, including those in `entries`.
    check_histories: BTreeMap<Id, Vec<CheckResult>>,
}

impl PageBuilder {
    pub(super) fn new(
        store: Store,
        heads: LedgerHeads,
        protected_branches: BTreeSet<String>,
        tag_names: Arc<Mutex<TagNames>>,
        unix_time: u64,
        leadership_duration: Duration,
    ) -> Self {
        Self {
            store,
            heads,
            protected_branches,
            tag_names,
            unix_time,
            is_new_leader: leadership_duration.as_secs() <= REPLICATION_SECONDS,
            entries: Vec::new(),
            new_targets: BTreeMap::new(),
            new_names: BTreeSet::new(),
            new_locks: BTreeMap::new(),
            check_histories: BTreeMap::new(),
        }
    }

    pub(super) fn add_inclusion(&mut self, inclusion: &Inclusion) {
        self.entries.push(inclusion.encode_entry());
    }

    /// Runs `tasks`, which are all for `ledger`, in order.
    pub(super) fn run_tasks(
        mut self,
        context: &JobContext,
        ledger: Ledger,
        tasks: Vec<(u64, LedgerTask)>,
        searches: &[PassedTipSearch],
    ) -> PageOutput {
        let mut answers = Vec::new();
        let mut changed_ids = Vec::new();
        for (ticket, task) in tasks {
            let answer = match task {
                LedgerTask::CreateTags(tags) => {
                    let outcomes: Result<_, _> = tags
                        .into_iter()
                        .map(|tag| self.create_tag(tag, false))
                        .collect();
                    outcomes.map(Answer::Tags).map_err(make_storage_error)
                }
                LedgerTask::CreateTag(tag) => self
                    .create_tag(tag, true)
                    .map(|outcome| Answer::Tags(vec![outcome]))
                    .map_err(make_storage_error),
                LedgerTask::SetCheck(id, result) => {
                    changed_ids.push(id);
                    self.update_checks(id, Some(result))
                }
                LedgerTask::UpdatePassedTips => Ok(Answer::PassedTips),
                LedgerTask::ListChecks(id) => self.update_checks(id, None),
                LedgerTask::Cancel { closing_id, tip } => self.cancel_fork(closing_id, tip),
                LedgerTask::Lock(request) => self
                    .update_locks(request)
                    .map(Answer::Lock)
                    .map_err(make_storage_error),
            };
            answers.push((ticket, answer));
        }
        let passed_tips = searches.iter().filter_map(|search| {
            let has_passed = |id| Ok(self.have_checks_passed(id, &search.tip_checks)?);
            search
                .find_change(context, &changed_ids, has_passed)
                .transpose()
        });
        PageOutput {
            ledger,
            page: self.encode_page(ledger),
            passed_tips: passed_tips.collect(),
            answers,
        }
    }

    /// Whether the latest result of each of `names` on `id` is `passed`, with those of this page.
    fn have_checks_passed(&self, id: Id, names: &[String]) -> Result<bool, StoreError> {
        let results = match self.check_histories.get(&id) {
            Some(history) => select_latest_results(history),
            None => self.heads.list_check_results(&self.store, id)?,
        };
        let passed = results
            .iter()
            .filter(|result| result.state == CheckState::Passed);
        Ok(passed.filter(|result| names.contains(&result.name)).count() == names.len())
    }

    fn create_tag(&mut self, mut tag: Tag, checks_heads: bool) -> Result<TagOutcome, StoreError> {
        let existing_target = match self.new_targets.get(&tag.name) {
            Some(&target) => Some(target),
            None => self
                .heads
                .find_tag(&self.store, &tag.name)?
                .map(|tag| tag.target),
        };
        let is_protected = |branch: &str| self.protected_branches.contains(branch);
        Ok(match existing_target {
            Some(target) if target == tag.target => TagOutcome::Unchanged,
            Some(target) => TagOutcome::Taken(target),
            None if is_protected(&tag.name) || is_remote_branch_name(&tag.name, is_protected) => {
                TagOutcome::ProtectedBranch
            }
            None if checks_heads && self.has_open_head(&tag.name)? => TagOutcome::OpenBranch,
            None if self.has_prefix_conflict(&tag.name)? => TagOutcome::PrefixConflict,
            None => {
                tag.time = self.unix_time;
                let mut value = Vec::new();
                tag.write_to(&mut value);
                self.entries.push((tag.name.clone().into_bytes(), value));
                self.new_names.insert(tag.name.clone());
                self.new_targets.insert(tag.name, tag.target);
                TagOutcome::Created
            }
        })
    }

    fn cancel_fork(&mut self, closing_id: Id, tip: Option<Id>) -> Result<Answer, SyncError> {
        let ids =
            list_cancelled_commits(&self.store, closing_id, tip).map_err(make_storage_error)?;
        let Some(&fork) = ids.first() else {
            let message =
                format!("{closing_id:.12} is not a manifest that closes one head of its branch");
            return Err(SyncError::new(ErrorCode::InvalidInput, message));
        };
        for id in ids {
            if !self
                .heads
                .is_cancelled(&self.store, id)
                .map_err(make_storage_error)?
            {
                self.entries
                    .push((cancellation::compute_key(id), closing_id.0.to_vec()));
            }
        }
        Ok(Answer::Cancelled(fork))
    }

    fn has_open_head(&self, branch: &str) -> Result<bool, StoreError> {
        let query = HeadQuery {
            branch: Some(branch),
            open_only: true,
            after: None,
        };
        Ok(!self.store.list_heads(query, 1)?.is_empty())
    }

    fn has_prefix_conflict(&self, name: &str) -> Result<bool, StoreError> {
        let mut tag_names = self.tag_names.lock();
        let names = tag_names.load_names(&self.store, self.heads.tags)?;
        Ok(has_prefix_conflict(name, names) || has_prefix_conflict(name, &self.new_names))
    }

    fn update_locks(&mut self, request: LockRequest) -> Result<LockOutcome, StoreError> {
        let (mut locks, mut heads) = (Vec::new(), Vec::new());
        for (branch, head) in request.branches {
            if self.protected_branches.contains(&branch) {
                return Ok(LockOutcome::Protected(branch));
            }
            let lock = self.read_lock(&branch)?;
            let Some(lock) = lock.apply_action(request.action, request.owner, head, self.unix_time)
            else {
                return Ok(LockOutcome::Taken(branch));
            };
            if request.action == LockAction::Acquire
                && let Some(head) = lock.head
                && (self.is_new_leader
                    || lock.is_head_recent(self.unix_time)
                    || self.store.get_manifest_info(head)?.is_some())
            {
                heads.push(head);
            }
            locks.push((branch, lock));
        }
        let expired_time = locks.iter().filter_map(|(_, lock)| lock.expired_time).max();
        for (branch, lock) in locks {
            self.entries
                .push((BranchLock::compute_key(&branch), lock.encode()));
            self.new_locks.insert(branch, lock);
        }
        Ok(match request.action {
            LockAction::ReserveTime(_) => LockOutcome::Reserved(expired_time),
            _ => LockOutcome::Applied(heads),
        })
    }

    fn read_lock(&self, branch: &str) -> Result<BranchLock, StoreError> {
        if let Some(&lock) = self.new_locks.get(branch) {
            return Ok(lock);
        }
        let key = BranchLock::compute_key(branch);
        if let Some(head) = self.heads.checks
            && let Some(value) = self.store.find_last_ledger_value(head, &key)?
        {
            return Ok(BranchLock::decode(&value)?);
        }
        Ok(BranchLock::default())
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
