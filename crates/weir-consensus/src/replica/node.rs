//! The library's node, with the restrictions of I12, deterministic timers, and repairs for rolled-back followers.

use std::ops::Range;

use raft::prelude::{ConfChange, ConfChangeType, EntryType, Message, MessageType};
use raft::{Config, GetEntriesContext, INVALID_ID, RawNode, StateRole};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Leadership;
use crate::bound::LowerBound;
use crate::formation::FOUNDING_INDEX;
use crate::log::Log;
use crate::message::LogSummary;
use crate::state::{Command, Configuration, LogPosition, RaftId, ReplicatedState};

const HEARTBEAT_TICK_COUNT: usize = 3;
/// A follower ignores candidates for this long after a message from its leader. It is below the shortest election
/// timeout, because the hubs' ticks are not in phase.
const LEASE_TICK_COUNT: usize = 10;
const ELECTION_TICK_COUNTS: Range<usize> = 12..18;
/// The election timeout doubles with each term that elects no leader, this many times at most. An election takes two
/// fsyncs in sequence, so on a slow disk none would finish within the first timeout.
const MAX_BACKOFF_EXPONENT: u64 = 4;
/// A term without a leader lasts at least this many flushes of the log: two for an election, and a random rest, so that
/// the next candidates start more than a flush apart.
const ELECTION_FLUSH_COUNTS: Range<usize> = 3..9;
const MAX_APPEND_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BoundState {
    /// The node drops all Raft messages.
    Unknown,
    /// The node does not campaign, and votes only for logs that reach this position.
    Below(LogPosition),
    Reached,
}

pub(crate) struct Node {
    pub(super) raw: RawNode<Log>,
    pub(super) nonce: u64,
    bound: BoundState,
    random: ChaCha8Rng,
    election_tick_count: usize,
    /// The last term in which the node knew a leader, or the term of its lower bound.
    last_leader_term: u64,
    /// The granted votes or pre-votes of one round, while the node is a candidate and no voter.
    held_votes: Vec<Message>,
}

impl Node {
    pub(super) fn new(log: Log, bound: BoundState, nonce: u64) -> Self {
        let config = Config {
            id: log.raft_id,
            applied: log.state.position.index,
            heartbeat_tick: HEARTBEAT_TICK_COUNT,
            election_tick: LEASE_TICK_COUNT,
            max_election_tick: usize::MAX,
            max_size_per_msg: MAX_APPEND_BYTES,
            pre_vote: true,
            check_quorum: true,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self {
            last_leader_term: log.hard_state.term,
            raw: RawNode::new(&config, log, &logger).expect("the settings and the log are valid"),
            nonce,
            bound,
            random: ChaCha8Rng::seed_from_u64(nonce),
            election_tick_count: ELECTION_TICK_COUNTS.end,
            held_votes: Vec::new(),
        }
    }

    pub(crate) fn get_id(&self) -> RaftId {
        self.raw.raft.id
    }

    pub(crate) fn get_epoch(&self) -> u64 {
        self.raw.store().epoch
    }

    pub(crate) fn get_log(&self) -> &Log {
        self.raw.store()
    }

    pub(crate) fn get_state(&self) -> &ReplicatedState {
        &self.raw.store().state
    }

    pub(crate) fn get_bound(&self) -> BoundState {
        self.bound
    }

    pub(super) fn get_last_position(&self) -> LogPosition {
        let log = &self.raw.raft.raft_log;
        LogPosition {
            term: log.last_term(),
            index: log.last_index(),
        }
    }

    /// Returns the current term if the node is its leader.
    pub(super) fn get_leadership(&self) -> Option<Leadership> {
        (self.raw.raft.state == StateRole::Leader).then(|| Leadership {
            epoch: self.get_epoch(),
            term: self.raw.raft.term,
        })
    }

    pub(super) fn is_transferring(&self) -> bool {
        self.raw.raft.lead_transferee.is_some()
    }

    pub(super) fn get_matched_index(&self, id: RaftId) -> u64 {
        let progress = self.raw.raft.prs().get(id);
        progress.map_or(0, |progress| progress.matched)
    }

    /// Returns the configurations of the unapplied entries. No snapshot may be waiting for a `Ready`.
    pub(super) fn list_pending_configurations(&self) -> Vec<Configuration> {
        let first_index = self.get_state().position.index + 1;
        let log = &self.raw.raft.raft_log;
        let entries = log.entries(first_index, None, GetEntriesContext::empty(false));
        let mut configurations = Vec::new();
        for entry in entries.expect("unapplied entries are not compacted") {
            if entry.entry_type == EntryType::EntryConfChange
                && let Command::Configure(configuration) = Command::from_entry(&entry)
            {
                configurations.push(configuration);
            }
        }
        configurations
    }

    /// Describes the log with its unflushed entries, since a leader sends entries before it has flushed them.
    pub(crate) fn summarize_log(&self) -> LogSummary {
        let state = self.get_state();
        let mut summary = LogSummary {
            epoch: self.get_epoch(),
            term: self.raw.raft.term,
            last_position: self.get_last_position(),
            is_established: self.raw.raft.raft_log.committed > FOUNDING_INDEX,
            required_reporters: state.previous_voters.clone(),
            learners: state.configuration.learners.clone(),
        };
        summary
            .required_reporters
            .extend(state.configuration.voters.clone());
        for configuration in self.list_pending_configurations() {
            summary.required_reporters.extend(configuration.voters);
            summary.learners.extend(configuration.learners);
        }
        summary
    }

    /// Returns the fewest voters of the applied configuration, of the one before it and of any after it.
    pub(crate) fn get_min_voter_count(&self) -> usize {
        let state = self.get_state();
        let pending_configurations = self.list_pending_configurations();
        let later_counts = pending_configurations.iter().map(|next| next.voters.len());
        // A group's first configuration has none before it.
        let previous_count = Some(state.previous_voters.len()).filter(|&count| count > 0);
        later_counts
            .chain(previous_count)
            .fold(state.configuration.voters.len(), usize::min)
    }

    /// Enters `term` as a follower, unless the node has reached it.
    pub(crate) fn raise_term(&mut self, term: u64) {
        if term > self.raw.raft.term {
            self.raw.raft.become_follower(term, INVALID_ID);
        }
    }

    pub(super) fn is_voter(&self) -> bool {
        self.raw.raft.promotable()
    }

    fn is_required_reporter(&self) -> bool {
        self.summarize_log()
            .required_reporters
            .contains_key(&self.get_id())
    }

    /// Adopts the first bound of this start, or the position of a later bound that is lower.
    pub(crate) fn adopt_bound(&mut self, bound: LowerBound) {
        match self.bound {
            BoundState::Unknown => {
                self.raise_term(bound.term);
                let raft = &mut self.raw.raft;
                // The node may have voted in this term before a rollback, so it must not vote in it again.
                if bound.term == raft.term && raft.vote == INVALID_ID {
                    raft.vote = raft.id;
                }
                self.last_leader_term = raft.term;
                self.bound = BoundState::Below(bound.position);
            }
            BoundState::Below(position) => {
                self.bound = BoundState::Below(position.min(bound.position))
            }
            BoundState::Reached => {}
        }
        self.update_bound();
    }

    fn update_bound(&mut self) {
        if matches!(self.bound, BoundState::Below(position) if self.get_last_position() >= position)
        {
            self.bound = BoundState::Reached;
        }
    }

    fn is_admitted(&self, message: &Message) -> bool {
        match message.msg_type {
            // The library rejects a request in the bound's term, which tells the candidate that term.
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let last_position = LogPosition {
                    term: message.log_term,
                    index: message.index,
                };
                !matches!(self.bound, BoundState::Below(position) if last_position < position)
            }
            // The library would count a pre-vote for the node's present term towards the next one.
            MessageType::MsgRequestPreVoteResponse
                if !message.reject && message.term != self.raw.raft.term + 1 =>
            {
                false
            }
            MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse => {
                *message.context == self.nonce.to_le_bytes()
            }
            MessageType::MsgTimeoutNow => self.bound == BoundState::Reached,
            // The library takes term 0 for a match with any index past the end of the log.
            MessageType::MsgAppend => message.log_term > 0,
            MessageType::MsgSnapshot => message.get_snapshot().get_metadata().term > 0,
            MessageType::MsgAppendResponse => message.index <= self.get_last_position().index,
            _ => true,
        }
    }

    /// Passes `message` to the library if the bound, which must be known, admits it. A vote echoes `sender_nonce`.
    pub(super) fn step_message(&mut self, mut message: Message, sender_nonce: u64) {
        if !self.is_admitted(&message) {
            return;
        }
        if is_vote_response(&message) && !message.reject && !self.is_voter() {
            return self.count_unanimous_vote(message);
        }
        if message.msg_type == MessageType::MsgHeartbeat {
            // The leader's commit index assumes entries that a rollback may have removed, or replaced with older ones.
            let last_position = self.get_last_position();
            let is_prefix = last_position.term == message.term;
            message.commit = if is_prefix {
                message.commit.min(last_position.index)
            } else {
                0
            };
        }
        let raft = &mut self.raw.raft;
        if message.msg_type == MessageType::MsgAppendResponse
            && message.reject
            && raft.state == StateRole::Leader
            && message.term == raft.term
            && let Some(progress) = raft.mut_prs().get_mut(message.from)
            && message.index <= progress.matched
        {
            // The follower has lost entries that it acknowledged, which the library would never send again.
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = message.index + 1;
        }
        let queued_count = raft.msgs.len();
        match self.raw.step(message) {
            Ok(()) | Err(raft::Error::StepPeerNotFound) => {}
            Err(error) => unreachable!("only proposals and local messages fail: {error}"),
        }
        let mut candidate_term = 0;
        for response in &mut self.raw.raft.msgs[queued_count..] {
            if response.msg_type == MessageType::MsgRequestPreVoteResponse && !response.reject {
                candidate_term = response.term - 1;
            }
            if is_vote_response(response) {
                response.context = sender_nonce.to_le_bytes().to_vec().into();
            }
        }
        // The pre-vote waits for this term's flush. So no candidate gets two terms ahead of what a majority has stored.
        self.raise_term(candidate_term);
        self.update_bound();
    }

    /// A restarted voter may not know that it must wait for this node's report, so the node needs every voter's vote.
    fn count_unanimous_vote(&mut self, vote: Message) {
        self.held_votes.retain(|held| {
            held.msg_type == vote.msg_type && held.term == vote.term && held.from != vote.from
        });
        self.held_votes.push(vote);
        let mut voters = self.get_state().configuration.voters.keys();
        if voters.all(|&id| self.held_votes.iter().any(|held| held.from == id)) {
            for vote in std::mem::take(&mut self.held_votes) {
                self.raw.raft.step(vote).expect("only proposals fail");
            }
        }
    }

    /// Advances the timers. A node that should not lead waits longer, so that it is elected only if no other can be.
    pub(super) fn advance_timers(&mut self, can_lead: bool, flush_tick_count: usize) {
        let raft = &mut self.raw.raft;
        if raft.leader_id != INVALID_ID {
            self.last_leader_term = raft.term;
        }
        if raft.election_elapsed == 0 {
            let failed_term_count = (raft.term - self.last_leader_term).saturating_sub(1);
            let exponent = failed_term_count.min(MAX_BACKOFF_EXPONENT)
                + u64::from(!can_lead || !raft.promotable());
            let Range { start, end } = ELECTION_TICK_COUNTS;
            self.election_tick_count = self.random.random_range(start << exponent..end << exponent);
        }
        if self.bound == BoundState::Reached {
            let mut tick_count = self.election_tick_count;
            if raft.term > self.last_leader_term {
                let flush_count =
                    ELECTION_FLUSH_COUNTS.start + tick_count % ELECTION_FLUSH_COUNTS.len();
                tick_count = tick_count.max(flush_count * flush_tick_count);
            }
            // The library draws its own timeout from the thread's generator, which no seed controls.
            raft.set_randomized_election_timeout(tick_count);
            raft.tick();
            // A voter that is being added or removed may alone hold the entries up to the others' bounds.
            if !raft.promotable() && raft.pass_election_timeout() && self.is_required_reporter() {
                self.raw.raft.election_elapsed = 0;
                self.raw.campaign().expect("a local message is valid");
            }
        } else if self.bound != BoundState::Unknown {
            // The node must not campaign, but its leader's lease must expire, or it would never vote.
            raft.election_elapsed += 1;
        }
    }

    /// Ends the node's leadership, if it has one, as the library does when no majority responds.
    pub(super) fn step_down(&mut self) {
        let raft = &mut self.raw.raft;
        if raft.state == StateRole::Leader {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    /// Skips most of the election timeout. Pre-votes keep the leader if the other voters still hear it.
    pub(super) fn expire_lease(&mut self) {
        let raft = &mut self.raw.raft;
        raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICK_COUNTS.start - 1);
    }

    /// Appends an entry to the leader's log without sending it, and returns its index.
    pub(super) fn append_command(&mut self, command: &Command) -> u64 {
        let raft = &mut self.raw.raft;
        assert_eq!(raft.state, StateRole::Leader);
        let is_appended = raft.append_entry(&mut [command.to_entry()]);
        assert!(is_appended, "the size of uncommitted entries is unlimited");
        raft.raft_log.last_index()
    }

    /// Gives the library the configuration that was just applied.
    pub(super) fn activate_configuration(&mut self) {
        let configuration = &self.raw.store().state.configuration;
        let mut changes = Vec::new();
        for &id in configuration.voters.keys() {
            changes.push((id, ConfChangeType::AddNode));
        }
        for &id in configuration.learners.keys() {
            changes.push((id, ConfChangeType::AddLearnerNode));
        }
        for (&id, _) in self.raw.raft.prs().iter() {
            if configuration.contains(id) {
                continue;
            }
            // A removed node may still have to lead, for which the library must track it.
            if id == self.get_id() {
                changes.push((id, ConfChangeType::AddLearnerNode));
            } else {
                changes.push((id, ConfChangeType::RemoveNode));
            }
        }
        for (node_id, change_type) in changes {
            let change = ConfChange {
                node_id,
                change_type,
                ..ConfChange::default()
            };
            let result = self.raw.apply_conf_change(&change);
            result.expect("a change of one node leaves a voter");
        }
    }
}

fn is_vote_response(message: &Message) -> bool {
    matches!(
        message.msg_type,
        MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse
    )
}
