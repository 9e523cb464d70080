//! The leader's choice of the next configuration. Each step adds or removes at most one voter.

use std::collections::BTreeSet;

use crate::state::{Configuration, Nodes, RaftId, ReplicatedState, has_name};
use crate::{MAX_VOTER_COUNT, MIN_VOTER_COUNT};

/// What the leader knows about the nodes. The leader itself is only in `reachable`.
#[derive(Debug, Default)]
pub(super) struct Observations {
    /// Members without a log, which the configuration does not list.
    pub(super) joining: Nodes,
    /// Nodes whose hub was removed, or has lost their log.
    pub(super) obsolete: BTreeSet<RaftId>,
    pub(super) reachable: BTreeSet<RaftId>,
    /// Nodes that can lead, and have nearly all committed entries.
    pub(super) caught_up: BTreeSet<RaftId>,
    /// Nodes that have been unreachable or unable to lead for `Tuning::voter_timeout`.
    pub(super) timed_out: BTreeSet<RaftId>,
}

/// Returns the configuration to propose after that of `state`, if any.
pub(super) fn plan_configuration(
    state: &ReplicatedState,
    observations: &Observations,
) -> Option<Configuration> {
    let current = &state.configuration;
    let has_majority = |configuration: &Configuration| {
        let voters = configuration.voters.keys();
        2 * voters
            .filter(|id| observations.reachable.contains(id))
            .count()
            > configuration.voters.len()
    };
    // A change that cannot commit would keep one of two voters from replacing the other.
    if !has_majority(current) {
        return None;
    }
    let mut next = current.clone();
    next.learners
        .retain(|id, _| !observations.obsolete.contains(id));
    next.learners.extend(observations.joining.clone());
    // A restarted hub needs the report of a removed voter until another configuration follows the removal.
    let follows_removal = state
        .previous_voters
        .keys()
        .any(|id| !current.voters.contains_key(id));
    if next != *current || follows_removal {
        return Some(next);
    }

    let learners = current.learners.iter();
    let candidate = learners
        .filter(|&(id, name)| {
            observations.caught_up.contains(id) && !has_name(&current.voters, name)
        })
        .min_by_key(|&(_, name)| name);
    if let Some((&id, name)) = candidate
        && current.voters.len() < MAX_VOTER_COUNT
    {
        next.learners.remove(&id);
        next.voters.insert(id, name.clone());
        return Some(next).filter(has_majority);
    }

    if current.voters.len() == MIN_VOTER_COUNT {
        return None;
    }
    for (&id, name) in &current.voters {
        let mut next = current.clone();
        next.voters.remove(&id);
        // A hub is added as a learner only under a new id, so its log as a voter is lost.
        if !observations.obsolete.contains(&id) && !has_name(&current.learners, name) {
            if candidate.is_none() || !observations.timed_out.contains(&id) {
                continue;
            }
            next.learners.insert(id, name.clone());
        }
        if has_majority(&next) {
            return Some(next);
        }
    }
    None
}
