//! Forming the first group or a rebuilt one, and abandoning a group.
//!
//! Only an operator starts a group, by raising [`Membership::min_epoch`] above every epoch that a member has stored.
//!
//! The member with the lowest name is the coordinator. It forms a group once every member has consented, which a hub
//! does only while it has no log. A hub takes a new Raft id whenever it consents to another coordinator or to another
//! start of one, so it can be a founding voter only of the last group to which it consented. It keeps its id across its
//! own restart, and until every peer has reported that the previous consent led to no group.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_protocol::{BranchRecord, BranchState, Policy, TipPosition};

use crate::bound::Blocker;
use crate::joiner::NO_EPOCH;
use crate::log::Log;
use crate::message::{Consent, LogSummary, Report};
use crate::reports::Reports;
use crate::sites::{choose_voter, compute_voter_count};
use crate::state::{Command, Configuration, LogPosition, RaftId, ReplicatedState};
use crate::{MAX_VOTER_COUNT, MIN_VOTER_COUNT, Membership};

/// The index of the snapshot with which a group starts. A group is established once a later entry has committed.
pub(crate) const FOUNDING_INDEX: u64 = 1;
const DEFAULT_PROTECTED_BRANCH: &str = "main";

/// A group to which every member has consented.
#[derive(Debug, Default)]
pub(crate) struct GroupPlan {
    configuration: Configuration,
    /// The newest record of each branch, with the hub that holds it.
    records: BTreeMap<String, (BranchRecord, String)>,
    /// The highest epoch that any member knows.
    pub(crate) known_epoch: u64,
}

/// Returns what a hub that abandons `log` contributes to the next group.
pub(crate) fn make_consent(log: &Log) -> Consent {
    let mut consent = Consent {
        abandoned_epoch: log.epoch,
        records: log.state.list_records(),
        last_position: log.state.position,
        applied_index: log.state.position.index,
        unapplied_records: Vec::new(),
    };
    let mut state = log.state.clone();
    for entry in log.list_entries_after(consent.applied_index) {
        consent.last_position = LogPosition {
            term: entry.term,
            index: entry.index,
        };
        if let Command::SetBranches { records, .. } = state.apply_entry(entry) {
            consent.unapplied_records.extend(records);
        }
    }
    consent
}

/// Returns the group that the coordinator `name`, whose state is `own_report`, may form.
pub(crate) fn plan_group(
    name: &str,
    own_report: &Report,
    reports: &Reports,
    membership: &Membership,
) -> Option<GroupPlan> {
    if own_report.consent.is_none()
        || membership.members.len() < MIN_VOTER_COUNT
        || find_blocker(name, own_report, reports, membership).is_some()
    {
        return None;
    }
    let mut plan = GroupPlan::default();
    let mut consents = Vec::new();
    for member in &membership.members {
        let report = if member == name {
            own_report
        } else {
            reports.get(member)?
        };
        let consent = report.consent.as_ref()?;
        plan.configuration
            .learners
            .insert(report.raft_id, member.clone());
        plan.known_epoch = plan
            .known_epoch
            .max(consent.abandoned_epoch)
            .max(report.stored_position.epoch);
        plan.add_records(&consent.records, member);
        consents.push((consent, member));
    }
    let Configuration { voters, learners } = &mut plan.configuration;
    let voter_count = if membership.limits_voters_by_site {
        compute_voter_count(learners.values())
    } else {
        MAX_VOTER_COUNT
    };
    while voters.len() < voter_count
        && let Some((id, name)) = choose_voter(voters, learners.iter())
    {
        learners.remove(&id);
        voters.insert(id, name);
    }
    // The newest log may end with acknowledged entries, unless a commit that another hub stored contradicts them.
    let (newest, holder) = consents
        .into_iter()
        .max_by_key(|(consent, _)| (consent.abandoned_epoch, consent.last_position))?;
    let applied_position = TipPosition {
        epoch: newest.abandoned_epoch,
        index: newest.applied_index,
    };
    let mut records = plan.records.values();
    if records.all(|(record, _)| {
        // A record that 0.4.0 stored has no `is_adopting` or `former_tip`.
        let is_same = |other: &BranchRecord| {
            *other
                == BranchRecord {
                    is_adopting: other.is_adopting,
                    former_tip: other.former_tip.clone(),
                    ..record.clone()
                }
        };
        record.position <= applied_position || newest.unapplied_records.iter().any(is_same)
    }) {
        plan.add_records(&newest.unapplied_records, holder);
    }
    Some(plan)
}

/// Returns why no group forms, as the joining hub `name` sees it. Returns `None` if some hub has a group to join.
pub(crate) fn find_blocker(
    name: &str,
    own_report: &Report,
    reports: &Reports,
    membership: &Membership,
) -> Option<Blocker> {
    if reports
        .list_logs()
        .any(|log| log.epoch >= membership.min_epoch)
    {
        return None;
    }
    let awaited_hubs: BTreeSet<String> = membership
        .list_peers()
        .filter(|&peer| peer != name && reports.get(peer).is_none())
        .cloned()
        .collect();
    if !awaited_hubs.is_empty() {
        return Some(Blocker::AwaitedHubs(awaited_hubs));
    }
    // A group stores its first record once it is established, so that record shows that `min_epoch` has been used.
    let stored_epochs = reports
        .iter()
        .map(|(_, report)| report.stored_position.epoch);
    match stored_epochs.fold(own_report.stored_position.epoch, u64::max) {
        epoch if epoch < membership.min_epoch => None,
        NO_EPOCH => Some(Blocker::NoBootstrap),
        _ => Some(Blocker::LostEntries),
    }
}

impl GroupPlan {
    fn add_records(&mut self, records: &[BranchRecord], holder: &str) {
        for record in records {
            self.known_epoch = self.known_epoch.max(record.position.epoch);
            let newest = self.records.get(&record.branch);
            if newest.is_none_or(|(newest, _)| newest.position < record.position) {
                self.records
                    .insert(record.branch.clone(), (record.clone(), holder.to_owned()));
            }
        }
    }

    /// Returns each tip and ledger head, with a hub on which it is visible.
    pub(crate) fn list_tips(&self) -> impl Iterator<Item = (Id, &String)> {
        let records = self.records.values();
        records.filter_map(|(record, holder)| Some((record.get_content_id()?, holder)))
    }

    /// Returns the founding snapshot. Every record gets a position in `epoch`, so that it supersedes any lost tip.
    pub(crate) fn into_state(self, epoch: u64) -> ReplicatedState {
        let index = FOUNDING_INDEX;
        let position = TipPosition { epoch, index };
        let mut state = ReplicatedState {
            position: LogPosition { term: 1, index },
            configuration: self.configuration,
            ..ReplicatedState::default()
        };
        state.set_record(BranchRecord {
            branch: DEFAULT_PROTECTED_BRANCH.to_owned(),
            position,
            state: BranchState::AwaitingFirstTip,
            policy: Policy::default(),
            is_adopting: true,
            former_tip: None,
        });
        for (record, _) in self.records.into_values() {
            // A hub made it, to end a record that an earlier group had lost.
            if record.position.index < FOUNDING_INDEX {
                continue;
            }
            // Lost tips and earlier forks stay forks, unless the adoption was unfinished at this tip.
            let is_adopting = record.is_adopting
                || record.state == BranchState::AwaitingFirstTip && record.policy.is_empty();
            state.set_record(BranchRecord {
                position,
                is_adopting,
                ..record
            });
        }
        state
    }
}

/// Returns why the hub `name` must discard `own_log` and join under a new id. It must know no leader.
pub(crate) fn find_abandonment_reason(
    name: &str,
    raft_id: RaftId,
    own_log: &LogSummary,
    stored_position: TipPosition,
    reports: &Reports,
    membership: &Membership,
) -> Option<String> {
    for log in reports.list_logs() {
        if log.epoch == own_log.epoch {
            let is_listed = log.required_reporters.contains_key(&raft_id)
                || log.learners.contains_key(&raft_id);
            if !is_listed
                && log.last_position > own_log.last_position
                && membership.members.contains(name)
            {
                return Some("the group has removed this log's Raft id".to_owned());
            }
        } else if log.is_established
            && log.epoch >= membership.min_epoch
            && (log.epoch > own_log.epoch || !own_log.is_established)
        {
            return Some(format!("the group of epoch {} has replaced it", log.epoch));
        }
    }
    // A commit index is flushed late, so a stored record may be the only evidence of a commit.
    let is_commit =
        |position: TipPosition| position.epoch == own_log.epoch && position.index > FOUNDING_INDEX;
    let is_established = own_log.is_established
        || is_commit(stored_position)
        || reports.list_logs().any(|log| log.is_established)
        || reports
            .iter()
            .any(|(_, report)| is_commit(report.stored_position));
    let mut peers = membership.list_peers();
    let has_all_reports = peers.all(|peer| peer == name || reports.get(peer).is_some());
    let mut logs = reports
        .iter()
        .filter_map(|(_, report)| Some((report.raft_id, report.log.as_ref()?)))
        .chain([(raft_id, own_log)]);
    // A learner does not campaign, so its copy of the founding state elects nobody.
    let can_elect = logs.any(|(holder_id, log)| {
        log.epoch == own_log.epoch
            && log.required_reporters.contains_key(&holder_id)
            && !reports.is_majority_lost(&log.required_reporters, membership)
    });
    (!is_established && has_all_reports && !can_elect)
        .then(|| "its founding voters stopped before the group committed an entry".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::LogPosition;

    /// Whether voter `b`, whose log is empty, abandons a new group of the voters `a`, `b`, `c` and the learner `d`,
    /// if the coordinator `a` has lost its log and only `holder` has the founding state.
    fn abandons_group(holder: &str, stored_index: u64) -> bool {
        let empty_log = LogSummary {
            epoch: 1,
            ..LogSummary::default()
        };
        let founding_log = LogSummary {
            last_position: LogPosition {
                term: 1,
                index: FOUNDING_INDEX,
            },
            required_reporters: [(1, "a".into()), (2, "b".into()), (3, "c".into())].into(),
            learners: [(4, "d".into())].into(),
            ..empty_log.clone()
        };
        let mut reports = Reports::new(0);
        reports.insert(
            "a",
            Report {
                raft_id: 9,
                ..Report::default()
            },
        );
        for (raft_id, name) in [(3, "c"), (4, "d")] {
            let log = if name == holder {
                &founding_log
            } else {
                &empty_log
            };
            reports.insert(
                name,
                Report {
                    raft_id,
                    log: Some(log.clone()),
                    ..Report::default()
                },
            );
        }
        let membership = Membership {
            members: ["a", "b", "c", "d"].map(String::from).into(),
            ..Membership::default()
        };
        let stored_position = TipPosition {
            epoch: 1,
            index: stored_index,
        };
        find_abandonment_reason("b", 2, &empty_log, stored_position, &reports, &membership)
            .is_some()
    }

    #[test]
    fn a_new_group_is_abandoned_unless_a_voter_holds_its_founding_state() {
        assert!(abandons_group("d", FOUNDING_INDEX));
        assert!(!abandons_group("c", FOUNDING_INDEX));
    }

    #[test]
    fn a_stored_record_of_a_commit_keeps_the_group() {
        assert!(!abandons_group("d", FOUNDING_INDEX + 1));
    }
}
