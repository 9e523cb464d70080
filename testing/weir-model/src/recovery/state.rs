//! The state of the nodes, and of the messages that they have sent.

use super::log::{Log, NodeSet, Position};
use super::{MAX_NODES, TERM_SLOTS};

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    Destroyed,
}

/// The volatile state of a hub that has no bound yet.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Wait {
    pub(super) reporters: NodeSet,
    pub(super) voters: NodeSet,
    pub(super) reported_leader_term: u8,
    pub(super) second_round_term: u8,
    /// Whether the node's log, or one that was reported in this round, has too few voters for two rounds.
    pub(super) has_small_configuration: bool,
    pub(super) barrier: Position,
    /// The highest reported term and last position of each voter class. They are kept only if the voters can change.
    pub(super) reports: [(u8, Position); MAX_NODES],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Node {
    pub(super) term: u8,
    pub(super) vote: NodeSet,
    pub(super) log: Log,
    /// The index of the applied membership entry, or 0 for the initial configuration.
    pub(super) applied_index: u8,
    pub(super) role: Role,
    pub(super) wait: Option<Wait>,
    pub(super) bound_term: u8,
    pub(super) bound: Position,
    /// History variable: the node was rolled back and has not reached its bound since.
    pub(super) is_rolled_back: bool,
    /// The term before a rollback, which a pre-vote response in flight may still attest.
    pub(super) lost_term: u8,
    /// Nodes that could acknowledge a heartbeat after this leader's commit index became stale.
    pub(super) stale_read_acks: NodeSet,
    /// Sent messages by term: the newest vote request, the granted candidates, the highest ack.
    pub(super) vote_requests: [Option<Position>; TERM_SLOTS],
    pub(super) grants: [NodeSet; TERM_SLOTS],
    pub(super) acks: [u8; TERM_SLOTS],
}

impl Node {
    pub(super) fn is_recovered(&self) -> bool {
        self.wait.is_none() && self.log.get_last_position() >= self.bound
    }

    pub(super) fn raise_term(&mut self, term: u8) {
        if term > self.term {
            self.term = term;
            self.vote = 0;
            self.role = Role::Follower;
        }
    }
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub(crate) struct State {
    pub(super) nodes: [Node; MAX_NODES],
    /// By term. Every prefix of a leader's log is an append message in flight.
    pub(super) leader_logs: [Option<Log>; TERM_SLOTS],
    pub(super) commit_indexes: [u8; TERM_SLOTS],
    /// The entry of `ReconfigureAlone`. The lost disk counts as a fault until the new voter has it.
    pub(super) solo_entry: Position,
    pub(super) restart_count: u8,
    pub(super) rollback_count: u8,
    pub(super) has_duplicate_leader: bool,
}
