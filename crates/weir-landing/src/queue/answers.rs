//! Sends the outcomes of a [`Queue`] to their requesters, once the steps before them have committed.

use std::collections::BTreeMap;

use weir_format::escape_path;
use weir_protocol::{BranchRecord, LandingOutcome, SyncError};

use super::{Adoption, Queue};
use crate::batch::{Decision, Step};
use crate::closing::{LandedSource, RecoveredFork};
use crate::error::{LandingError, make_storage_error};
use crate::landing::Requester;
use crate::{Answer, Host};

impl Queue {
    /// Sends the answers that no uncommitted proposal precedes.
    pub(super) fn send_answers(
        &mut self,
        records: &BTreeMap<String, BranchRecord>,
        host: &mut dyn Host,
    ) {
        while let Some((Step::Answer(requester, mut result), _)) = self
            .proposed_steps
            .pop_front_if(|(step, _)| matches!(step, Step::Answer(..)))
        {
            let Ok(Decision::Landed {
                source,
                id,
                already_landed,
                merged_ids,
                included_ids,
            }) = &mut result
            else {
                self.send_answer(requester, self.make_answer(result), host);
                continue;
            };
            self.merged_ids.append(merged_ids);
            let (landing_id, included_ids) = (*id, std::mem::take(included_ids));
            let source = source.take().expect("the sequencer has set it");
            let source_record = records.get(&source.branch);
            let former_tip = source_record.and_then(|record| record.former_tip.as_deref());
            // A former tip may have first landed while its branch was protected.
            let stays_open = source.branch == self.branch
                || !source.may_close
                || *already_landed && former_tip == Some(&source.id)
                || source_record.is_some_and(BranchRecord::is_protected);
            // Until a source with a child is closed, its branch's name may mean that child although it is abandoned.
            // A later leader closes no source from git, and none on a branch that was ever protected.
            let awaits_closing = *already_landed
                || !stays_open
                    && (source.has_child || source.is_from_git || source_record.is_some());
            let answer = match (requester, self.make_answer(result)) {
                (Requester::Client(ticket), Ok(Answer::Landing(outcome))) if awaits_closing => {
                    Some((ticket, outcome))
                }
                (_, answer) => {
                    self.send_answer(requester, answer, host);
                    None
                }
            };
            self.landed_sources.push(LandedSource {
                id: source.id,
                landing_id,
                stays_open,
                included_ids,
                answer,
            });
        }
    }

    fn make_answer(&self, result: Result<Decision, LandingError>) -> Result<Answer, SyncError> {
        let get_record = || self.record.clone().expect("a tip has committed");
        let outcome = match result {
            Ok(Decision::ProtectionSet) => return Ok(Answer::Protection(self.record.clone())),
            Ok(Decision::Landed {
                id, already_landed, ..
            }) => LandingOutcome::Landed {
                id,
                already_landed,
                record: get_record(),
                stored_by: Vec::new(),
            },
            Ok(Decision::Conflicted(conflicts)) => LandingOutcome::Conflicted {
                conflicts,
                record: get_record(),
            },
            Ok(Decision::ConflictedWithHead(head, conflicts)) => {
                LandingOutcome::from_head_conflict(head, &conflicts)
            }
            Err(LandingError::Refused(reason, message)) => {
                LandingOutcome::Refused { reason, message }
            }
            Err(LandingError::Unreadable(error)) => return Err(make_storage_error(error)),
        };
        Ok(Answer::Landing(outcome))
    }

    pub(super) fn send_answer(
        &mut self,
        requester: Requester,
        answer: Result<Answer, SyncError>,
        host: &mut dyn Host,
    ) {
        let source = match requester {
            Requester::Client(ticket) => return host.answer(ticket, answer),
            Requester::Adoption(source, _) | Requester::Recovery(source) => source,
        };
        let failure = describe_failure(&answer);
        if matches!(requester, Requester::Recovery(_)) {
            self.recovered_forks.push(RecoveredFork {
                id: source,
                is_landed: failure.is_none(),
            });
        }
        if let Some(cause) = failure {
            host.log_warning(format!(
                "the head {source} of {} was not landed: {cause}",
                self.branch
            ));
            self.fork_causes.insert(source, cause);
        }
        if let (
            Requester::Adoption(..),
            Adoption::Landing {
                head_count,
                has_failed,
            },
        ) = (requester, self.adoption)
        {
            self.update_adoption(head_count - 1, has_failed || answer.is_err());
        }
    }
}

/// Says why a source was not landed, unless it was.
fn describe_failure(answer: &Result<Answer, SyncError>) -> Option<String> {
    match answer {
        Ok(Answer::Landing(LandingOutcome::Conflicted { conflicts, .. })) => Some(format!(
            "it conflicts with the tip in {} path(s), such as {}",
            conflicts.len(),
            escape_path(&conflicts[0].path)
        )),
        Ok(Answer::Landing(LandingOutcome::Refused { message, .. })) => Some(message.clone()),
        Ok(_) => None,
        Err(error) => Some(error.to_string()),
    }
}
