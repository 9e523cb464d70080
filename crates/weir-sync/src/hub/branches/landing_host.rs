//! The hub, as the landing queues and the ledgers of its leadership use it.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_consensus::{BranchChange, Consensus, Leadership};
use weir_format::{Id, Lane, Pusher};
use weir_landing::{Answer, Proposal};
use weir_protocol::{LandingOutcome, TipPosition};
use weir_store::VerifiedRecords;

use super::BranchJobOutput;
use super::job_timer::RunningJobs;
use super::leading::PendingLanding;
use super::sources::{Continuation, SourceQuorum};
use crate::hub::revocations::RevokedNames;
use crate::job::Output;
use crate::replica::Replica;
use crate::{ErrorCode, Membership, Release, SyncError};

pub(super) struct LandingHost<'a> {
    pub(super) replica: &'a mut Replica,
    pub(super) consensus: &'a mut Consensus,
    pub(super) leadership: Leadership,
    pub(super) running_jobs: &'a mut RunningJobs,
    pub(super) landings: &'a BTreeMap<u64, PendingLanding>,
    pub(super) quorum: &'a mut SourceQuorum,
    pub(super) revoked_names: &'a mut RevokedNames,
    pub(super) answers: &'a mut Vec<(u64, Result<Answer, SyncError>)>,
}

impl LandingHost<'_> {
    /// Peers get a batch of the small lane before its fsync, and on the connection that later carries its entry.
    fn append_batch(
        &mut self,
        records: VerifiedRecords,
        pushed_by: Option<Arc<str>>,
    ) -> Result<(), SyncError> {
        if let Some(fault) = self.replica.storage.describe_fault() {
            return Err(SyncError::new(ErrorCode::StorageFailure, fault));
        }
        let origin = self.replica.get_origins()[Lane::Small as usize];
        let sender = self.replica.name.clone();
        self.replica
            .append_pushed(origin, records, sender, pushed_by)?;
        Ok(())
    }
}

impl weir_landing::Host for LandingHost<'_> {
    fn get_unix_time(&self) -> u64 {
        self.replica.unix_time
    }

    fn is_finalized(&self) -> bool {
        self.replica
            .shared
            .get_membership()
            .is_finalized_at(Release::PREVIOUS)
    }

    fn get_membership(&self) -> Arc<Membership> {
        self.replica.shared.get_membership()
    }

    fn is_visible(&self, id: Id) -> Result<bool, weir_store::StoreError> {
        self.replica
            .closures
            .is_known_closed(weir_format::Reference::manifest(id))
    }

    fn count_revocations(&mut self, name: &str) -> u64 {
        self.revoked_names
            .count_revocations(self.replica, Some(name))
    }

    fn is_name_revoked(&mut self, name: &str, ticket: Option<u64>) -> bool {
        let count = ticket.and_then(|ticket| self.landings.get(&ticket)?.get_revocation_count());
        self.revoked_names
            .check_name(self.replica, Some(name), count)
            .is_err()
    }

    fn run_job(&mut self, job: weir_landing::Job) {
        let number = self.replica.allocate_number();
        self.running_jobs.insert(number, self.replica.now);
        self.replica
            .spawn_job(move |_| Output::Branch(BranchJobOutput::Landing(number, job.run())));
    }

    fn append_records(
        &mut self,
        records: VerifiedRecords,
        token_name: Option<Arc<str>>,
    ) -> Result<(), SyncError> {
        let pushed_by = token_name.map(|name| Pusher::escape_name(&name).into());
        self.append_batch(records, pushed_by)
    }

    fn propose(&mut self, branch: &str, proposal: Proposal) -> Option<TipPosition> {
        let to_change = |name: &str, proposal: &Proposal| BranchChange {
            branch: name.to_owned(),
            state: proposal.state,
            policy: proposal.policy.clone(),
            ends_adoption: proposal.ends_adoption,
        };
        let mut changes = vec![to_change(branch, &proposal)];
        for companion in &proposal.companions {
            changes.push(to_change(&companion.record_name, &companion.to_proposal()));
        }
        let position = self.consensus.propose(self.leadership, changes).ok()?;
        if !proposal.has_new_artifact {
            // Hubs that are all rolled back use an index again, but never a batch. So an empty one shows a backup that
            // they have lost this entry.
            let pusher = Pusher {
                unix_time: self.replica.unix_time,
                token_name: "".into(),
                revocation_count: 0,
            };
            let pushed_by = Some(pusher.to_string().into());
            if let Err(error) = self.append_batch(VerifiedRecords::default(), pushed_by) {
                tracing::debug!(%error, position.index, "a tip log entry has no batch");
            }
        }
        Some(position)
    }

    fn answer(&mut self, ticket: u64, result: Result<Answer, SyncError>) {
        self.answers.push((ticket, result));
    }

    fn answer_after_closing(&mut self, ticket: u64, closing_id: Id, outcome: LandingOutcome) {
        self.quorum.add_request(
            self.replica.now,
            ticket,
            &[closing_id],
            Continuation::Answer(closing_id, outcome),
        );
        self.replica.wake_at(self.replica.now);
    }

    fn log_warning(&mut self, message: String) {
        self.replica.log_warning(message);
    }
}
