//! How a node obtains its lower bound after a start.

use super::log::{NodeSet, contains_node, has_majority};
use super::rule::ReportQuorum;
use super::state::{Node, Role, State, Wait};
use super::transitions::discard_campaign;
use super::{RecoveryModel, TERM_SLOTS};

pub(super) fn start_node(model: &RecoveryModel, state: &mut State, id: usize) {
    if model.rule.checks_vote_nonce {
        for term in 0..TERM_SLOTS {
            discard_campaign(&mut state.nodes, id, term);
        }
    }
    let node = &mut state.nodes[id];
    node.role = Role::Follower;
    node.bound_term = 0;
    node.bound = (0, 0);
    let voters = if model.rule.uses_reported_voters {
        model.get_required_reporters(node)
    } else {
        model.get_applied_voters(node)
    };
    let must_wait = model.rule.report_quorum != ReportQuorum::NotRequired
        && (model.rule.applies_to_learners || contains_node(voters, id));
    node.wait = must_wait.then_some(Wait {
        voters,
        has_small_configuration: model.has_small_configuration(node),
        ..Wait::default()
    });
    check_report_quorum(model, node, id);
}

pub(super) fn receive_report(
    model: &RecoveryModel,
    node: &mut Node,
    id: usize,
    reporter: &Node,
    reporter_id: usize,
) {
    let Some(wait) = &mut node.wait else { return };
    let last = reporter.log.get_last_position();
    wait.reporters |= 1 << reporter_id;
    wait.has_small_configuration |= model.has_small_configuration(reporter);
    if model.configurations.len() > 1 {
        let (term, position) = &mut wait.reports[model.get_voter_class(reporter_id)];
        *term = reporter.term.max(*term);
        *position = last.max(*position);
    }
    if model.rule.uses_reported_voters && last > node.bound.max(node.log.get_last_position()) {
        wait.voters = model.get_required_reporters(reporter);
    }
    if model.rule.report_quorum == ReportQuorum::HalfWithLeader && reporter.role == Role::Leader {
        wait.reported_leader_term = wait.reported_leader_term.max(reporter.term);
    }
    node.bound_term = node.bound_term.max(reporter.term);
    node.bound = node.bound.max(last);
    check_report_quorum(model, node, id);
}

pub(super) fn receive_reports(
    model: &RecoveryModel,
    state: &mut State,
    id: usize,
    reporters: NodeSet,
) {
    for reporter_id in (0..model.node_count).filter(|other| *other != id) {
        if contains_node(reporters, reporter_id) {
            let term = state.nodes[id]
                .wait
                .map_or(0, |wait| wait.second_round_term);
            state.nodes[reporter_id].raise_term(term);
            let reporter = state.nodes[reporter_id];
            receive_report(model, &mut state.nodes[id], id, &reporter, reporter_id);
        }
    }
}

fn check_report_quorum(model: &RecoveryModel, node: &mut Node, id: usize) {
    let Some(wait) = node.wait else { return };
    let has_half =
        (wait.reporters & wait.voters).count_ones() >= wait.voters.count_ones().div_ceil(2);
    let is_complete = match model.rule.report_quorum {
        ReportQuorum::NotRequired => true,
        ReportQuorum::MajorityWithSelf => has_majority(wait.reporters | 1 << id, wait.voters),
        ReportQuorum::Half => has_half,
        ReportQuorum::HalfWithLeader => {
            has_half && wait.reported_leader_term == node.bound_term.max(1)
        }
        ReportQuorum::HalfTwice if has_half && wait.second_round_term == 0 => {
            node.wait = Some(Wait {
                reporters: 0,
                second_round_term: node.bound_term + 1,
                ..wait
            });
            node.bound = (0, 0);
            false
        }
        ReportQuorum::HalfTwice => has_half,
        ReportQuorum::All => wait.voters & !(wait.reporters | 1 << id) == 0,
        ReportQuorum::Disabled => false,
    };
    if is_complete {
        finish_with_reports(model, node, id);
    }
}

/// Whether the node `id` lacks the report of exactly one voter, and may go on without it.
pub(super) fn can_end_round(model: &RecoveryModel, wait: &Wait, id: usize) -> bool {
    model.rule.min_voters_for_two_rounds.is_some()
        && !wait.has_small_configuration
        && (wait.voters & !(wait.reporters | 1 << id)).count_ones() == 1
}

/// Ends the first round, of which only the highest term is kept, or ends the second and the wait.
pub(super) fn end_round(model: &RecoveryModel, node: &mut Node, id: usize) {
    let Some(wait) = node.wait else { return };
    if wait.second_round_term > 0 || !model.rule.needs_second_round {
        return finish_with_reports(model, node, id);
    }
    let terms = wait.reports.iter().enumerate();
    let term = if model.configurations.len() > 1 {
        terms
            .filter(|(reporter_id, _)| contains_node(wait.voters, *reporter_id))
            .fold(0, |highest, (_, (term, _))| highest.max(*term))
    } else {
        node.bound_term
    };
    node.wait = Some(Wait {
        voters: model.get_required_reporters(node),
        second_round_term: term.max(node.term) + 1,
        barrier: wait.barrier,
        ..Wait::default()
    });
    node.bound_term = 0;
    node.bound = (0, 0);
}

/// Ends the wait. The reports of hubs that turned out not to be voters do not count.
pub(super) fn finish_with_reports(model: &RecoveryModel, node: &mut Node, id: usize) {
    if let Some(wait) = node.wait
        && model.configurations.len() > 1
    {
        node.bound_term = 0;
        node.bound = (0, 0);
        for (reporter_id, (term, last)) in wait.reports.into_iter().enumerate() {
            if contains_node(wait.voters, reporter_id) {
                node.bound_term = node.bound_term.max(term);
                node.bound = node.bound.max(last);
            }
        }
    }
    finish_wait(model, node, id);
}

pub(super) fn finish_wait(model: &RecoveryModel, node: &mut Node, id: usize) {
    node.wait = None;
    if model.rule.raises_term {
        node.raise_term(node.bound_term);
    }
    if model.rule.stores_vote && node.term == node.bound_term && node.vote == 0 {
        node.vote = 1 << id;
    }
}
