//! The leader's choice of the next configuration. Each step adds or removes at most one voter.

use std::collections::BTreeSet;

use crate::sites::{choose_voter, compute_voter_count, count_site_voters};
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
    /// See [`crate::Membership::limits_voters_by_site`].
    pub(super) limits_voters_by_site: bool,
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
    let are_all_reachable = current
        .voters
        .keys()
        .all(|id| observations.reachable.contains(id));
    let is_down = |id| observations.timed_out.contains(id) || observations.exited.contains(id);
    let improves_spread = |id, name: &str, candidate_name: &str| {
        are_all_reachable
            && observations.caught_up.contains(id)
            && count_site_voters(&current.voters, name)
                > count_site_voters(&current.voters, candidate_name) + 1
    };
    let voter_limit = compute_voter_limit(current, observations);
    // Below five voters, a replacement is promoted before the voter that it replaces is demoted.
    let replaces_voter = |candidate_name: &str| {
        current.voters.len() == voter_limit
            && voter_limit < MAX_VOTER_COUNT
            && (current.voters.iter())
                .any(|(id, name)| is_down(id) || improves_spread(id, name, candidate_name))
    };
    if let Some((id, name)) = candidate.clone()
        && (current.voters.len() < voter_limit || replaces_voter(&name))
    {
        next.learners.remove(&id);
        next.voters.insert(id, name);
        return Some(next).filter(has_majority);
    }

    if current.voters.len() == MIN_VOTER_COUNT {
        return None;
    }
    let is_any_down = current.voters.keys().any(is_down);
    for (id, name) in &current.voters {
        let mut next = current.clone();
        next.voters.remove(id);
        // A hub is added as a learner only under a new id, so its log as a voter is lost.
        if !observations.obsolete.contains(id) && !has_name(&current.learners, name) {
            let is_demoted = match &candidate {
                _ if current.voters.len() > voter_limit => {
                    is_down(id)
                        || (are_all_reachable
                            && !is_any_down
                            && observations.caught_up.contains(id)
                            && count_site_voters(&current.voters, name) > 1)
                }
                Some((_, candidate_name)) => {
                    improves_spread(id, name, candidate_name) || observations.timed_out.contains(id)
                }
                // It cannot vote again without the others (I12), and as a voter it would hold up their restarts.
                None => observations.exited.contains(id),
            };
            if !is_demoted {
                continue;
            }
            next.learners.insert(*id, name.clone());
        }
        if has_majority(&next) {
            return Some(next);
        }
    }
    None
}

/// Returns the most voters that `configuration` keeps: five, unless the sites of its remaining hubs need fewer.
fn compute_voter_limit(configuration: &Configuration, observations: &Observations) -> usize {
    let nodes = configuration.voters.iter().chain(&configuration.learners);
    let remaining = nodes.filter(|(id, _)| !observations.obsolete.contains(id));
    let names = BTreeSet::from_iter(remaining.map(|(_, name)| name));
    let voter_count = compute_voter_count(names.iter().copied());
    if observations.limits_voters_by_site && voter_count < names.len() {
        voter_count
    } else {
        MAX_VOTER_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::list_names;

    /// Applies the plans of the leader `east-1` until it has none, and returns the voters.
    fn apply_plans(state: &mut ReplicatedState, lost_site: Option<&str>) -> Vec<String> {
        let mut observations = Observations {
            limits_voters_by_site: true,
            ..Observations::default()
        };
        let Configuration { voters, learners } = &state.configuration;
        let min_voter_count =
            compute_voter_count(voters.values().chain(learners.values())).min(MAX_VOTER_COUNT - 1);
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
            assert!(state.configuration.voters.len() >= min_voter_count);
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

    #[test]
    fn no_site_keeps_half_of_the_voters_if_two_sites_have_one_hub_each() {
        for names in [
            "east-1 south-1 west-1 east-2",
            "east-1 east-2 east-3 south-1 west-1 east-4",
        ] {
            let mut nodes = (1..).zip(names.split(' ').map(String::from));
            let mut state = ReplicatedState::default();
            state.configuration.voters = nodes.by_ref().take(MAX_VOTER_COUNT).collect();
            state.configuration.learners = nodes.collect();
            let expected = ["east-1", "south-1", "west-1"];
            assert_eq!(apply_plans(&mut state, None), expected);
            assert_eq!(
                apply_plans(&mut state, Some("south")),
                ["east-1", "east-2", "west-1"]
            );
            assert_eq!(apply_plans(&mut state, None), expected);
        }
    }

    #[test]
    fn exited_one_of_three_voters_is_replaced_before_its_timeout() {
        let mut nodes = (1..).zip(["east-1", "south-1", "west-1", "east-2"].map(String::from));
        let mut state = ReplicatedState::default();
        state.configuration.voters = nodes.by_ref().take(3).collect();
        state.configuration.learners = nodes.collect();
        let observations = Observations {
            reachable: [1, 3, 4].into(),
            caught_up: [3, 4].into(),
            exited: [2].into(),
            limits_voters_by_site: true,
            ..Observations::default()
        };
        for _ in 0..3 {
            let next = plan_configuration(&state, &observations).unwrap();
            state.previous_voters = std::mem::replace(&mut state.configuration, next).voters;
        }
        assert_eq!(plan_configuration(&state, &observations), None);
        assert_eq!(
            list_names(&state.previous_voters),
            ["east-1", "east-2", "west-1"]
        );
    }
}
