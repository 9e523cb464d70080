//! What only a leader does: proposals, reads, barriers, changes of configuration and transfers.

use std::collections::{BTreeMap, BTreeSet};

use weir_protocol::{BranchRecord, TipPosition};

use super::Environment;
use super::contacts::Contacts;
use super::node::Node;
use super::reads::Reads;
use super::reconfiguration::{Observations, plan_configuration};
use crate::flush_timer::{STALL_TIMEOUT, is_far_slower};
use crate::message::Message;
use crate::state::{Command, Configuration, LogPosition, Nodes, has_name};
use crate::{BranchChange, Leadership, Output, Time};

/// A node that lacks at most this many committed entries has caught up.
const MAX_LAG_ENTRY_COUNT: u64 = 256;
/// After this many ticks without a message from a majority, the leader sends nothing that delays an election. It is
/// about the longest election timeout.
const MAX_SILENT_TICK_COUNT: u32 = 16;

struct Barrier {
    nonce: u64,
    index: u64,
    /// Whether a probe has arrived since the last answer.
    is_requested: bool,
}

/// A change of voters that the leader has yet to propose.
struct Plan {
    configuration: Configuration,
    start_time: Time,
    /// The index and the time of the last entry that was appended to measure the remaining voters.
    test_entry: Option<(u64, Time)>,
}

impl Plan {
    /// Whether a majority of the planned voters has stored a new entry within [`STALL_TIMEOUT`]. It appends one entry at
    /// a time to find out.
    fn test_voters(&mut self, now: Time, node: &mut Node) -> bool {
        if let Some((index, append_time)) = self.test_entry {
            let voters = &self.configuration.voters;
            let holders = (voters.keys()).filter(|&&id| node.get_matched_index(id) >= index);
            if 2 * holders.count() <= voters.len() {
                return false;
            }
            if now < append_time + STALL_TIMEOUT {
                return true;
            }
        }
        self.test_entry = Some((node.append_command(&Command::Barrier { nonce: 0 }), now));
        false
    }
}

/// The state of one term's leader.
pub(super) struct Leader {
    pub(super) leadership: Leadership,
    start_time: Time,
    /// Whether the host was last told that it may propose.
    pub(super) is_accepting: bool,
    /// Proposals are accepted, at first and after a pause, only once this entry is applied.
    last_proposal_index: u64,
    /// The applied index, and the last time at which it rose or no entry was waiting.
    commit_progress: (u64, Time),
    /// The last entry that followers were offered.
    broadcast_index: u64,
    pub(super) reads: Reads,
    /// The newest barrier for each hub.
    barriers: BTreeMap<String, Barrier>,
    next_transfer_time: Time,
    plan: Option<Plan>,
    /// The last tick before which a majority had sent new messages.
    majority_time: Time,
    /// The ticks since `majority_time`. A pause of this hub counts as one.
    silent_tick_count: u32,
}

impl Leader {
    pub(super) fn new(now: Time, leadership: Leadership, node: &Node) -> Self {
        let last_index = node.get_last_position().index;
        Self {
            leadership,
            start_time: now,
            is_accepting: false,
            last_proposal_index: last_index,
            commit_progress: (0, now),
            broadcast_index: 0,
            reads: Reads::default(),
            barriers: BTreeMap::new(),
            next_transfer_time: now,
            plan: None,
            majority_time: now,
            silent_tick_count: 0,
        }
    }

    /// Call it once in each tick.
    pub(super) fn count_silent_tick(&mut self, now: Time, node: &Node, contacts: &Contacts) {
        let state = node.get_state();
        // The first responses of a term take a whole round trip, however long that is.
        if state.position.term != self.leadership.term
            || has_majority_sent(
                node,
                contacts,
                &state.configuration.voters,
                self.majority_time,
            )
        {
            (self.majority_time, self.silent_tick_count) = (now, 0);
        } else {
            self.silent_tick_count += 1;
        }
    }

    /// Whether the voters seem unable to reach this leader, so that its messages would only keep them from an election.
    pub(super) fn is_majority_silent(&self) -> bool {
        self.silent_tick_count >= MAX_SILENT_TICK_COUNT
    }

    pub(super) fn propose_changes(
        &mut self,
        node: &mut Node,
        changes: Vec<BranchChange>,
    ) -> TipPosition {
        let position = TipPosition {
            epoch: self.leadership.epoch,
            index: node.get_last_position().index + 1,
        };
        let mut records = Vec::new();
        let mut adopted_branches = BTreeSet::new();
        for change in changes {
            if change.ends_adoption {
                adopted_branches.insert(change.branch.clone());
            }
            records.push(BranchRecord {
                branch: change.branch,
                position,
                state: change.state,
                policy: change.policy,
                is_adopting: false,
                former_tip: None,
            });
        }
        self.last_proposal_index = node.append_command(&Command::SetBranches {
            records,
            adopted_branches,
        });
        position
    }

    /// Appends a barrier for the start of the hub `name` that has `nonce`, unless this term has one.
    pub(super) fn request_barrier(&mut self, node: &mut Node, name: &str, nonce: u64) {
        let index = match self.barriers.get(name) {
            Some(barrier) if barrier.nonce == nonce => barrier.index,
            _ if node.is_transferring() => return,
            _ => node.append_command(&Command::Barrier { nonce }),
        };
        let barrier = Barrier {
            nonce,
            index,
            is_requested: true,
        };
        self.barriers.insert(name.to_owned(), barrier);
    }

    /// Sends the entries and starts the reads that have accumulated since the last call.
    pub(super) fn broadcast_requests(&mut self, node: &mut Node) {
        let last_index = node.get_last_position().index;
        if last_index > self.broadcast_index {
            self.broadcast_index = last_index;
            node.raw.raft.bcast_append();
        }
        if let Some(context) = self.reads.start_round() {
            node.raw.read_index(context);
        }
    }

    /// Answers the reads and barriers whose entries are applied.
    pub(super) fn answer_requests(&mut self, node: &Node, outputs: &mut Vec<Output>) {
        let applied_index = node.get_state().position.index;
        self.reads.finish_applied(applied_index, outputs);
        for (name, barrier) in &mut self.barriers {
            if barrier.is_requested && barrier.index <= applied_index {
                barrier.is_requested = false;
                let position = LogPosition {
                    term: self.leadership.term,
                    index: barrier.index,
                };
                let nonce = barrier.nonce;
                outputs.push(Message::Barrier { nonce, position }.into_output(name));
            }
        }
    }

    pub(super) fn observe_commits(&mut self, now: Time, node: &Node) {
        let applied_index = node.get_state().position.index;
        if applied_index > self.commit_progress.0 || applied_index == node.get_last_position().index
        {
            self.commit_progress = (applied_index, now);
        }
    }

    pub(super) fn is_commit_overdue(&self, now: Time) -> bool {
        now >= self.commit_progress.1 + STALL_TIMEOUT
    }

    pub(super) fn update_acceptance(
        &mut self,
        node: &Node,
        is_serving: bool,
        outputs: &mut Vec<Output>,
    ) {
        if !is_serving || node.is_transferring() {
            self.stop_accepting(outputs);
        } else if !self.is_accepting && node.get_state().position.index >= self.last_proposal_index
        {
            self.is_accepting = true;
            outputs.push(Output::LeadershipChanged(Some(self.leadership)));
        }
    }

    pub(super) fn stop_accepting(&mut self, outputs: &mut Vec<Output>) {
        if self.is_accepting {
            self.is_accepting = false;
            outputs.push(Output::LeadershipChanged(None));
            self.reads.fail_all(outputs);
        }
    }

    /// Transfers the leadership to the voter that can lead and has the longest log, if there is one. A leader that is
    /// only slow needs a far faster one: hubs on equally slow disks would hand it on before any landing finished.
    pub(super) fn transfer_leadership(
        &mut self,
        environment: &Environment,
        node: &mut Node,
        contacts: &Contacts,
        outputs: &mut Vec<Output>,
    ) {
        let now = environment.now;
        if now < self.next_transfer_time {
            return;
        }
        let voters = node.get_state().configuration.voters.iter();
        let must_transfer = !environment.is_eligible() || !node.is_voter();
        let is_far_faster = |id| {
            let duration = contacts.get_flush_duration(id);
            duration.is_some_and(|duration| is_far_slower(environment.get_flush_age(), duration))
        };
        let target = voters
            .filter(|&(&id, _)| contacts.can_lead(now, id) && (must_transfer || is_far_faster(id)))
            .max_by_key(|&(&id, _)| (node.get_matched_index(id), contacts.get_healthy_time(id)));
        if let Some((&id, name)) = target {
            outputs.push(Output::make_info(format!(
                "transferring the leadership to {name}"
            )));
            self.next_transfer_time = now + environment.options.tuning.get_contact_timeout();
            node.raw.transfer_leader(id);
        }
    }

    /// Proposes the next step towards a configuration that has the current members, with `joining` among them.
    pub(super) fn reconfigure_group(
        &mut self,
        environment: &Environment,
        node: &mut Node,
        contacts: &Contacts,
        joining: Nodes,
    ) {
        // A change is safe only after the leader has committed an entry of its own term, and the previous change.
        let state = node.get_state();
        if state.position.term != self.leadership.term
            || node.is_transferring()
            || !node.list_pending_configurations().is_empty()
        {
            return;
        }
        let now = environment.now;
        let mut observations = Observations {
            limits_voters_by_site: environment.membership.limits_voters_by_site,
            ..Observations::default()
        };
        observations.reachable.insert(node.get_id());
        let nodes = state
            .configuration
            .voters
            .iter()
            .chain(&state.configuration.learners);
        for (&id, name) in nodes.filter(|&(&id, _)| id != node.get_id()) {
            if has_name(&joining, name) {
                observations.obsolete.insert(id);
                continue;
            }
            // A hub that is recovering under I9 may not know all members yet.
            if environment.has_recovered && !environment.membership.members.contains(name) {
                observations.obsolete.insert(id);
            }
            if contacts.is_reachable(now, id) {
                observations.reachable.insert(id);
            }
            let exit_time = environment.exit_times.get(name);
            let timeout = environment.options.tuning.get_contact_timeout();
            if exit_time.is_some_and(|&time| now >= time + timeout)
                && !contacts.is_reachable(now, id)
                && contacts.is_disconnected_from_all(now, id, &state.configuration.voters)
            {
                observations.exited.insert(id);
            }
            let min_index = state.position.index.saturating_sub(MAX_LAG_ENTRY_COUNT);
            if contacts.can_lead(now, id) && node.get_matched_index(id) > min_index {
                observations.caught_up.insert(id);
            }
            let healthy_time = contacts.get_healthy_time(id).unwrap_or_default();
            if now >= healthy_time.max(self.start_time) + environment.options.tuning.voter_timeout {
                observations.timed_out.insert(id);
            }
        }
        observations.joining = joining;
        let previous_plan = self.plan.take();
        let Some(next) = plan_configuration(state, &observations) else {
            return;
        };
        let mut plan = match previous_plan {
            Some(plan) if plan.configuration == next => plan,
            _ => Plan {
                configuration: next,
                start_time: now,
                test_entry: None,
            },
        };
        // A voter that has just died still counts as reachable, so both majorities must have answered since.
        let has_answered = |voters| has_majority_sent(node, contacts, voters, plan.start_time);
        let (voters, next_voters) = (&state.configuration.voters, &plan.configuration.voters);
        let is_ready = next_voters == voters || (has_answered(voters) && has_answered(next_voters));
        // The remaining voters must commit the promotion when a demoted one returns, so they may not be far behind.
        let demotes_exited_voter = (observations.exited.iter()).any(|id| {
            voters.contains_key(id)
                && !observations.obsolete.contains(id)
                && !next_voters.contains_key(id)
        });
        if is_ready && (!demotes_exited_voter || plan.test_voters(now, node)) {
            node.append_command(&Command::Configure(plan.configuration));
        } else {
            self.plan = Some(plan);
        }
    }
}

/// Whether `node` and those of `voters` that have sent a message after `time` are a majority of `voters`.
fn has_majority_sent(node: &Node, contacts: &Contacts, voters: &Nodes, time: Time) -> bool {
    let senders = voters
        .keys()
        .filter(|&&id| id == node.get_id() || contacts.has_sent_after(id, time));
    2 * senders.count() > voters.len()
}
