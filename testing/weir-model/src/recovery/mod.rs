//! Raft with restarts, disk rollbacks, membership changes and a recovery [`Rule`].
//!
//! A sent message stays deliverable forever, to any incarnation of its receiver, which covers loss,
//! duplication and reordering. Elections, commits and reads complete as soon as enough responses
//! exist, which is the worst case for safety. As in `raft` 0.7.0, a configuration takes effect when
//! it is applied, and a learner answers vote requests.

mod actions;
mod bound;
mod checks;
mod goals;
mod log;
mod rule;
mod silent_voter_checks;
mod state;
mod symmetry;
mod transitions;

use stateright::{Model, Property};

use self::actions::{Action, add_fault_actions, add_raft_actions, add_recovery_actions};
pub(crate) use self::checks::run_checks;
use self::goals::{Goal, meets_goal};
use self::log::{Log, NodeSet, Position, contains_node};
use self::rule::{Rule, SoloRule};
use self::state::{Node, Role, State};

const MAX_NODES: usize = 5;
const TERM_SLOTS: usize = 7;
const MAX_ENTRIES: usize = 6;

#[derive(Clone, Debug)]
pub(crate) struct RecoveryModel {
    pub(crate) rule: Rule,
    pub(crate) goal: Goal,
    pub(crate) node_count: usize,
    /// The initial voters, then each configuration that leaders may propose, in order.
    pub(crate) configurations: Vec<NodeSet>,
    pub(crate) max_term: u8,
    pub(crate) max_entries: u8,
    pub(crate) max_restarts: u8,
    pub(crate) max_rollbacks: u8,
    /// A node may be rolled back before another rolled-back node has recovered.
    pub(crate) allows_overlap: bool,
    /// A rolled-back node that no later configuration lists does not keep another from being rolled back.
    pub(crate) ignores_removed_nodes: bool,
    /// No hub recovers before the dead voters stop, so that all restarts are simultaneous.
    pub(crate) defers_recovery: bool,
    /// A rollback may keep the applied index while it drops later entries. This over-approximates
    /// real snapshots, so a counterexample that uses it needs confirming without it.
    pub(crate) keeps_applied_index: bool,
    /// Node 0 starts as the leader of term 1.
    pub(crate) has_initial_leader: bool,
    /// One node may lose its disk, after which the others waive its report.
    pub(crate) allows_disk_loss: bool,
    pub(crate) solo_rule: Option<SoloRule>,
}

impl RecoveryModel {
    /// Creates a safety check with fixed membership and one rollback.
    pub(crate) fn new(rule: Rule, node_count: usize, max_term: u8, max_entries: u8) -> Self {
        assert!(node_count <= MAX_NODES && (max_term as usize) < TERM_SLOTS);
        assert!(max_entries as usize <= MAX_ENTRIES);
        RecoveryModel {
            rule,
            goal: Goal::Safety,
            node_count,
            configurations: vec![(1 << node_count) - 1],
            max_term,
            max_entries,
            max_restarts: 0,
            max_rollbacks: 1,
            allows_overlap: false,
            ignores_removed_nodes: false,
            defers_recovery: false,
            keeps_applied_index: true,
            has_initial_leader: false,
            allows_disk_loss: false,
            solo_rule: None,
        }
    }

    pub(crate) fn with_goal(self, goal: Goal) -> Self {
        Self { goal, ..self }
    }

    pub(crate) fn with_faults(self, max_rollbacks: u8, max_restarts: u8) -> Self {
        Self {
            max_rollbacks,
            max_restarts,
            ..self
        }
    }

    pub(crate) fn with_overlap(self) -> Self {
        Self {
            allows_overlap: true,
            ..self
        }
    }

    pub(crate) fn with_disk_loss(self) -> Self {
        Self {
            allows_disk_loss: true,
            ..self
        }
    }

    pub(crate) fn with_initial_leader(self) -> Self {
        Self {
            has_initial_leader: true,
            ..self
        }
    }

    pub(crate) fn with_configurations(self, configurations: &[NodeSet]) -> Self {
        Self {
            configurations: configurations.to_vec(),
            ..self.with_initial_leader()
        }
    }

    pub(crate) fn with_solo_rule(self, solo_rule: SoloRule) -> Self {
        Self {
            solo_rule: Some(solo_rule),
            ..self
        }
    }

    fn select_nodes(&self, state: &State, predicate: impl Fn(&Node) -> bool) -> NodeSet {
        (0..self.node_count).fold(0, |set, id| {
            set | u8::from(predicate(&state.nodes[id])) << id
        })
    }

    /// Returns the lowest node that votes in the same configurations as the node `id`.
    fn get_voter_class(&self, id: usize) -> usize {
        let is_equivalent = |other: &usize| {
            let mut configurations = self.configurations.iter();
            configurations.all(|set| contains_node(*set, id) == contains_node(*set, *other))
        };
        (0..id).find(is_equivalent).unwrap_or(id)
    }

    fn get_applied_voters(&self, node: &Node) -> NodeSet {
        match node.applied_index {
            0 => self.configurations[0],
            index => node.log.get_voters(index),
        }
    }

    /// Returns the voters of the applied configuration and of every later one in the log.
    fn get_possible_voters(&self, node: &Node) -> NodeSet {
        (node.applied_index + 1..=node.log.len())
            .fold(self.get_applied_voters(node), |set, index| {
                set | node.log.get_voters(index)
            })
    }

    /// Whether the applied configuration, the one before it or a later one has too few voters for two rounds.
    fn has_small_configuration(&self, node: &Node) -> bool {
        let Some(min_voter_count) = self.rule.min_voters_for_two_rounds else {
            return false;
        };
        let earlier_node = undo_last_configuration(node);
        let later_indexes = node.log.list_membership_indexes();
        later_indexes
            .filter(|index| *index > earlier_node.applied_index)
            .map(|index| node.log.get_voters(index))
            .chain([self.get_applied_voters(&earlier_node)])
            .any(|voters| voters.count_ones() < min_voter_count)
    }

    fn get_required_reporters(&self, node: &Node) -> NodeSet {
        let earlier_node = undo_last_configuration(node);
        // Only `ReconfigureAlone` changes two voters at once, and nobody waits for the one that it replaces.
        let changed_voters = self.get_applied_voters(&earlier_node) ^ self.get_applied_voters(node);
        if self.rule.counts_removed_voters && changed_voters.count_ones() <= 1 {
            self.get_possible_voters(&earlier_node)
        } else {
            self.get_possible_voters(node)
        }
    }

    fn accepts_leader(&self, node: &Node, term: u8) -> bool {
        node.role != Role::Destroyed
            && node.term <= term
            && !(node.wait.is_some() && self.rule.drops_messages_while_waiting)
    }

    fn accepts_candidate(&self, node: &Node, term: u8, last: Position, is_self: bool) -> bool {
        let checks_log = if is_self {
            self.rule.checks_own_log
        } else {
            self.rule.checks_vote_log
        };
        node.role != Role::Destroyed
            && node.wait.is_none()
            && last >= node.log.get_last_position()
            && (!self.rule.checks_vote_term || term > node.bound_term)
            && (!checks_log || last >= node.bound)
    }
}

/// Returns `node` as it was before it applied its configuration.
fn undo_last_configuration(node: &Node) -> Node {
    let applied_log = node.log.get_prefix(node.applied_index);
    Node {
        applied_index: applied_log.get_implied_applied_index(),
        ..*node
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        if self.has_initial_leader {
            for node in &mut state.nodes[..self.node_count] {
                node.term = 1;
                node.vote = 1;
            }
            state.nodes[0].role = Role::Leader;
            state.leader_logs[1] = Some(Log::default());
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // `leader_logs` cannot represent two leaders of one term, so such a state is terminal.
        if state.has_duplicate_leader {
            return;
        }
        for id in (0..self.node_count).filter(|id| state.nodes[*id].role != Role::Destroyed) {
            add_raft_actions(self, state, id, actions);
            if !self.defers_recovery {
                add_recovery_actions(self, state, id, actions);
            }
            add_fault_actions(self, state, id, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        transitions::apply_action(self, previous, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("goal", meets_goal)]
    }
}
