//! Replacing one of two voters without a majority.
//!
//! Of two voters, each holds every committed entry, and neither can commit or be elected without the other. So if one
//! can never return, the other may commit its whole log with a new configuration, alone.

use super::node::{BoundState, Node};
use crate::Membership;
use crate::formation::FOUNDING_INDEX;
use crate::reports::Reports;
use crate::state::{LogPosition, ReplicatedState};

/// Whether the node is one of two voters, and certain that no other configuration can have committed an entry.
pub(super) fn can_replace_alone(node: &Node) -> bool {
    let state = node.get_state();
    let voters = &state.configuration.voters;
    let pending_configurations = node.list_pending_configurations();
    // Until the leader has applied a removal, it can commit with the removed voter instead of this one. Only its next
    // configuration shows that it has.
    let is_removal_finished = !pending_configurations.is_empty()
        || state
            .previous_voters
            .keys()
            .all(|id| voters.contains_key(id));
    node.get_bound() == BoundState::Reached
        && is_removal_finished
        && state.position.index > FOUNDING_INDEX
        && voters.len() == 2
        && voters.contains_key(&node.get_id())
        && pending_configurations
            .iter()
            .all(|pending| pending.voters == *voters)
}

/// Returns a snapshot of the node's whole log, in which another id replaces a voter that is lost or revoked.
pub(crate) fn replace_other_voter(
    node: &Node,
    reports: &Reports,
    membership: &Membership,
) -> Option<ReplicatedState> {
    if !can_replace_alone(node) {
        return None;
    }
    let configuration = &node.get_state().configuration;
    let (&old_id, old_name) = configuration
        .voters
        .iter()
        .find(|&(&id, _)| id != node.get_id())?;
    let needs_other_hub = membership.revoked.contains(old_name)
        || (membership.draining.contains(old_name) && reports.is_lost(old_id, old_name));
    let (new_name, report) = reports.iter().find(|&(name, report)| {
        let is_joining = report.log.is_none() && report.raft_id != old_id;
        let is_learner = configuration.learners.contains_key(&report.raft_id);
        membership.members.contains(name)
            && (needs_other_hub || name == old_name)
            && (is_joining || is_learner)
    })?;

    // A learner may have been elected with a vote that this hub lost in a rollback, and its term must not be reused.
    let mut term = node.raw.raft.term;
    for peer in membership.list_peers() {
        if *peer != configuration.voters[&node.get_id()]
            && let Some(log) = &reports.get(peer)?.log
        {
            term = term.max(log.term);
        }
    }

    let mut state = node.get_state().clone();
    for entry in node.raw.store().list_entries_after(state.position.index) {
        state.apply_entry(entry);
    }
    state.position = LogPosition {
        term: term + 1,
        index: state.position.index + 1,
    };
    state
        .configuration
        .learners
        .retain(|_, name| name != new_name);
    state.configuration.voters.remove(&old_id);
    state
        .configuration
        .voters
        .insert(report.raft_id, new_name.clone());
    state.previous_voters.clear();
    Some(state)
}
