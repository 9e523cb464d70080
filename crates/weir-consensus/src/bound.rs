//! The lower bound that a restarted hub derives from reports (I12).

use std::collections::BTreeSet;

use crate::message::Report;
use crate::reports::Reports;
use crate::state::{LogPosition, Nodes};
use crate::{MIN_VOTER_COUNT, Membership};

/// What a hub may have voted for or acknowledged before it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LowerBound {
    pub(crate) term: u64,
    pub(crate) position: LogPosition,
}

/// Why a hub can neither obtain its bound from reports nor form a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Blocker {
    /// These hubs must report, finish their recovery under I9, or supply the entries up to the bound.
    AwaitedHubs(BTreeSet<String>),
    /// Committed entries may be lost, so an operator must rebuild the group.
    LostEntries,
    /// No member knows of any group, and no operator has started one.
    NoBootstrap,
}

/// Returns the highest term and last entry of the hub `name`, whose state is `own_report`, and of every other voter.
///
/// A voter that was revoked or has lost its log can never report. It may have been the only link from an old
/// configuration to the current one, so all members must report in its place. `has_recovered` says that the hub has
/// caught up under I9, and so knows the current members. Only the reports of [`crate::rounds`] allow a `waived_voter`.
pub(crate) fn compute_bound(
    name: &str,
    own_report: &Report,
    reports: &Reports,
    membership: &Membership,
    has_recovered: bool,
    waived_voter: Option<&String>,
) -> Result<LowerBound, Blocker> {
    let own_log = own_report
        .log
        .as_ref()
        .expect("only a hub with a log needs a bound");
    let newest_log = reports.find_newest_log(own_log);
    let get_report = |hub: &str| {
        if hub == name {
            Some(own_report)
        } else {
            reports.get(hub)
        }
    };

    // The logs of learners do not count: if one alone held the last entry, no voter could ever reach the bound.
    let mut bound = LowerBound {
        term: own_log.term,
        position: own_log.last_position,
    };
    let mut awaited_hubs = BTreeSet::new();
    let mut intact_count = 0;
    let mut lost_count = 0;
    let mut needs_all_members = newest_log.required_reporters.is_empty();
    for (&id, voter) in &newest_log.required_reporters {
        match get_report(voter) {
            _ if membership.revoked.contains(voter) => needs_all_members = true,
            Some(report) if report.raft_id == id => {
                intact_count += 1;
                if let Some(log) = &report.log {
                    bound.term = bound.term.max(log.term);
                    bound.position = bound.position.max(log.last_position);
                }
            }
            Some(_) => {
                lost_count += 1;
                needs_all_members = true;
            }
            None if Some(voter) == waived_voter => {}
            None => {
                awaited_hubs.insert(voter.clone());
            }
        }
    }
    if needs_all_members {
        let peers = membership.list_peers();
        awaited_hubs.extend(peers.filter(|peer| get_report(peer).is_none()).cloned());
        awaited_hubs.extend(waived_voter.cloned());
        if !has_recovered {
            awaited_hubs.insert(name.to_owned());
        }
    }
    if !awaited_hubs.is_empty() {
        return Err(Blocker::AwaitedHubs(awaited_hubs));
    }

    let position = bound.position;
    // Of two voters, each holds every commit. A learner with its log shows that the loss is still a minority's.
    let is_intact_learner =
        |report: &Report| report.log.is_some() && newest_log.learners.contains_key(&report.raft_id);
    if newest_log.required_reporters.len() == MIN_VOTER_COUNT
        && intact_count > 0
        && reports
            .iter()
            .map(|(_, report)| report)
            .chain([own_report])
            .any(is_intact_learner)
    {
        intact_count += 1;
    }
    if position.index == 0
        || (lost_count > 0 && lost_count >= intact_count)
        || has_later_commit(position, own_report, reports)
    {
        return Err(Blocker::LostEntries);
    }
    Ok(bound)
}

/// Whether any hub stores a record of the group of `own_report` that is past `position`.
fn has_later_commit(position: LogPosition, own_report: &Report, reports: &Reports) -> bool {
    let epoch = own_report.log.as_ref().map(|log| log.epoch);
    let mut reports = reports.iter().map(|(_, report)| report).chain([own_report]);
    reports.any(|report| {
        Some(report.stored_position.epoch) == epoch && report.stored_position.index > position.index
    })
}

/// Returns the last entry of the intact `voters`, if only learners hold the entries from there to `position`.
///
/// Call it when [`find_entry_blocker`] finds those entries lost. The loss of a voter is then the one tolerated fault, so
/// no hub was rolled back, and an entry that none of the others has did not commit.
pub(crate) fn find_lower_position(
    position: LogPosition,
    voters: &Nodes,
    own_report: &Report,
    reports: &Reports,
) -> Option<LogPosition> {
    let mut voter_position = own_report.log.as_ref()?.last_position;
    for (_, report) in reports.iter() {
        let Some(log) = &report.log else { continue };
        if voters.contains_key(&report.raft_id) {
            voter_position = voter_position.max(log.last_position);
        } else if log.last_position >= position && !log.learners.contains_key(&report.raft_id) {
            return None;
        }
    }
    (!has_later_commit(voter_position, own_report, reports)).then_some(voter_position)
}

/// Returns what a hub that is below `position` waits for, if it has no leader.
pub(crate) fn find_entry_blocker(
    position: LogPosition,
    voters: &Nodes,
    reports: &Reports,
    membership: &Membership,
) -> Blocker {
    let holders = reports.list_holders(position);
    let has_voting_holder = voters.values().any(|voter| holders.contains(voter));
    // A learner is elected only with every voter's vote.
    if !has_voting_holder
        && reports.count_lost(voters, membership) > 0
        && reports.are_voters_current(voters, position)
    {
        return Blocker::LostEntries;
    }
    Blocker::AwaitedHubs(holders)
}
