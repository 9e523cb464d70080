//! The requests that this hub serves while it is the leader.

mod answers;
mod fences;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use weir_consensus::{Consensus, Leadership};
use weir_format::{Id, LandingTerm, VersionVector};
use weir_history::History;
use weir_landing::{Answer, Leader, LedgerTask};
use weir_protocol::{
    BranchRecord, BranchRequest, BranchResponse, Fence, LandingKind, LandingOutcome,
    LandingRequest, Limits, LockAction, LockOutcome, OrderingMessage, Policy, RefusalReason,
};

use self::fences::Fences;
use super::catch_up::{CatchUp, FinishedRound};
use super::job_timer::RunningJobs;
use super::landing_host::LandingHost;
use super::mesh::Mesh;
use super::sources::{Continuation, SourceQuorum};
use crate::hub::revocations::RevokedNames;
use crate::replica::Replica;
use crate::{ErrorCode, SyncError};

/// The most unanswered landings on the leader. Further ones are refused as retryable.
const MAX_PENDING_LANDING_COUNT: usize = 32_768;

/// The hub that forwarded a request, and its number for it.
pub(super) struct Origin {
    pub(super) hub: Arc<str>,
    pub(super) request_id: u64,
    /// How many tokens with the name of the request's token were revoked when that hub authorized it.
    pub(super) revocation_count: u64,
}

impl Origin {
    /// Makes the hub send the request again, to the next leader.
    pub(super) fn redirect(self, replica: &mut Replica, mesh: &mut Mesh) {
        let request_id = self.request_id;
        mesh.send(
            replica,
            &self.hub,
            OrderingMessage::NotLeader { request_id },
        );
    }

    fn answer(
        self,
        replica: &mut Replica,
        mesh: &mut Mesh,
        result: Result<BranchResponse, SyncError>,
    ) {
        let request_id = self.request_id;
        mesh.send(
            replica,
            &self.hub,
            OrderingMessage::Answer { request_id, result },
        );
    }
}

/// The source, the branch, the token, the kind and the limits of a landing. A policy may give each token another answer.
type LandingKey = (Id, String, Option<String>, LandingKind, Limits);

/// A landing with all the concurrent requests for it. Retries of a slow merge thus share one.
pub(super) struct PendingLanding {
    /// The first request, or `None` for a change of protection or a request to a ledger.
    request: Option<LandingRequest>,
    origins: Vec<Origin>,
    /// How many of `origins` arrived before the landing's last [`CatchUp`] began.
    caught_up_origin_count: usize,
    /// The manifest that closes a source that was already landed.
    closing_id: Option<Id>,
}

impl PendingLanding {
    /// Returns the `revocation_count` of the origin with the newest token.
    pub(super) fn get_revocation_count(&self) -> Option<u64> {
        self.origins
            .iter()
            .map(|origin| origin.revocation_count)
            .max()
    }
}

/// What runs once the leader has caught up.
enum HeldTask {
    SetProtection(String, Option<Policy>),
    CreateTag(LedgerTask),
    /// The adoption of [`Leading::held_adoptions`].
    Adopt,
}

/// An answer that needs proof that this hub still leads.
struct PendingRead {
    origin: Origin,
    /// An answer that may have committed no entry. Without one, the response is the committed records.
    answer: Option<Answer>,
}

pub(super) struct Leading {
    running_jobs: RunningJobs,
    leadership: Leadership,
    leader: Leader,
    quorum: SourceQuorum,
    catch_up: CatchUp,
    /// Holds the delayed landings, whose sources may have been closed through other hubs.
    partial_catch_up: CatchUp,
    /// Holds the tags, which may not take the name of a branch with an open head.
    tag_catch_up: CatchUp,
    /// The tickets in `catch_up` and `tag_catch_up` that are not landings.
    held_tasks: BTreeMap<u64, HeldTask>,
    /// The protected branches that are to get their first tips from their heads.
    held_adoptions: Vec<String>,
    fences: Fences,
    /// The ticket of the last request that ends each branch's protection.
    unprotection_tickets: BTreeMap<String, u64>,
    revoked_names: RevokedNames,
    /// The requests that must be sent again.
    fence_answers: Vec<(Origin, Fence)>,
    /// The changes of protection that have arrived since the last poll.
    new_protections: Vec<(u64, String, Option<Policy>)>,
    /// By ticket.
    landings: BTreeMap<u64, PendingLanding>,
    tickets: BTreeMap<LandingKey, u64>,
    /// The tickets that have been answered since the last poll.
    answers: Vec<(u64, Result<Answer, SyncError>)>,
    unstarted_reads: Vec<PendingRead>,
    reads: BTreeMap<u64, Vec<PendingRead>>,
}

impl Leading {
    pub(super) fn new(
        replica: &mut Replica,
        consensus: &Consensus,
        history: &History,
        leadership: Leadership,
    ) -> Self {
        let term = LandingTerm {
            epoch: leadership.epoch,
            term: leadership.term,
        };
        let (held_adoptions, adoptions): (Vec<_>, Vec<_>) = consensus
            .list_adopting_branches()
            .into_iter()
            .partition(|branch| {
                consensus
                    .get_record(branch)
                    .and_then(BranchRecord::get_tip)
                    .is_none()
            });
        let mut leading = Self {
            running_jobs: RunningJobs::new(),
            leadership,
            leader: Leader::new(
                replica.store.clone(),
                history.clone(),
                term,
                consensus.list_records(),
                &adoptions,
            ),
            quorum: SourceQuorum::default(),
            catch_up: CatchUp::default(),
            partial_catch_up: CatchUp::new_partial(),
            tag_catch_up: CatchUp::default(),
            held_tasks: BTreeMap::new(),
            held_adoptions,
            fences: Fences::new(leadership, replica.now),
            unprotection_tickets: BTreeMap::new(),
            revoked_names: RevokedNames::default(),
            fence_answers: Vec::new(),
            new_protections: Vec::new(),
            landings: BTreeMap::new(),
            tickets: BTreeMap::new(),
            answers: Vec::new(),
            unstarted_reads: Vec::new(),
            reads: BTreeMap::new(),
        };
        if !leading.held_adoptions.is_empty() {
            leading.hold_task(replica.allocate_number(), HeldTask::Adopt);
        }
        leading
    }

    pub(super) fn add_request(
        &mut self,
        replica: &mut Replica,
        consensus: &Consensus,
        origin: Origin,
        request: BranchRequest,
        is_source_visible: bool,
    ) {
        let restores_protection = request
            .get_landing()
            .is_some_and(|landing| self.may_restore_protection(replica, consensus, landing));
        let request = match self
            .fences
            .admit_request(replica, request, restores_protection)
        {
            Ok(request) => request,
            Err(fence) => return self.fence_answers.push((origin, fence)),
        };
        match request {
            BranchRequest::Fenced(..) => unreachable!("a request has at most one fence"),
            BranchRequest::CreateTag(tag) => {
                let ids = vec![tag.target];
                self.add_ledger_task(replica, origin, ids, LedgerTask::CreateTag(tag));
            }
            BranchRequest::ConfirmTips => self.unstarted_reads.push(PendingRead {
                origin,
                answer: None,
            }),
            BranchRequest::SetProtection { branch, policy } => {
                let ticket = self.add_ticket(replica, origin);
                if policy.is_none() {
                    self.unprotection_tickets.insert(branch.clone(), ticket);
                }
                self.new_protections.push((ticket, branch, policy));
            }
            BranchRequest::SetPause(request) => {
                let token_name = Some(request.requested_by.as_str());
                let result = self.revoked_names.check_name(
                    replica,
                    token_name,
                    Some(origin.revocation_count),
                );
                let ticket = self.add_ticket(replica, origin);
                match result {
                    Ok(()) => self.leader.set_pause(ticket, request),
                    Err(error) => self.answers.push((ticket, Err(error))),
                }
            }
            BranchRequest::CreateTags(tags) => {
                let ids = tags.iter().map(|tag| tag.target).collect();
                self.add_ledger_task(replica, origin, ids, LedgerTask::CreateTags(tags));
            }
            BranchRequest::SetCheck(id, result) => {
                self.add_ledger_task(replica, origin, vec![id], LedgerTask::SetCheck(id, result))
            }
            BranchRequest::ListChecks(id) => {
                self.add_ledger_task(replica, origin, Vec::new(), LedgerTask::ListChecks(id))
            }
            BranchRequest::Lock(request) if request.action == LockAction::AllocateNumber => {
                let outcome = LockOutcome::Numbered(self.leader.allocate_number());
                self.unstarted_reads.push(PendingRead {
                    origin,
                    answer: Some(Answer::Lock(outcome)),
                });
            }
            BranchRequest::Lock(request) => {
                let heads = request.branches.iter().filter_map(|(_, head)| *head);
                self.add_ledger_task(replica, origin, heads.collect(), LedgerTask::Lock(request))
            }
            BranchRequest::Land(request) => {
                let (hub, source) = (origin.hub.clone(), request.source);
                self.add_landing(replica, origin, request);
                if is_source_visible {
                    self.quorum.add_holder(&hub, source);
                }
                // An error is found again when the quorum asks this hub.
                if matches!(
                    replica
                        .closures
                        .is_known_closed(weir_format::Reference::manifest(source)),
                    Ok(true)
                ) {
                    self.quorum.add_holder(&replica.name, source);
                }
            }
        }
    }

    pub(super) fn add_source_holder(&mut self, hub: &Arc<str>, ids: &[Id]) {
        for &id in ids {
            self.quorum.add_holder(hub, id);
        }
    }

    pub(super) fn add_peer_vector(&mut self, hub: Arc<str>, nonce: u64, vector: VersionVector) {
        self.partial_catch_up
            .add_vector(hub.clone(), nonce, vector.clone());
        self.tag_catch_up
            .add_vector(hub.clone(), nonce, vector.clone());
        self.catch_up.add_vector(hub, nonce, vector);
    }

    pub(super) fn finish_job(
        &mut self,
        replica: &mut Replica,
        consensus: &mut Consensus,
        number: u64,
        output: weir_landing::JobOutput,
    ) {
        if self.running_jobs.remove(&number).is_some() {
            let (leader, mut host) = self.borrow_leader(replica, consensus);
            leader.finish_job(output, &mut host);
        }
    }

    /// Takes a record that an entry of `term` has committed. Another leader's entry may have the index of a proposal.
    pub(super) fn handle_commit(
        &mut self,
        replica: &mut Replica,
        consensus: &mut Consensus,
        term: u64,
        record: BranchRecord,
    ) {
        if term == self.leadership.term && record.position.epoch == self.leadership.epoch {
            let (leader, mut host) = self.borrow_leader(replica, consensus);
            leader.handle_commit(record, &mut host);
        }
    }

    pub(super) fn poll(
        &mut self,
        replica: &mut Replica,
        consensus: &mut Consensus,
        mesh: &mut Mesh,
    ) {
        for (ticket, branch, policy) in std::mem::take(&mut self.new_protections) {
            // Changes of one branch stay in order.
            let is_held = |task: &HeldTask| matches!(task, HeldTask::SetProtection(other, _) if *other == branch);
            if self.is_decided_by_heads(consensus, &branch) || self.held_tasks.values().any(is_held)
            {
                self.hold_task(ticket, HeldTask::SetProtection(branch, policy));
            } else {
                self.leader.set_protection(ticket, &branch, policy);
            }
        }
        for (ticket, result) in self.quorum.poll(replica, consensus, mesh) {
            match result {
                Ok(Continuation::Land(request)) if self.may_choose_head(consensus, &request) => {
                    let landing = self
                        .landings
                        .get_mut(&ticket)
                        .expect("a ticket has a landing");
                    landing.caught_up_origin_count = landing.origins.len();
                    self.catch_up.add_ticket(ticket);
                }
                Ok(Continuation::Land(request)) if request.kind == LandingKind::Delayed => {
                    self.partial_catch_up.add_ticket(ticket)
                }
                Ok(Continuation::Land(request)) => self.start_landing(replica, ticket, request),
                Ok(Continuation::Record(LedgerTask::CreateTag(tag))) => {
                    self.tag_catch_up
                        .add_branch_ticket(ticket, tag.name.clone());
                    let task = HeldTask::CreateTag(LedgerTask::CreateTag(tag));
                    self.held_tasks.insert(ticket, task);
                }
                Ok(Continuation::Record(task)) => self.start_ledger_task(replica, ticket, task),
                Ok(Continuation::Answer(closing_id, outcome)) => {
                    let landing = self.landings.get_mut(&ticket);
                    landing.expect("a ticket has a landing").closing_id = Some(closing_id);
                    self.answers.push((ticket, Ok(Answer::Landing(outcome))))
                }
                Err(error) => self.answers.push((ticket, Err(error))),
            }
        }
        if let Some(round) = self.partial_catch_up.poll(replica, mesh) {
            self.release_tasks(replica, round);
        }
        if let Some(round) = self.tag_catch_up.poll(replica, mesh) {
            self.release_tasks(replica, round);
        }
        if let Some(round) = self.catch_up.poll(replica, mesh) {
            self.release_tasks(replica, round);
        }
        let (leader, mut host) = self.borrow_leader(replica, consensus);
        if let Err(error) = leader.poll(host.replica.now, &mut host) {
            replica.stop_if_failed(&error);
        }
        self.send_answers(replica, mesh);
        if !self.unstarted_reads.is_empty() {
            // Each read starts after its requests arrived (I11).
            let read_id = replica.allocate_number();
            self.reads
                .insert(read_id, std::mem::take(&mut self.unstarted_reads));
            if let Err(error) = consensus.start_read(read_id) {
                self.finish_read(replica, consensus, mesh, read_id, Err(error));
            }
        }
    }

    pub(super) fn running_jobs(&self) -> &RunningJobs {
        &self.running_jobs
    }

    pub(super) fn count_landings(&self) -> usize {
        self.landings.len()
    }

    pub(super) fn get_leadership(&self) -> Leadership {
        self.leadership
    }

    /// Whether `request` would protect a branch whose protection has ended, or is about to. Hubs of 0.6.0 forward no
    /// landing with a fence, so this is false until finalization.
    fn may_restore_protection(
        &self,
        replica: &Replica,
        consensus: &Consensus,
        request: &LandingRequest,
    ) -> bool {
        let is_unprotecting = (self.unprotection_tickets.get(&request.branch))
            .is_some_and(|ticket| self.landings.contains_key(ticket));
        let record = consensus.get_record(&request.branch);
        request.kind == LandingKind::Explicit
            && (is_unprotecting || record.is_some_and(|record| !record.is_protected()))
            && replica.shared.get_membership().is_finalized()
    }

    /// Whether the next tip of `branch` is chosen among its heads.
    fn is_decided_by_heads(&self, consensus: &Consensus, branch: &str) -> bool {
        !consensus
            .get_record(branch)
            .is_some_and(BranchRecord::is_protected)
            || self.held_adoptions.iter().any(|other| other == branch)
    }

    /// Whether `request` may make one of its branch's heads the tip. A delayed landing protects no branch.
    fn may_choose_head(&self, consensus: &Consensus, request: &LandingRequest) -> bool {
        match request.kind {
            LandingKind::Cancellation | LandingKind::ForkQuery => false,
            LandingKind::Delayed => self.held_adoptions.contains(&request.branch),
            _ => self.is_decided_by_heads(consensus, &request.branch),
        }
    }

    fn hold_task(&mut self, ticket: u64, task: HeldTask) {
        self.held_tasks.insert(ticket, task);
        self.catch_up.add_ticket(ticket);
    }

    fn release_tasks(&mut self, replica: &mut Replica, round: FinishedRound) {
        for ticket in round.tickets {
            match (self.held_tasks.remove(&ticket), &round.result) {
                (None, Ok(())) => {
                    let request = self.landings[&ticket].request.clone();
                    self.start_landing(replica, ticket, request.expect("it is a landing"));
                }
                (Some(HeldTask::SetProtection(branch, policy)), Ok(())) => {
                    self.leader.set_protection(ticket, &branch, policy)
                }
                // A branch that only unreachable hubs hold counts as pushed after the tag.
                (Some(HeldTask::CreateTag(task)), _) if round.has_reachable_pushes => {
                    self.start_ledger_task(replica, ticket, task)
                }
                (Some(HeldTask::Adopt), Ok(())) => {
                    for branch in self.held_adoptions.drain(..) {
                        self.leader.begin_adoption(&branch);
                    }
                }
                (Some(HeldTask::Adopt), Err(_)) => {
                    self.held_tasks.insert(ticket, HeldTask::Adopt);
                    self.catch_up.add_ticket_first(ticket);
                    replica.wake_at(replica.now);
                }
                (_, result) => {
                    let error = result.clone().expect_err("the round has failed");
                    self.answers.push((ticket, Err(error)));
                }
            }
        }
    }

    /// Queues `request`, unless its token has been revoked since its hub authorized it.
    fn start_landing(&mut self, replica: &Replica, ticket: u64, request: LandingRequest) {
        match self.revoked_names.check_name(
            replica,
            request.requested_by.as_deref(),
            self.landings[&ticket].get_revocation_count(),
        ) {
            Ok(()) if request.kind == LandingKind::Cancellation => {
                self.leader
                    .cancel_fork(ticket, &request.branch, request.source)
            }
            Ok(()) if request.kind == LandingKind::ForkQuery => {
                let outcome = LandingOutcome::Refused {
                    reason: RefusalReason::InvalidResult,
                    message: self.leader.describe_fork(&request.branch, request.source),
                };
                self.answers.push((ticket, Ok(Answer::Landing(outcome))));
            }
            // It has waited here, and only a sender that has not given it up repeats it.
            Ok(())
                if request.kind == LandingKind::Explicit
                    && self.unprotection_tickets.get(&request.branch) > Some(&ticket) =>
            {
                let message = format!(
                    "{} was unprotected while the landing waited",
                    request.branch
                );
                let error = SyncError::new(ErrorCode::Unavailable, message);
                self.answers.push((ticket, Err(error)));
            }
            Ok(()) => self.leader.land(ticket, request),
            Err(error) => self.answers.push((ticket, Err(error))),
        }
    }

    /// As [`Self::start_landing`], for a tag or a check result.
    fn start_ledger_task(&mut self, replica: &Replica, ticket: u64, task: LedgerTask) {
        let token_name = match &task {
            LedgerTask::CreateTag(tag) => Some(&tag.created_by),
            LedgerTask::CreateTags(tags) => tags.first().map(|tag| &tag.created_by),
            LedgerTask::SetCheck(_, result) => Some(&result.set_by),
            LedgerTask::ListChecks(_)
            | LedgerTask::UpdatePassedTips
            | LedgerTask::Lock(_)
            | LedgerTask::Cancel { .. } => None,
        };
        match self.revoked_names.check_name(
            replica,
            token_name.map(String::as_str),
            self.landings[&ticket].get_revocation_count(),
        ) {
            Ok(()) => self.leader.add_ledger_task(ticket, task),
            Err(error) => self.answers.push((ticket, Err(error))),
        }
    }

    fn add_ticket(&mut self, replica: &mut Replica, origin: Origin) -> u64 {
        let ticket = replica.allocate_number();
        let landing = PendingLanding {
            request: None,
            origins: vec![origin],
            caught_up_origin_count: 0,
            closing_id: None,
        };
        self.landings.insert(ticket, landing);
        ticket
    }

    /// Queues `task` once a majority of the voters shows the manifests `ids`.
    fn add_ledger_task(
        &mut self,
        replica: &mut Replica,
        origin: Origin,
        ids: Vec<Id>,
        task: LedgerTask,
    ) {
        let ticket = self.add_ticket(replica, origin);
        if ids.is_empty() {
            self.start_ledger_task(replica, ticket, task);
        } else {
            self.quorum
                .add_request(replica.now, ticket, &ids, Continuation::Record(task));
        }
    }

    fn add_landing(&mut self, replica: &mut Replica, origin: Origin, request: LandingRequest) {
        let key = (
            request.source,
            request.branch.clone(),
            request.requested_by.clone(),
            request.kind,
            request.limits.clone(),
        );
        let ticket = match self.tickets.entry(key) {
            Entry::Occupied(entry) => {
                let landing = self
                    .landings
                    .get_mut(entry.get())
                    .expect("a ticket has a landing");
                return landing.origins.push(origin);
            }
            Entry::Vacant(entry) => *entry.insert(replica.allocate_number()),
        };
        self.landings.insert(
            ticket,
            PendingLanding {
                request: Some(request.clone()),
                origins: vec![origin],
                caught_up_origin_count: 0,
                closing_id: None,
            },
        );
        if self.landings.len() > MAX_PENDING_LANDING_COUNT {
            let message = format!(
                "the leader {} has more than {MAX_PENDING_LANDING_COUNT} unanswered landings",
                replica.name
            );
            self.answers
                .push((ticket, Err(SyncError::new(ErrorCode::Overloaded, message))));
        } else {
            self.quorum.add_request(
                replica.now,
                ticket,
                &[request.source],
                Continuation::Land(request),
            );
        }
    }

    fn borrow_leader<'a>(
        &'a mut self,
        replica: &'a mut Replica,
        consensus: &'a mut Consensus,
    ) -> (&'a mut Leader, LandingHost<'a>) {
        let host = LandingHost {
            replica,
            consensus,
            running_jobs: &mut self.running_jobs,
            leadership: self.leadership,
            answers: &mut self.answers,
            landings: &self.landings,
            quorum: &mut self.quorum,
            revoked_names: &mut self.revoked_names,
        };
        (&mut self.leader, host)
    }
}
