//! The leader's choice of the next configuration. Each step adds or removes at most one voter.

use std::collections::BTreeSet;

use crate::sites::{choose_voter, count_site_voters};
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
    /// Nodes whose process has exited, and has not returned within the contact timeout.
    pub(super) exited: BTreeSet<RaftId>,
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
    let candidates = learners.filter(|&(id, name)| {
        observations.caught_up.contains(id) && !has_name(&current.voters, name)
    });
    let candidate = choose_voter(&current.voters, candidates);
    if let Some((id, name)) = candidate.clone()
        && current.voters.len() < MAX_VOTER_COUNT
    {
        next.learners.remove(&id);
        next.voters.insert(id, name);
        return Some(next).filter(has_majority);
    }

    if current.voters.len() == MIN_VOTER_COUNT {
        return None;
    }
    let are_all_reachable = current
        .voters
        .keys()
        .all(|id| observations.reachable.contains(id));
    for (&id, name) in &current.voters {
        let mut next = current.clone();
        next.voters.remove(&id);
        // A hub is added as a learner only under a new id, so its log as a voter is lost.
        if !observations.obsolete.contains(&id) && !has_name(&current.learners, name) {
            let is_demoted = match &candidate {
                Some((_, candidate_name)) => {
                    let improves_spread = are_all_reachable
                        && observations.caught_up.contains(&id)
                        && count_site_voters(&current.voters, name)
                            > count_site_voters(&current.voters, candidate_name) + 1;
                    improves_spread || observations.timed_out.contains(&id)
                }
                // It cannot vote again without the others (I12), and as a voter it would hold up their restarts.
                None => observations.exited.contains(&id),
            };
            if !is_demoted {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::list_names;

    /// Applies the plans of the leader `east-1` until it has none, and returns the voters.
    fn apply_plans(state: &mut ReplicatedState, lost_site: Option<&str>) -> Vec<String> {
        let mut observations = Observations::default();
        let Configuration { voters, learners } = &state.configuration;
        for (&id, name) in voters.iter().chain(learners) {
            if lost_site.is_some_and(|site| name.starts_with(site)) {
                observations.timed_out.insert(id);
                continue;
            }
            observations.reachable.insert(id);
            if name != "east-1" {
                observations.caught_up.insert(id);
            }
        }
        for _ in 0..20 {
            let Some(next) = plan_configuration(state, &observations) else {
                return list_names(&state.configuration.voters);
            };
            state.previous_voters = std::mem::replace(&mut state.configuration, next).voters;
            assert!(state.configuration.voters.len() >= MAX_VOTER_COUNT - 1);
        }
        panic!("the configuration keeps changing");
    }

    #[test]
    fn voters_spread_over_the_sites_again_after_one_returns() {
        let names = "east-1 east-2 east-3 east-4 south-1 south-2 south-3 west-1 west-2";
        let mut nodes = (1..).zip(names.split(' ').map(String::from));
        let mut state = ReplicatedState::default();
        state.configuration.voters = nodes.by_ref().take(MAX_VOTER_COUNT).collect();
        state.configuration.learners = nodes.collect();
        let count_by_site = |voters: Vec<String>| {
            ["east", "south", "west"]
                .map(|site| voters.iter().filter(|name| name.starts_with(site)).count())
        };
        assert_eq!(count_by_site(apply_plans(&mut state, None)), [2, 2, 1]);
        assert_eq!(
            count_by_site(apply_plans(&mut state, Some("south"))),
            [3, 0, 2]
        );
        assert_eq!(count_by_site(apply_plans(&mut state, None)), [2, 1, 2]);
    }
}
