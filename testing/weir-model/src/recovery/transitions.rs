//! The effect of each action.

use super::RecoveryModel;
use super::actions::Action;
use super::bound::{
    end_round, finish_wait, finish_with_reports, receive_report, receive_reports, start_node,
};
use super::log::{NodeSet, Position, contains_node, has_majority};
use super::state::{Node, Role, State};

pub(super) fn apply_action(
    model: &RecoveryModel,
    previous: &State,
    action: Action,
) -> Option<State> {
    let mut state = previous.clone();
    match action {
        Action::Campaign { node: id, term } => {
            let node = &mut state.nodes[id];
            node.term = term;
            node.vote = 1 << id;
            node.role = Role::Candidate;
            let request = &mut node.vote_requests[term as usize];
            *request = (*request).max(Some(node.log.get_last_position()));
        }
        Action::Vote {
            node,
            candidate,
            term,
        } => {
            let node = &mut state.nodes[node];
            node.raise_term(term);
            node.vote = 1 << candidate;
            node.grants[term as usize] |= 1 << candidate;
        }
        Action::LearnTerm { node, term } => state.nodes[node].raise_term(term),
        Action::Propose { leader } => {
            append_entry(&mut state, leader, 0);
        }
        Action::ProposeVoters { leader, voters } => {
            append_entry(&mut state, leader, voters);
        }
        Action::ProposeBarrier { leader, node } => {
            state.nodes[node].wait.as_mut()?.barrier = append_entry(&mut state, leader, 0);
        }
        Action::Accept { node, term, length } => {
            let entries = state.leader_logs[term as usize]?.get_prefix(length);
            let node = &mut state.nodes[node];
            node.raise_term(term);
            node.role = Role::Follower;
            if !node.log.starts_with(&entries) {
                if !entries.starts_with(&node.log.get_prefix(node.applied_index)) {
                    return None;
                }
                node.log = entries;
            }
            node.applied_index = node.applied_index.max(entries.get_implied_applied_index());
            node.acks[term as usize] = node.acks[term as usize].max(length);
        }
        Action::ApplyVoters { node, index } => state.nodes[node].applied_index = index,
        Action::Restart { node } => {
            state.restart_count += 1;
            start_node(model, &mut state, node);
        }
        Action::RollBack {
            node: id,
            term,
            log_term,
            length,
            applied_index,
        } => {
            state.rollback_count += 1;
            let log = state.leader_logs[log_term as usize]
                .unwrap_or_default()
                .get_prefix(length);
            let node = &mut state.nodes[id];
            if model.rule.limits_term_lead {
                node.lost_term = node.lost_term.max(node.term);
            }
            node.term = term;
            node.vote = 0;
            node.log = log;
            node.is_rolled_back = true;
            node.applied_index = applied_index;
            start_node(model, &mut state, id);
        }
        Action::Report { node, reporter } => {
            receive_reports(model, &mut state, node, 1 << reporter)
        }
        Action::ReplayReport { node, reporter } => {
            receive_report(
                model,
                &mut state.nodes[node],
                node,
                &Node::default(),
                reporter,
            );
        }
        Action::ReplaceBound { node } => {
            let positions = state
                .nodes
                .iter()
                .map(|other| other.log.get_last_position());
            state.nodes[node].bound = positions.max()?.min(previous.nodes[node].bound);
        }
        Action::LowerBound { node } => {
            let voters = model.get_applied_voters(&state.nodes[node]);
            let intact_voters =
                state.nodes.iter().enumerate().filter(|(id, other)| {
                    contains_node(voters, *id) && other.role != Role::Destroyed
                });
            state.nodes[node].bound = intact_voters
                .map(|(_, other)| other.log.get_last_position())
                .max()?;
        }
        Action::LearnBarrier { node: id } => {
            let node = &mut state.nodes[id];
            node.bound = node.wait?.barrier;
            node.bound_term = node.bound.0;
            finish_wait(model, node, id);
        }
        Action::WaiveReport { node } => finish_with_reports(model, &mut state.nodes[node], node),
        Action::EndRound { node } => end_round(model, &mut state.nodes[node], node),
        Action::LoseDisk { node } => state.nodes[node].role = Role::Destroyed,
        Action::ReconfigureAlone { node: id, term } => {
            let node = &mut state.nodes[id];
            node.term = term;
            node.vote = 1 << id;
            node.role = Role::Leader;
            state.has_duplicate_leader |= state.leader_logs[node.term as usize].is_some();
            let mut voters = 1 << id;
            if model.solo_rule.is_some_and(|rule| rule.adds_replacement) {
                voters |= 1 << (model.node_count - 1);
            }
            let position = append_entry(&mut state, id, voters);
            state.nodes[id].applied_index = position.1;
            state.solo_entry = position;
            state.commit_indexes[position.0 as usize] = position.1;
        }
    }
    count_responses(model, &mut state);
    discard_obsolete_state(model, &mut state);
    (state != *previous).then_some(state)
}

fn append_entry(state: &mut State, leader: usize, voters: NodeSet) -> Position {
    let node = &mut state.nodes[leader];
    node.log.push_entry(node.term, voters);
    node.acks[node.term as usize] = node.log.len();
    state.leader_logs[node.term as usize] = Some(node.log);
    node.log.get_last_position()
}

/// Completes every election, commit and stale read for which enough responses exist.
fn count_responses(model: &RecoveryModel, state: &mut State) {
    for id in 0..model.node_count {
        let node = state.nodes[id];
        let (term, voters) = (node.term as usize, model.get_applied_voters(&node));
        if node.role == Role::Candidate {
            let grants = model.select_nodes(state, |other| contains_node(other.grants[term], id));
            let needs_all_votes = model.rule.learner_needs_all_votes && !contains_node(voters, id);
            if has_majority(grants | 1 << id, voters) && (!needs_all_votes || voters & !grants == 0)
            {
                state.nodes[id].role = Role::Leader;
                state.has_duplicate_leader |= state.leader_logs[term].is_some();
                state.leader_logs[term] = Some(node.log);
            }
        } else if node.role == Role::Leader {
            for index in state.commit_indexes[term] + 1..=node.log.len() {
                let acks = model.select_nodes(state, |other| other.acks[term] >= index);
                if node.log.get_term(index) == node.term && has_majority(acks, voters) {
                    state.commit_indexes[term] = index;
                }
            }
        }
    }
    let highest_commit = state.commit_indexes.into_iter().max().unwrap_or(0);
    for id in 0..model.node_count {
        let Node {
            term,
            role,
            stale_read_acks,
            ..
        } = state.nodes[id];
        let is_stale = (1..highest_commit).contains(&state.commit_indexes[term as usize]);
        state.nodes[id].stale_read_acks = if role == Role::Leader && is_stale {
            stale_read_acks | model.select_nodes(state, |other| model.accepts_leader(other, term))
        } else {
            0
        };
    }
}

pub(super) fn discard_campaign(nodes: &mut [Node], candidate: usize, term: usize) {
    if nodes[candidate].vote_requests[term].take().is_some() {
        for node in nodes {
            node.grants[term] &= !(1 << candidate);
        }
    }
}

/// Clears bounds that were reached, and messages that no node can count any more.
fn discard_obsolete_state(model: &RecoveryModel, state: &mut State) {
    let nodes = &mut state.nodes[..model.node_count];
    for node in nodes.iter_mut() {
        if node.is_recovered() {
            node.bound = (0, 0);
            node.is_rolled_back = false;
        }
        if node.term >= node.lost_term {
            node.lost_term = 0;
        }
        let has_voted = node.term == node.bound_term && node.vote != 0;
        if node.wait.is_none() && (node.term > node.bound_term || has_voted) {
            node.bound_term = 0;
        }
    }
    // A later rollback chooses among the acknowledged logs, and can revive an old campaign.
    let may_roll_back = state.rollback_count < model.max_rollbacks;
    for term in 1..=model.max_term {
        let has_leader = nodes
            .iter()
            .any(|node| node.role == Role::Leader && node.term == term);
        for id in 0..nodes.len() {
            let node = &mut nodes[id];
            if !has_leader && !may_roll_back {
                node.acks[term as usize] = 0;
            }
            let has_ended = node.term > term || (node.term == term && node.role != Role::Candidate);
            if has_ended && (model.rule.checks_vote_nonce || !may_roll_back) {
                discard_campaign(nodes, id, term as usize);
            }
        }
    }
}
