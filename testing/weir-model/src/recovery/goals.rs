//! The safety and progress properties.

use super::RecoveryModel;
use super::bound::{can_end_round, end_round, receive_reports, start_node};
use super::log::{Log, NodeSet, contains_node, has_majority};
use super::state::{Node, Role, State};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Goal {
    /// All of `UniqueLeader`, `Durability` and `FreshRead`.
    Safety,
    UniqueLeader,
    Durability,
    FreshRead,
    /// A commit stays reachable if any `dead_count` voters stop permanently in any state.
    Progress {
        dead_count: u32,
    },
    /// A commit stays reachable if a minority stops permanently once no hub is waiting.
    ProgressAfterReports,
    /// A commit stays reachable if all voters are up, or a majority is up and recovered.
    ConditionalProgress,
}

pub(super) fn get_committed_log(state: &State, term: usize) -> Log {
    state.leader_logs[term]
        .unwrap_or_default()
        .get_prefix(state.commit_indexes[term])
}

fn is_durable(model: &RecoveryModel, state: &State) -> bool {
    (1..=model.max_term as usize).all(|term| {
        let committed = get_committed_log(state, term);
        state.leader_logs[term..]
            .iter()
            .flatten()
            .all(|log| log.starts_with(&committed))
    })
}

fn are_reads_fresh(model: &RecoveryModel, state: &State) -> bool {
    !state
        .nodes
        .iter()
        .any(|node| has_majority(node.stale_read_acks, model.get_applied_voters(node)))
}

/// Whether the `live` voters can commit, given unbounded terms and no further fault.
fn can_commit(model: &RecoveryModel, state: &State, live: NodeSet) -> bool {
    let mut state = state.clone();
    let mut live_ids = (0..model.node_count).filter(|id| contains_node(live, *id));
    for id in live_ids.clone() {
        if model.rule.repeats_request
            && !state.nodes[id].is_recovered()
            && live == model.configurations[0]
        {
            start_node(model, &mut state, id);
        }
        for _round in 0..3 {
            receive_reports(model, &mut state, id, live);
            let node = &mut state.nodes[id];
            if node
                .wait
                .is_some_and(|wait| can_end_round(model, &wait, id))
            {
                end_round(model, node, id);
            }
        }
    }
    live_ids.any(|id| {
        let node = &state.nodes[id];
        let last = node.log.get_last_position();
        let followers = model.select_nodes(&state, |other| model.accepts_leader(other, node.term));
        let grants = model.select_nodes(&state, |other| {
            model.accepts_candidate(other, u8::MAX, last, false)
        });
        let voters = model.configurations[0];
        (node.role == Role::Leader && has_majority(followers & live, voters))
            || (contains_node(grants, id) && has_majority(grants & live, voters))
    })
}

fn is_available(model: &RecoveryModel, state: &State) -> bool {
    let voters = model.configurations[0];
    let recovered = model.select_nodes(state, Node::is_recovered);
    let waiting = model.select_nodes(state, |node| node.wait.is_some());
    let requires_progress = |live: &NodeSet| match model.goal {
        Goal::Progress { dead_count } => (voters & !live).count_ones() == dead_count,
        Goal::ProgressAfterReports => waiting == 0 && has_majority(*live, voters),
        _ => *live == voters || has_majority(live & recovered, voters),
    };
    (1..=voters)
        .filter(requires_progress)
        .all(|live| can_commit(model, state, live))
}

pub(super) fn meets_goal(model: &RecoveryModel, state: &State) -> bool {
    match model.goal {
        Goal::Safety => {
            !state.has_duplicate_leader && is_durable(model, state) && are_reads_fresh(model, state)
        }
        Goal::UniqueLeader => !state.has_duplicate_leader,
        Goal::Durability => is_durable(model, state),
        Goal::FreshRead => are_reads_fresh(model, state),
        Goal::Progress { .. } | Goal::ProgressAfterReports | Goal::ConditionalProgress => {
            is_available(model, state)
        }
    }
}
