//! A hub's part in one group: it connects the Raft node to the network, the log file and the host.

mod contacts;
mod delay;
mod durability;
mod leader;
mod node;
mod reads;
mod reconfiguration;
mod two_voters;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::Ready;
use raft::prelude::{Entry, Message as RaftMessage, MessageType};
use weir_protocol::TipPosition;
use weir_store::StoreError;

use self::contacts::Contacts;
use self::delay::DelayQueue;
use self::durability::{Batch, FlushQueue};
use self::leader::Leader;
pub(crate) use self::node::BoundState;
use self::node::Node;
pub(crate) use self::two_voters::replace_other_voter;
use crate::flush_timer::{FlushTimer, is_far_slower};
use crate::formation::FOUNDING_INDEX;
use crate::log::{Log, LogChange, LogWriter};
use crate::message::{Message, RaftEnvelope, read_snapshot};
use crate::reports::Reports;
use crate::state::{Command, Nodes, RaftId, list_names};
use crate::{
    BranchChange, ConsensusStatus, Host, Leadership, Membership, NotLeader, Options, Output, Role,
    Time,
};

/// Learners never campaign, so they need only every fourth heartbeat.
const LEARNER_HEARTBEAT_TICK_COUNT: u32 = 12;
/// After this long without a flush, a new commit index gets its own frame. The last entries then have a valid frame
/// after them, so damage to them is detected.
const COMMIT_FLUSH_DELAY: Duration = Duration::from_millis(500);

/// What the host has said about the hub.
pub(crate) struct Environment {
    pub(crate) options: Options,
    pub(crate) membership: Membership,
    pub(crate) now: Time,
    pub(crate) is_serving: bool,
    pub(crate) has_recovered: bool,
    /// Whether the last flush of the log failed.
    pub(crate) has_flush_error: bool,
    pub(crate) store_flushes: FlushTimer,
    pub(crate) log_flushes: FlushTimer,
    /// When each peer's process seemed to exit, unless it has connected since.
    pub(crate) exit_times: BTreeMap<String, Time>,
    pub(crate) connected_peers: BTreeSet<String>,
}

impl Environment {
    /// Whether the hub could lead, however slow its disk is.
    fn is_eligible(&self) -> bool {
        self.is_serving
            && !self.has_flush_error
            && self.membership.members.contains(&self.options.name)
    }

    fn can_lead(&self) -> bool {
        self.is_eligible() && self.get_flush_age() < self.options.tuning.flush_timeout
    }

    /// Returns for how long the oldest unfinished flush has been running or failing.
    fn get_flush_age(&self) -> Duration {
        let store_age = self.store_flushes.get_age(self.now);
        store_age.max(self.log_flushes.get_age(self.now))
    }

    /// Returns the longest of the recent and the unfinished flushes.
    fn get_flush_duration(&self) -> Duration {
        let peak = self.store_flushes.get_peak();
        peak.max(self.log_flushes.get_peak())
            .max(self.get_flush_age())
    }

    /// Returns those of `nodes` that are on other hubs, to which this one has no connection.
    fn list_disconnected(&self, nodes: &Nodes) -> Vec<RaftId> {
        nodes
            .iter()
            .filter(|&(_, name)| *name != self.options.name && !self.connected_peers.contains(name))
            .map(|(&id, _)| id)
            .collect()
    }

    /// A stalled hub can store no entry, so it must count towards no majority.
    fn is_stalled(&self) -> bool {
        self.store_flushes.is_hung(self.now) || self.log_flushes.is_hung(self.now)
    }

    /// Whether the store's flush is overdue even for this disk. No landing would finish (I10).
    fn is_store_flush_overdue(&self) -> bool {
        let age = self.store_flushes.get_age(self.now);
        age >= self.options.tuning.flush_timeout
            && is_far_slower(age, self.store_flushes.get_peak())
    }
}

pub(crate) struct Replica {
    pub(crate) node: Node,
    leader: Option<Leader>,
    contacts: Contacts,
    delayed: DelayQueue,
    flushes: FlushQueue,
    /// Whether the host has been given all records. Afterwards it gets only those that change.
    is_published: bool,
    /// Whether the log file, and not only the log in memory, reaches the lower bound.
    is_bound_durable: bool,
    /// When a configuration was last applied. An earlier report may name a Raft id that has since been replaced.
    pub(crate) configuration_time: Time,
    flush_time: Time,
    flushed_commit_index: u64,
    /// The term in the running or last flush.
    flushed_term: u64,
    /// The term in the last flush that succeeded.
    pub(crate) durable_term: Option<u64>,
    learner_heartbeat_time: Time,
}

impl Replica {
    pub(crate) fn new(environment: &Environment, log: Log, bound: BoundState, nonce: u64) -> Self {
        let now = environment.now;
        Self {
            node: Node::new(log, bound, nonce),
            leader: None,
            contacts: Contacts::new(environment.options.tuning.get_contact_timeout()),
            delayed: DelayQueue::default(),
            flushes: FlushQueue::new(),
            is_published: false,
            is_bound_durable: false,
            configuration_time: now,
            flush_time: now,
            flushed_commit_index: 0,
            flushed_term: 0,
            durable_term: None,
            learner_heartbeat_time: now,
        }
    }

    /// Starts as the leader, without an election, of a configuration that no other hub knows yet.
    pub(crate) fn new_leader(environment: &Environment, log: Log, nonce: u64) -> Self {
        let mut replica = Self::new(environment, log, BoundState::Reached, nonce);
        replica.node.raw.raft.become_candidate();
        replica.node.raw.raft.become_leader();
        replica
    }

    pub(crate) fn handle_envelope(&mut self, now: Time, sender: &str, envelope: RaftEnvelope) {
        if envelope.epoch != self.node.get_epoch()
            || envelope.message.to != self.node.get_id()
            || self.node.get_bound() == BoundState::Unknown
        {
            return;
        }
        self.contacts.record_message(now, sender, &envelope);
        let message = envelope.message;
        if matches!(
            message.msg_type,
            MessageType::MsgAppend | MessageType::MsgSnapshot
        ) {
            self.delayed.push(now, sender, message);
        } else {
            self.node.step_message(message, envelope.nonce);
        }
    }

    pub(crate) fn handle_disconnect(&mut self, peer: &str) {
        if self.contacts.get_name(self.node.raw.raft.leader_id) == Some(peer) {
            self.node.expire_lease();
        }
    }

    pub(crate) fn get_leader<'a>(&'a self, environment: &'a Environment) -> Option<&'a str> {
        let leader_id = self.node.raw.raft.leader_id;
        if leader_id == self.node.get_id() {
            Some(&environment.options.name)
        } else if self.contacts.is_reachable(environment.now, leader_id) {
            self.contacts.get_name(leader_id)
        } else {
            None
        }
    }

    pub(crate) fn get_leadership(&self) -> Option<Leadership> {
        let leader = self.leader.as_ref()?;
        let is_current = self.node.get_leadership() == Some(leader.leadership);
        (leader.is_accepting && is_current).then_some(leader.leadership)
    }

    pub(crate) fn is_commit_overdue(&self, now: Time) -> bool {
        let leader = self.leader.as_ref();
        leader.is_some_and(|leader| leader.is_commit_overdue(now))
    }

    /// Returns the leader's state, unless a message has deposed it since the last poll.
    fn get_leader_mut(&mut self) -> Result<(&mut Leader, &mut Node), NotLeader> {
        match &mut self.leader {
            Some(leader) if self.node.get_leadership() == Some(leader.leadership) => {
                Ok((leader, &mut self.node))
            }
            _ => Err(NotLeader),
        }
    }

    pub(crate) fn propose_changes(
        &mut self,
        leadership: Leadership,
        changes: Vec<BranchChange>,
    ) -> Result<TipPosition, NotLeader> {
        if self.get_leadership() != Some(leadership) {
            return Err(NotLeader);
        }
        let (leader, node) = self.get_leader_mut()?;
        Ok(leader.propose_changes(node, changes))
    }

    pub(crate) fn transfer_leadership(&mut self, now: Time, name: &str) -> bool {
        let mut voters = self.node.get_state().configuration.voters.iter();
        let target = voters.find(|&(&id, voter)| voter == name && self.contacts.can_lead(now, id));
        let Some((&id, _)) =
            target.filter(|_| self.get_leadership().is_some() && !self.node.is_transferring())
        else {
            return false;
        };
        self.node.raw.transfer_leader(id);
        true
    }

    pub(crate) fn start_read(&mut self, read_id: u64) -> Result<(), NotLeader> {
        self.get_leadership().ok_or(NotLeader)?;
        self.get_leader_mut()?.0.reads.push(read_id);
        Ok(())
    }

    pub(crate) fn request_barrier(&mut self, name: &str, nonce: u64) {
        if let Ok((leader, node)) = self.get_leader_mut() {
            leader.request_barrier(node, name, nonce);
        }
    }

    /// Whether this hub needs a report from the hub `name`.
    pub(crate) fn needs_report(&self, environment: &Environment, name: &str) -> bool {
        if self.leader.is_none() {
            return self.node.get_bound() != BoundState::Reached
                || self.get_leader(environment).is_none();
        }
        let configuration = &self.node.get_state().configuration;
        let mut nodes = configuration.voters.iter().chain(&configuration.learners);
        !nodes.any(|(&id, node_name)| {
            node_name == name && self.contacts.is_reachable(environment.now, id)
        })
    }

    /// Sends a heartbeat to each follower now, if this hub leads.
    pub(crate) fn send_heartbeats(&mut self) {
        if self.flushes.has_flushed() {
            self.node.raw.ping();
        }
    }

    pub(crate) fn advance_timers(
        &mut self,
        environment: &Environment,
        reports: &Reports,
        outputs: &mut Vec<Output>,
    ) {
        if self.leader.is_some() {
            // The library would depose a leader after one lease without responses, which a busy machine can cause.
            for (&id, progress) in self.node.raw.raft.mut_prs().iter_mut() {
                progress.recent_active |= self.contacts.is_reachable(environment.now, id);
            }
        }
        if environment.is_stalled() {
            self.node.step_down();
        }
        if self.flushes.has_flushed() {
            let flush_duration = environment.log_flushes.get_usual_duration();
            let flush_tick_count =
                flush_duration.div_duration_f64(environment.options.tuning.tick_interval);
            self.node
                .advance_timers(environment.can_lead(), flush_tick_count as usize);
        }
        self.update_leader(environment.now, outputs);
        let Some(leader) = &mut self.leader else {
            return;
        };
        leader.count_silent_tick(environment.now, &self.node, &self.contacts);
        if !environment.can_lead() || !self.node.is_voter() {
            leader.transfer_leadership(environment, &mut self.node, &self.contacts, outputs);
        }
        let mut joining = Nodes::new();
        for (name, report) in reports.iter() {
            if report.log.is_none()
                && environment.membership.members.contains(name)
                && !self.node.get_state().configuration.contains(report.raft_id)
            {
                joining.insert(report.raft_id, name.clone());
            }
        }
        leader.reconfigure_group(environment, &mut self.node, &self.contacts, joining);
    }

    /// Passes the appends and snapshots whose manifests have become visible to the node.
    pub(crate) fn deliver_delayed(
        &mut self,
        now: Time,
        host: &dyn Host,
        outputs: &mut Vec<Output>,
    ) -> Result<(), StoreError> {
        self.delayed.advance_term(self.node.raw.raft.term);
        while let Some(message) = self.delayed.pop_visible(now, host)? {
            self.node.step_message(message, 0);
        }
        self.delayed.report_missing(now, host, outputs)
    }

    /// Takes all the node's messages, entries and commits.
    pub(crate) fn process_changes(&mut self, environment: &Environment, outputs: &mut Vec<Output>) {
        if let Ok((leader, node)) = self.get_leader_mut() {
            leader.broadcast_requests(node);
        }
        self.publish_state(outputs);
        while self.node.raw.has_ready() {
            let ready = self.node.raw.ready();
            self.process_ready(environment, ready, outputs);
        }
        if !self.is_bound_durable && self.node.get_bound() == BoundState::Reached {
            let batch = Batch {
                reaches_bound: true,
                ..Batch::default()
            };
            self.is_bound_durable = self.flushes.hold_batch(batch).is_some();
        }
        let retained_count = environment.options.tuning.compaction_entry_count;
        self.node.raw.mut_store().compact_entries(retained_count);
        self.update_leader(environment.now, outputs);
        if let Some(leader) = &mut self.leader {
            leader.observe_commits(environment.now, &self.node);
            leader.answer_requests(&self.node, outputs);
            let can_land = environment.is_serving && !environment.is_store_flush_overdue();
            leader.update_acceptance(&self.node, can_land, outputs);
        }
    }

    fn update_leader(&mut self, now: Time, outputs: &mut Vec<Output>) {
        let leadership = self.node.get_leadership();
        if let Some(mut leader) = self
            .leader
            .take_if(|leader| Some(leader.leadership) != leadership)
        {
            leader.stop_accepting(outputs);
            let message = format!("no longer the leader of term {}", leader.leadership.term);
            outputs.push(Output::make_info(message));
        }
        if let (None, Some(leadership)) = (&self.leader, leadership) {
            self.leader = Some(Leader::new(now, leadership, &self.node));
            outputs.push(Output::make_info(format!(
                "became the leader of term {}",
                leadership.term
            )));
        }
    }

    fn process_ready(
        &mut self,
        environment: &Environment,
        mut ready: Ready,
        outputs: &mut Vec<Output>,
    ) {
        self.store_ready(environment.now, &mut ready);
        if let Some(leader) = &mut self.leader {
            for state in ready.read_states() {
                leader.reads.confirm_round(state);
            }
        }
        // A leader sends entries while it flushes them, and a heartbeat's response attests nothing that is stored.
        let mut messages = ready.take_messages();
        let mut held_messages = ready.take_persisted_messages();
        if !self.flushes.has_flushed() {
            held_messages.append(&mut messages);
        }
        messages.extend(held_messages.extract_if(.., |message| {
            message.msg_type == MessageType::MsgHeartbeatResponse
        }));
        let batch = Batch {
            ready_number: ready.number(),
            messages: held_messages,
            reaches_bound: false,
        };
        let committed_entries = ready.take_committed_entries();
        self.node.raw.advance_append_async(ready);

        self.send_messages(environment, messages, outputs);
        if let Some(batch) = self.flushes.hold_batch(batch) {
            self.release_batch(environment, batch, outputs);
        }
        self.publish_state(outputs);
        for entry in &committed_entries {
            self.apply_entry(environment.now, entry, outputs);
        }
    }

    fn store_ready(&mut self, now: Time, ready: &mut Ready) {
        let raft_log = &mut self.node.raw.raft.raft_log;
        let log = &mut raft_log.store;
        if !ready.snapshot().is_empty() {
            log.restore_snapshot(read_snapshot(ready.snapshot()));
            // The library accepts this only after the flush, yet panics if it campaigns with a lower applied index.
            raft_log.applied = log.state.position.index;
            self.flushes.record_snapshot();
            // A hub that joins reaches its bound with an empty log, but is no second copy until this is durable.
            self.is_bound_durable = false;
            self.is_published = false;
            self.configuration_time = now;
        }
        if let Some(hard_state) = ready.hs() {
            log.hard_state = hard_state.clone();
        }
        if ready.must_sync() {
            let entries = ready.take_entries();
            let previous_index = entries
                .first()
                .map_or(log.get_last_index(), |entry| entry.index - 1);
            log.replace_entries(previous_index, entries);
            self.flushes.record_change(LogChange::After(previous_index));
        }
    }

    fn apply_entry(&mut self, now: Time, entry: &Entry, outputs: &mut Vec<Output>) {
        let term = entry.term;
        match self.node.raw.mut_store().state.apply_entry(entry) {
            Command::BeginTerm if self.is_published => {
                let records = Vec::new();
                outputs.push(Output::Committed { term, records });
            }
            Command::SetBranches { records, .. } if self.is_published => {
                outputs.push(Output::Committed { term, records });
            }
            Command::Configure(configuration) => {
                self.node.activate_configuration();
                self.configuration_time = now;
                // Without the commit index, a restart would wait for the reports of an earlier configuration.
                let last_index = self.node.raw.store().get_last_index();
                self.flushes.record_change(LogChange::After(last_index));
                if self.is_published
                    && configuration.voters != self.node.get_state().previous_voters
                {
                    let names = list_names(&configuration.voters).join(", ");
                    outputs.push(Output::make_info(format!("the voters are now {names}")));
                }
            }
            Command::BeginTerm | Command::SetBranches { .. } | Command::Barrier { .. } => {}
        }
        self.node.raw.advance_apply_to(entry.index);
        self.publish_state(outputs);
    }

    /// Gives the host all records, once the group is established and this hub's log is durable.
    fn publish_state(&mut self, outputs: &mut Vec<Output>) {
        let state = self.node.get_state();
        if !self.is_published && self.flushes.has_flushed() && state.position.index > FOUNDING_INDEX
        {
            self.is_published = true;
            outputs.push(Output::Committed {
                term: state.position.term,
                records: state.list_records(),
            });
        }
    }

    fn send_messages(
        &mut self,
        environment: &Environment,
        messages: Vec<RaftMessage>,
        outputs: &mut Vec<Output>,
    ) {
        let now = environment.now;
        let heartbeat_interval =
            environment.options.tuning.tick_interval * LEARNER_HEARTBEAT_TICK_COUNT;
        let is_learner_heartbeat_due = now >= self.learner_heartbeat_time + heartbeat_interval;
        for message in messages {
            if message.msg_type == MessageType::MsgSnapshot {
                // If the snapshot is lost, the follower rejects the next append, and gets another.
                self.node
                    .raw
                    .report_snapshot(message.to, raft::SnapshotStatus::Finish);
            }
            // Its responses to heartbeats would keep a leader that can commit nothing. It still hears who leads.
            if environment.is_stalled() {
                continue;
            }
            if matches!(
                message.msg_type,
                MessageType::MsgHeartbeat | MessageType::MsgAppend
            ) && self.leader.as_ref().is_some_and(Leader::is_majority_silent)
            {
                continue;
            }
            let configuration = &self.node.get_state().configuration;
            if message.msg_type == MessageType::MsgHeartbeat
                && configuration.learners.contains_key(&message.to)
            {
                if !is_learner_heartbeat_due {
                    continue;
                }
                self.learner_heartbeat_time = now;
            }
            let Some(name) = configuration
                .get_name(message.to)
                .or(self.contacts.get_name(message.to))
            else {
                continue;
            };
            let envelope = RaftEnvelope {
                epoch: self.node.get_epoch(),
                nonce: self.node.nonce,
                can_lead: environment.can_lead() && self.node.get_bound() == BoundState::Reached,
                flush_duration: environment.get_flush_duration(),
                disconnected_voters: environment
                    .list_disconnected(&self.node.get_state().configuration.voters),
                message,
            };
            outputs.push(Message::Raft(Box::new(envelope)).into_output(name));
        }
    }

    fn release_batch(
        &mut self,
        environment: &Environment,
        batch: Batch,
        outputs: &mut Vec<Output>,
    ) {
        self.is_bound_durable |= batch.reaches_bound;
        self.node.raw.on_persist_ready(batch.ready_number);
        self.send_messages(environment, batch.messages, outputs);
    }

    pub(crate) fn start_flush(
        &mut self,
        environment: &Environment,
        writer: &mut LogWriter,
        outputs: &mut Vec<Output>,
    ) {
        let now = environment.now;
        if !writer.can_start_flush(now) {
            return;
        }
        let log = self.node.raw.store();
        if log.hard_state.commit > self.flushed_commit_index
            && now >= self.flush_time + COMMIT_FLUSH_DELAY
        {
            self.flushes
                .record_change(LogChange::After(log.get_last_index()));
        }
        if let Some(change) = self.flushes.start_flush() {
            self.flush_time = now;
            self.flushed_commit_index = log.hard_state.commit;
            self.flushed_term = log.hard_state.term;
            outputs.push(Output::Flush(writer.start_flush(
                now,
                &environment.options,
                log,
                change,
            )));
        }
    }

    pub(crate) fn finish_flush(
        &mut self,
        environment: &Environment,
        is_durable: bool,
        outputs: &mut Vec<Output>,
    ) {
        if let Some(batch) = self.flushes.finish_flush(is_durable) {
            self.durable_term = Some(self.flushed_term);
            self.release_batch(environment, batch, outputs);
        }
    }

    pub(crate) fn abandon_group(mut self, outputs: &mut Vec<Output>) {
        if let Some(leader) = &mut self.leader {
            leader.stop_accepting(outputs);
        }
    }

    /// Whether so many voters are lost that no leader can be elected, as far as this hub's configuration is current.
    pub(crate) fn has_lost_majority(&self, environment: &Environment, reports: &Reports) -> bool {
        let voters = &self.node.get_state().configuration.voters;
        reports.is_majority_lost(voters, &environment.membership)
            && reports.are_voters_current(voters, self.node.get_last_position())
            && !two_voters::can_replace_alone(&self.node)
    }

    pub(crate) fn get_status(&self, environment: &Environment) -> ConsensusStatus {
        let summary = self.node.summarize_log();
        let configuration = &self.node.get_state().configuration;
        let role = if self.node.get_bound() == BoundState::Unknown {
            Role::Waiting
        } else if self.node.get_leadership().is_some() {
            Role::Leader
        } else if configuration.voters.contains_key(&self.node.get_id()) {
            Role::Follower
        } else {
            Role::Learner
        };
        let leader = self.get_leader(environment);
        ConsensusStatus {
            epoch: summary.epoch,
            term: summary.term,
            role,
            leader: leader.map(str::to_owned),
            voters: list_names(&configuration.voters),
            learners: list_names(&configuration.learners),
            required_reporters: list_names(&summary.required_reporters),
            is_reconfiguring: summary.required_reporters.len()
                > list_names(&configuration.voters).len()
                || configuration
                    .voters
                    .values()
                    .any(|name| !environment.membership.members.contains(name))
                || !self.node.list_pending_configurations().is_empty(),
            commit_index: self.node.raw.raft.raft_log.committed,
            last_index: summary.last_position.index,
            has_reached_bound: self.is_bound_durable,
            ..ConsensusStatus::default()
        }
    }
}
