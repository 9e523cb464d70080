//! Answers the requests that the leader has decided, once it has proved that it still leads if they committed nothing.

use weir_consensus::{Consensus, NotLeader};
use weir_format::Ledger;
use weir_landing::{Answer, LedgerTask};
use weir_protocol::{
    BranchRecord, BranchResponse, Companion, LandingKind, LandingOutcome, LandingRequest, Limits,
    OrderingMessage, RefusalReason,
};

use super::{Leading, PendingRead};
use crate::Release;
use crate::SyncError;
use crate::hub::branches::mesh::Mesh;
use crate::replica::Replica;

impl Leading {
    pub(super) fn send_answers(&mut self, replica: &mut Replica, mesh: &mut Mesh) {
        for (origin, fence) in self.fence_answers.drain(..) {
            origin.answer(replica, mesh, Ok(BranchResponse::Fence(fence)));
        }
        for (ticket, result) in std::mem::take(&mut self.answers) {
            if let Ok(Answer::Cancelled(source)) = result {
                // In the branch's queue it follows every landing that was decided without the entry.
                let request = self.landings[&ticket]
                    .request
                    .clone()
                    .expect("it is a landing");
                let kind = LandingKind::Delayed;
                self.leader.land(
                    ticket,
                    LandingRequest {
                        source,
                        kind,
                        ..request
                    },
                );
                replica.wake_at(replica.now);
                continue;
            }
            if let Ok(Answer::Protection(_)) = result
                && replica
                    .shared
                    .get_membership()
                    .is_finalized_at(Release::PREVIOUS)
            {
                // New tip checks define another passed tip, which the response must have.
                self.leader
                    .add_ledger_task(ticket, LedgerTask::UpdatePassedTips);
                replica.wake_at(replica.now);
                continue;
            }
            let mut landing = self
                .landings
                .remove(&ticket)
                .expect("a ticket has one answer");
            let mut origins = std::mem::take(&mut landing.origins);
            let closing_id = landing.closing_id;
            if is_new_landing(&result) {
                // A hub sends its requests again on a new connection.
                origins.dedup_by_key(|origin| (origin.hub.clone(), origin.request_id));
            }
            if is_unknown_branch(&result) && origins.len() > landing.caught_up_origin_count {
                // A push of the branch may have been acknowledged before the later requests, and be in transit.
                landing.origins = origins.split_off(landing.caught_up_origin_count);
                landing.caught_up_origin_count = landing.origins.len();
                self.landings.insert(ticket, landing);
                self.catch_up.add_ticket(ticket);
                replica.wake_at(replica.now);
            } else if is_new_landing(&result) && origins.len() > 1 {
                // Only the first request made the landing. The others get `already_landed` once the source is closed.
                landing.origins = origins.split_off(1);
                landing.caught_up_origin_count = 0;
                let request = landing.request.clone().expect("it is a landing");
                self.landings.insert(ticket, landing);
                self.leader.land(ticket, request);
                replica.wake_at(replica.now);
            } else if let Some(request) = landing.request {
                let key = (
                    request.source,
                    request.branch,
                    request.requested_by,
                    request.kind,
                    request.limits,
                );
                self.tickets.remove(&key);
            }
            // A landing that is requested after this answer must not share one that was decided before it.
            match &result {
                Ok(Answer::Protection(_) | Answer::PassedTips) => self.tickets.clear(),
                Ok(Answer::Checks(id, _)) => {
                    // A stack check on `id` also decides the landings of its descendants.
                    if self.leader.has_stack_checks() {
                        self.tickets.clear();
                    }
                    let first_key = (
                        *id,
                        String::new(),
                        None,
                        LandingKind::Explicit,
                        Limits::default(),
                    );
                    while let Some((key, _)) = self.tickets.range(&first_key..).next()
                        && key.0 == *id
                    {
                        self.tickets.remove(&key.clone());
                    }
                }
                _ => {}
            }
            for origin in origins {
                match &result {
                    Err(error) => origin.answer(replica, mesh, Err(error.clone())),
                    Ok(Answer::Landing(outcome @ LandingOutcome::Landed { .. })) => {
                        let response = BranchResponse::Landing(outcome.clone());
                        match closing_id {
                            None => origin.answer(replica, mesh, Ok(response)),
                            Some(closing_id) => {
                                let message = OrderingMessage::ClosedAnswer {
                                    request_id: origin.request_id,
                                    response,
                                    closing_id,
                                };
                                mesh.send(replica, &origin.hub, message);
                            }
                        }
                    }
                    // A deposed leader would report a conflict with a tip that has been superseded.
                    Ok(answer) => self.unstarted_reads.push(PendingRead {
                        origin,
                        answer: Some(answer.clone()),
                    }),
                }
            }
        }
    }

    pub(in crate::hub::branches) fn finish_read(
        &mut self,
        replica: &mut Replica,
        consensus: &Consensus,
        mesh: &mut Mesh,
        read_id: u64,
        result: Result<(), NotLeader>,
    ) {
        let get_record = |ledger| {
            consensus
                .get_record(BranchRecord::get_ledger_name(ledger))
                .cloned()
        };
        for PendingRead { origin, answer } in self.reads.remove(&read_id).unwrap_or_default() {
            if result.is_err() {
                origin.redirect(replica, mesh);
                continue;
            }
            let response = match answer {
                Some(Answer::Landing(outcome)) => BranchResponse::Landing(outcome),
                Some(Answer::Tags(outcomes)) => BranchResponse::Tags {
                    outcomes,
                    record: get_record(Ledger::Tags),
                },
                Some(Answer::Checks(_, results)) => {
                    let mut records = Vec::from_iter(get_record(Ledger::Checks));
                    records.extend(consensus.list_records().into_iter().filter(|record| {
                        matches!(
                            Companion::parse_record_name(&record.branch),
                            Some((Companion::PassedTip, _))
                        )
                    }));
                    BranchResponse::Checks { results, records }
                }
                Some(Answer::Lock(outcome)) => BranchResponse::Lock(outcome),
                Some(Answer::Cancelled(_)) => unreachable!("a landing follows each cancellation"),
                Some(Answer::Protection(_) | Answer::PassedTips) | None => {
                    BranchResponse::ConfirmedTips(consensus.list_records())
                }
            };
            origin.answer(replica, mesh, Ok(response));
        }
    }

    /// Gives up every unanswered request. The next leader finds by ancestry which of the landings have committed.
    pub(in crate::hub::branches) fn redirect_requests(
        &mut self,
        replica: &mut Replica,
        mesh: &mut Mesh,
    ) {
        self.send_answers(replica, mesh);
        for landing in self.landings.values_mut() {
            landing.caught_up_origin_count = 0;
            for origin in landing.origins.drain(..) {
                origin.redirect(replica, mesh);
            }
        }
        let started_reads = std::mem::take(&mut self.reads).into_values().flatten();
        for read in started_reads.chain(self.unstarted_reads.drain(..)) {
            read.origin.redirect(replica, mesh);
        }
    }
}

fn is_unknown_branch(result: &Result<Answer, SyncError>) -> bool {
    matches!(
        result,
        Ok(Answer::Landing(LandingOutcome::Refused {
            reason: RefusalReason::UnknownBranch,
            ..
        }))
    )
}

fn is_new_landing(result: &Result<Answer, SyncError>) -> bool {
    matches!(
        result,
        Ok(Answer::Landing(LandingOutcome::Landed {
            already_landed: false,
            ..
        }))
    )
}
