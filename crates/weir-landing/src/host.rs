//! What a [`crate::Leader`] needs from the hub that runs it.

use std::sync::Arc;

use weir_format::Id;
use weir_protocol::{
    BranchRecord, BranchState, CheckResult, Controls, LandingOutcome, LockOutcome, Membership,
    Policy, SyncError, TagOutcome, TipPosition,
};
use weir_store::{StoreError, VerifiedRecords};

use crate::Job;

/// The hub around a [`crate::Leader`].
pub trait Host {
    /// Returns the wall clock, in seconds since the Unix epoch.
    fn get_unix_time(&self) -> u64;
    /// Returns whether the cluster is finalized at 0.6.0 or later. Until then, a landing has the result that 0.5.0 gives it.
    fn is_finalized(&self) -> bool;
    /// Returns the cluster's hubs and tokens.
    fn get_membership(&self) -> Arc<Membership>;
    /// Returns whether the manifest `id` is visible. If that is not known without waiting for the disk, it returns
    /// false, and the host polls again later.
    fn is_visible(&self, id: Id) -> Result<bool, StoreError>;
    /// Returns how many tokens of this name have been revoked.
    fn count_revocations(&mut self, name: &str) -> u64;
    /// Returns whether a token of this name has been revoked, and none is valid or the request `ticket` is older.
    fn is_name_revoked(&mut self, name: &str, ticket: Option<u64>) -> bool;
    /// Runs `job` on another thread, and passes its output to [`crate::Leader::finish_job`].
    fn run_job(&mut self, job: Job);
    /// Appends `records` to a replicated stream, as pushed by `token_name`. They are readable when this returns.
    fn append_records(
        &mut self,
        records: VerifiedRecords,
        token_name: Option<Arc<str>>,
    ) -> Result<(), SyncError>;
    /// Proposes one log entry. Returns `None` if the leadership has ended.
    fn propose(&mut self, branch: &str, proposal: Proposal) -> Option<TipPosition>;
    /// Delivers the only answer to the request `ticket`. An error is retryable.
    fn answer(&mut self, ticket: u64, result: Result<Answer, SyncError>);
    /// Delivers the answer for a source that was already landed, once a majority of the voters shows `closing_id`.
    /// No landing manifest need name that source, so the next leader would not know to close it.
    fn answer_after_closing(&mut self, ticket: u64, closing_id: Id, outcome: LandingOutcome);
    /// Writes a warning to the operator's log.
    fn log_warning(&mut self, message: String);
}

/// A change of one branch or ledger. Its tip or page is visible on this hub (I10).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The new state.
    pub state: BranchState,
    /// The new policy.
    pub policy: Policy,
    /// Whether the heads that the branch had when it became protected have all been landed or left as forks.
    pub ends_adoption: bool,
    /// Whether the leader wrote the tip or page for this proposal.
    pub has_new_artifact: bool,
    /// The companion records that change in the same entry.
    pub companions: Vec<CompanionChange>,
}

/// A change of a [`weir_protocol::Companion`] record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompanionChange {
    /// The name of the record.
    pub record_name: String,
    /// A passed tip, or else [`BranchState::Unprotected`].
    pub state: BranchState,
    /// The record's policy.
    pub controls: Controls,
}

impl CompanionChange {
    /// Returns the proposal of this change alone. Such a record has no heads to adopt.
    pub fn to_proposal(&self) -> Proposal {
        Proposal {
            state: self.state,
            policy: self.controls.clone().into(),
            ends_adoption: true,
            has_new_artifact: false,
            companions: Vec::new(),
        }
    }
}

/// The final answer to a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Answers [`crate::Leader::land`].
    Landing(LandingOutcome),
    /// Answers [`crate::Leader::set_protection`] and [`crate::Leader::set_pause`] with the committed record, if the branch was ever protected.
    Protection(Option<BranchRecord>),
    /// The committed passed tips follow from every tip, policy and result that had committed before the request.
    PassedTips,
    /// The outcome of each requested tag.
    Tags(Vec<TagOutcome>),
    /// The latest result of each check on one manifest.
    Checks(Id, Vec<CheckResult>),
    /// The outcome of a request for locks.
    Lock(LockOutcome),
    /// Answers [`crate::Leader::cancel_fork`] with the fork, once its entry has committed. It may have landed before.
    Cancelled(Id),
}
