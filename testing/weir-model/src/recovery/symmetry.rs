//! Symmetry reduction: states that differ only in the names of their nodes are searched once.

use stateright::{Model, Property};

use super::actions::Action;
use super::goals::meets_goal;
use super::log::{NodeSet, contains_node};
use super::state::State;
use super::{MAX_NODES, RecoveryModel};

/// A [`RecoveryModel`] with symmetry reduction. Node indexes in its traces change at every step.
pub(crate) struct SymmetricModel(pub(crate) RecoveryModel);

impl Model for SymmetricModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        assert!(
            self.0.solo_rule.is_none(),
            "a solo rule gives the last node a role of its own"
        );
        self.0.init_states()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.0.actions(state, actions);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = self.0.next_state(previous, action)?;
        sort_nodes(&self.0, &mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("goal", |model: &Self, state| {
            meets_goal(&model.0, state)
        })]
    }
}

/// Renames the nodes in a canonical order. A node takes only the name of one that votes in the same configurations.
fn sort_nodes(model: &RecoveryModel, state: &mut State) {
    let original = state.nodes;
    let mut new_ids = [0, 1, 2, 3, 4];
    new_ids[..model.node_count].sort_by_key(|id| model.get_voter_class(*id));
    let mut old_ids = new_ids;
    old_ids[..model.node_count].sort_by_key(|id| {
        let node = &original[*id];
        let is_reporter = original.iter().any(|other| {
            other
                .wait
                .is_some_and(|wait| contains_node(wait.reporters, *id))
        });
        let messages = (
            node.acks,
            node.vote_requests,
            node.grants.map(|set| set != 0),
        );
        let recovery = (
            node.wait.is_some(),
            node.bound_term,
            node.bound,
            is_reporter,
        );
        (
            model.get_voter_class(*id),
            node.role,
            node.term,
            node.log,
            node.applied_index,
            node.vote != 0,
            messages,
            recovery,
        )
    });
    let mut order = [0; MAX_NODES];
    for (new_id, old_id) in new_ids.into_iter().zip(old_ids) {
        order[new_id] = old_id;
    }
    let rename = |set: NodeSet| match set {
        0 => 0,
        _ => (0..MAX_NODES).fold(0, |new, id| new | (set >> order[id] & 1) << id),
    };
    for (node, old_id) in state.nodes.iter_mut().zip(order) {
        *node = original[old_id];
        node.vote = rename(node.vote);
        node.stale_read_acks = rename(node.stale_read_acks);
        node.grants = node.grants.map(rename);
        if let Some(wait) = &mut node.wait {
            wait.reporters = rename(wait.reporters);
        }
    }
}
