//! The actions that each state allows.

use super::RecoveryModel;
use super::bound::can_end_round;
use super::goals::get_committed_log;
use super::log::{NodeSet, contains_node, has_majority};
use super::rule::ReportQuorum;
use super::state::{Node, Role, State};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Campaign {
        node: usize,
        term: u8,
    },
    Vote {
        node: usize,
        candidate: usize,
        term: u8,
    },
    LearnTerm {
        node: usize,
        term: u8,
    },
    Propose {
        leader: usize,
    },
    ProposeVoters {
        leader: usize,
        voters: NodeSet,
    },
    ProposeBarrier {
        leader: usize,
        node: usize,
    },
    Accept {
        node: usize,
        term: u8,
        length: u8,
    },
    ApplyVoters {
        node: usize,
        index: u8,
    },
    Restart {
        node: usize,
    },
    RollBack {
        node: usize,
        term: u8,
        log_term: u8,
        length: u8,
        applied_index: u8,
    },
    Report {
        node: usize,
        reporter: usize,
    },
    ReplayReport {
        node: usize,
        reporter: usize,
    },
    ReplaceBound {
        node: usize,
    },
    LowerBound {
        node: usize,
    },
    LearnBarrier {
        node: usize,
    },
    WaiveReport {
        node: usize,
    },
    EndRound {
        node: usize,
    },
    LoseDisk {
        node: usize,
    },
    ReconfigureAlone {
        node: usize,
        term: u8,
    },
}

pub(super) fn add_raft_actions(
    model: &RecoveryModel,
    state: &State,
    id: usize,
    actions: &mut Vec<Action>,
) {
    let node = &state.nodes[id];
    // A voter that is being added or removed may campaign, although its own vote does not count.
    let is_eligible = contains_node(model.get_required_reporters(node), id);
    for term in node.term.max(1)..=model.max_term {
        let own_last = node.log.get_last_position();
        let mut may_campaign = is_eligible && term > node.term;
        if model.rule.limits_term_lead && may_campaign {
            let select_from =
                |term| model.select_nodes(state, |other| other.term.max(other.lost_term) >= term);
            may_campaign = term == node.term + 1
                && has_majority(select_from(node.term), model.get_applied_voters(node));
            if select_from(term) != 0 && term < model.max_term {
                actions.push(Action::LearnTerm { node: id, term });
            }
        }
        if may_campaign && model.accepts_candidate(node, term, own_last, true) {
            actions.push(Action::Campaign { node: id, term });
        }
        for candidate in (0..model.node_count).filter(|other| *other != id) {
            if let Some(last) = state.nodes[candidate].vote_requests[term as usize]
                && (term > node.term || node.vote == 0)
                && model.accepts_candidate(node, term, last, false)
            {
                actions.push(Action::Vote {
                    node: id,
                    candidate,
                    term,
                });
            }
        }
        if let Some(log) = state.leader_logs[term as usize]
            && model.accepts_leader(node, term)
            && (term > node.term || node.role != Role::Leader)
        {
            let is_duplicate = |length: &u8| {
                (node.term, node.role) == (term, Role::Follower)
                    && *length <= node.acks[term as usize]
                    && node.log.starts_with(&log.get_prefix(*length))
            };
            let lengths = (1..=log.len()).filter(|length| !is_duplicate(length));
            actions.extend(lengths.map(|length| Action::Accept {
                node: id,
                term,
                length,
            }));
        }
    }
    let pending_index = node
        .log
        .list_membership_indexes()
        .find(|index| *index > node.applied_index);
    if let Some(index) = pending_index
        && node.role != Role::Candidate
        && model.accepts_leader(node, node.term)
        && (1..=node.term as usize)
            .any(|term| get_committed_log(state, term).starts_with(&node.log.get_prefix(index)))
    {
        actions.push(Action::ApplyVoters { node: id, index });
    }
    if node.role != Role::Leader || node.log.len() >= model.max_entries {
        return;
    }
    actions.push(Action::Propose { leader: id });
    if let Some(&voters) = model
        .configurations
        .get(node.log.list_membership_indexes().count() + 1)
        && pending_index.is_none()
        && state.solo_entry == (0, 0)
        && (node.term == 1 || state.commit_indexes[node.term as usize] > 0)
    {
        actions.push(Action::ProposeVoters { leader: id, voters });
    }
    for other in (0..model.node_count).filter(|_| model.rule.accepts_barrier) {
        if state.nodes[other]
            .wait
            .is_some_and(|wait| wait.barrier.0 != node.term)
        {
            actions.push(Action::ProposeBarrier {
                leader: id,
                node: other,
            });
        }
    }
}

pub(super) fn add_recovery_actions(
    model: &RecoveryModel,
    state: &State,
    id: usize,
    actions: &mut Vec<Action>,
) {
    let Some(wait) = state.nodes[id].wait else {
        let has_all_reporters = state.nodes.iter().all(|node| node.role != Role::Destroyed);
        if model.rule.repeats_request && has_all_reporters && !state.nodes[id].is_recovered() {
            actions.push(Action::ReplaceBound { node: id });
        }
        if model.allows_disk_loss && is_bound_only_on_learners(model, state, id) {
            actions.push(Action::LowerBound { node: id });
        }
        return;
    };
    let (term, index) = wait.barrier;
    if index > 0 && state.commit_indexes[term as usize] >= index {
        actions.push(Action::LearnBarrier { node: id });
    }
    if model.rule.report_quorum == ReportQuorum::Disabled || wait.second_round_term > model.max_term
    {
        return;
    }
    if can_end_round(model, &wait, id) {
        actions.push(Action::EndRound { node: id });
    }
    let reachable = model.select_nodes(state, |other| other.role != Role::Destroyed);
    let awaited = if model.rule.waiver_needs_all_members {
        reachable
    } else {
        reachable & wait.voters
    };
    if model.allows_disk_loss
        && wait.voters & !reachable != 0
        && awaited & !(wait.reporters | 1 << id) == 0
    {
        actions.push(Action::WaiveReport { node: id });
    }
    let mut requested = wait.voters;
    if model.rule.uses_reported_voters {
        let entries = state
            .leader_logs
            .iter()
            .flatten()
            .flat_map(|log| log.0.to_le_bytes());
        requested = entries.fold(model.configurations[0], |set, entry| set | entry >> 3);
    }
    let outstanding = requested & reachable & !wait.reporters & !(1 << id);
    for reporter in (0..model.node_count).filter(|other| contains_node(outstanding, *other)) {
        actions.push(Action::Report { node: id, reporter });
        if !model.rule.checks_nonce {
            actions.push(Action::ReplayReport { node: id, reporter });
        }
    }
}

/// Whether a voter of the node is lost, and only learners that still list all its voters hold its bound.
fn is_bound_only_on_learners(model: &RecoveryModel, state: &State, id: usize) -> bool {
    let node = &state.nodes[id];
    let voters = model.get_applied_voters(node);
    let is_learner = |other: &Node, other_id| {
        let pending = other
            .log
            .list_membership_indexes()
            .filter(|&index| index > other.applied_index);
        pending
            .map(|index| other.log.get_voters(index))
            .chain([model.get_applied_voters(other)])
            .any(|voters| !contains_node(voters, other_id))
    };
    let mut holders = state.nodes[..model.node_count]
        .iter()
        .enumerate()
        .filter(|(_, other)| {
            other.role != Role::Destroyed && other.log.get_last_position() >= node.bound
        });
    !node.is_recovered()
        && voters & model.select_nodes(state, |other| other.role == Role::Destroyed) != 0
        && holders.all(|(other_id, other)| {
            !contains_node(voters, other_id)
                && is_learner(other, other_id)
                && voters & !model.get_required_reporters(other) == 0
        })
}

/// Whether a lost disk still counts as a fault, so that no node may be rolled back.
fn is_repairing_disk_loss(model: &RecoveryModel, state: &State) -> bool {
    if model.solo_rule.is_some_and(|rule| rule.adds_replacement) {
        return state.nodes[model.node_count - 1].log.get_last_position() < state.solo_entry;
    }
    let destroyed = model.select_nodes(state, |node| node.role == Role::Destroyed);
    model.allows_disk_loss && get_remaining_voters(model, state) & destroyed != 0
}

/// Returns the voters of the committed configuration and of every later one.
fn get_remaining_voters(model: &RecoveryModel, state: &State) -> NodeSet {
    let logs = (1..=model.max_term as usize).map(|term| get_committed_log(state, term));
    let log = logs.max_by_key(|log| log.len()).unwrap_or_default();
    let configurations = model
        .configurations
        .iter()
        .skip(log.list_membership_indexes().count());
    configurations.fold(0, |set, voters| set | voters)
}

pub(super) fn add_fault_actions(
    model: &RecoveryModel,
    state: &State,
    id: usize,
    actions: &mut Vec<Action>,
) {
    let node = &state.nodes[id];
    if state.restart_count < model.max_restarts {
        actions.push(Action::Restart { node: id });
    }
    let mut others_rolled_back =
        model.select_nodes(state, |other| other.is_rolled_back) & !(1 << id);
    if model.ignores_removed_nodes {
        others_rolled_back &= get_remaining_voters(model, state);
    }
    let has_other_fault = others_rolled_back != 0 || is_repairing_disk_loss(model, state);
    if state.rollback_count < model.max_rollbacks && (model.allows_overlap || !has_other_fault) {
        for term in 0..=node.term {
            // With membership changes, only the lowest term that each log allows is searched.
            let first_log_term = if model.configurations.len() > 1 {
                term
            } else {
                0
            };
            if first_log_term == 0 {
                actions.push(Action::RollBack {
                    node: id,
                    term,
                    log_term: 0,
                    length: 0,
                    applied_index: 0,
                });
            }
            for log_term in first_log_term.max(1)..=term {
                for length in 1..=node.acks[log_term as usize] {
                    let log = state.leader_logs[log_term as usize]
                        .unwrap_or_default()
                        .get_prefix(length);
                    let was_applied = |index: &u8| {
                        model.keeps_applied_index
                            && term == node.term
                            && *index <= node.applied_index
                            && node.log.starts_with(&log.get_prefix(*index))
                    };
                    let last_applied = log
                        .list_membership_indexes()
                        .next_back()
                        .filter(was_applied);
                    for applied_index in last_applied
                        .into_iter()
                        .chain([log.get_implied_applied_index()])
                    {
                        actions.push(Action::RollBack {
                            node: id,
                            term,
                            log_term,
                            length,
                            applied_index,
                        });
                    }
                }
            }
        }
    }
    let voters = model.get_applied_voters(node);
    let destroyed = model.select_nodes(state, |other| other.role == Role::Destroyed);
    if model.allows_disk_loss && destroyed == 0 && others_rolled_back == 0 {
        actions.push(Action::LoseDisk { node: id });
    }
    let Some(rule) = model.solo_rule else { return };
    let may_reconfigure = (!rule.checks_pending_change
        || model.get_possible_voters(node) == voters)
        && (!rule.checks_removal
            || model.get_required_reporters(node) == voters
            || node
                .log
                .list_membership_indexes()
                .any(|index| index > node.applied_index))
        && (!rule.checks_recovery || node.is_recovered());
    let reporters = state
        .nodes
        .iter()
        .filter(|other| other.role != Role::Destroyed);
    let term = reporters.map(|other| other.term).fold(node.term, u8::max) + 1;
    let is_within_limits = term <= model.max_term && node.log.len() < model.max_entries;
    if destroyed == 0 && contains_node(voters, id) {
        actions.push(Action::LoseDisk { node: id });
    } else if destroyed != 0 && voters == destroyed | 1 << id && may_reconfigure && is_within_limits
    {
        actions.push(Action::ReconfigureAlone { node: id, term });
    }
}
