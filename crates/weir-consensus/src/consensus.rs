//! The state machine that a hub hosts: it passes the hub's inputs to its part in the current group.

mod probing;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use weir_format::FormatError;
use weir_protocol::{BranchRecord, TipPosition};
use weir_store::StoreError;
use weir_store::disk::Disk;

use crate::bound::{Blocker, LowerBound};
use crate::flush_timer::FlushTimer;
use crate::formation::find_blocker;
use crate::joiner::{Joiner, NO_EPOCH};
use crate::log::{LOG_FILE_NAME, LoadedLog, Log, LogWriter, load_log};
use crate::message::{Message, Probe, RaftEnvelope, RoundProbe};
use crate::replica::{BoundState, Environment, Replica};
use crate::reports::Reports;
use crate::rounds::Rounds;
use crate::state::{ReplicatedState, list_names};
use crate::{
    BranchChange, ConsensusStatus, FlushResult, Host, Leadership, Membership, NotLeader, Options,
    Output, Time,
};

/// A hub's copy of the tip log, and its part in Raft. It does no I/O after [`Consensus::open`], and reads no clock.
///
/// Call [`Consensus::poll`] after each group of other calls, and at [`Consensus::get_next_timeout`].
pub struct Consensus {
    environment: Environment,

    writer: LogWriter,
    /// `None` while the hub is joining.
    replica: Option<Replica>,
    joiner: Joiner,
    reports: Reports,
    has_new_reports: bool,
    unanswered_probes: Vec<(String, Probe)>,
    /// `None` until the hub follows a group.
    rounds: Option<Rounds>,
    unanswered_round_probes: Vec<(String, RoundProbe)>,
    blocker: Option<Blocker>,
    /// The last time at which the reports gave no sign of a lost majority.
    intact_time: Time,
    tick_time: Time,
    probe_time: Time,
    /// Whether a proposal or read waits for the next poll.
    needs_poll: bool,
    outputs: Vec<Output>,
}

impl Consensus {
    /// Reads the log file on `disk`. A hub whose log is absent or damaged joins under a new Raft id.
    pub fn open(now: Time, options: Options, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let loaded_log = load_log(&*disk, &options.name)?;
        let mut joiner = Joiner::new(options.seed);
        let mut consensus = Self {
            environment: Environment {
                options,
                membership: Membership::default(),
                now,
                is_serving: false,
                has_recovered: false,
                has_flush_error: false,
                store_flushes: FlushTimer::default(),
                log_flushes: FlushTimer::default(),
                exit_times: BTreeMap::new(),
                connected_peers: Default::default(),
            },
            writer: LogWriter::new(disk),
            replica: None,
            reports: Reports::new(joiner.generate_nonce()),
            joiner,
            has_new_reports: false,
            unanswered_probes: Vec::new(),
            rounds: None,
            unanswered_round_probes: Vec::new(),
            blocker: None,
            intact_time: now,
            tick_time: now,
            probe_time: now,
            needs_poll: true,
            outputs: Vec::new(),
        };
        match loaded_log {
            LoadedLog::Absent => {}
            LoadedLog::Invalid(error) => consensus.outputs.push(Output::make_warning(format!(
                "{LOG_FILE_NAME} is unusable, so this hub joins under a new Raft id: {error}"
            ))),
            LoadedLog::Valid(log) => {
                consensus.joiner.load_id(&log);
                if log.epoch != NO_EPOCH {
                    consensus.start_follower(*log);
                }
            }
        }
        Ok(consensus)
    }

    /// Sets the hubs of the cluster. Call it before the first poll, and at each change.
    pub fn set_membership(&mut self, membership: Membership) {
        let epoch = self.get_epoch();
        if epoch.is_some_and(|epoch| epoch < membership.min_epoch) {
            self.abandon_group("an operator has requested a rebuild");
        }
        self.environment.membership = membership;
    }

    /// Says whether the hub has caught up under I9, so that it knows the current members.
    pub fn set_recovered(&mut self, has_recovered: bool) {
        self.environment.has_recovered = has_recovered;
    }

    /// Says whether the hub has recovered, is a member and can write. A leader that cannot transfers its leadership.
    pub fn set_serving(&mut self, is_serving: bool) {
        self.environment.is_serving = is_serving;
    }

    /// Says since when a flush of the hub's store has been running or failing, if one has. Call it before each poll.
    pub fn set_store_flush_start_time(&mut self, now: Time, start_time: Option<Time>) {
        self.environment.store_flushes.update(now, start_time);
    }

    /// Applies the `payload` of an [`Output::Send`] of the hub `from`. Call it in every state of the hub.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: &str,
        payload: &[u8],
    ) -> Result<(), FormatError> {
        self.environment.now = now;
        match Message::decode(payload)? {
            Message::Probe(probe) => self.unanswered_probes.push((from.to_owned(), probe)),
            Message::Report(report) => {
                self.reports.insert(from, *report);
                self.has_new_reports = true;
            }
            Message::Barrier { nonce, position } => {
                if let Some(replica) = &mut self.replica
                    && nonce == self.reports.get_nonce()
                {
                    let term = position.term;
                    replica.node.adopt_bound(LowerBound { term, position });
                }
            }
            Message::Raft(envelope) => self.handle_envelope(from, *envelope),
            Message::RoundProbe(probe) => {
                self.unanswered_round_probes.push((from.to_owned(), probe));
            }
            Message::RoundReport { term, report } => {
                if let Some(rounds) = &mut self.rounds {
                    rounds.insert_report(from, term, *report);
                    self.has_new_reports = true;
                }
            }
        }
        Ok(())
    }

    /// Says that the last connection to `peer` has closed. If that is the leader, an election starts sooner.
    pub fn handle_disconnect(&mut self, now: Time, peer: &str) {
        self.environment.now = now;
        self.environment.connected_peers.remove(peer);
        if let Some(replica) = &mut self.replica {
            replica.handle_disconnect(peer);
        }
    }

    /// Says that `peer` has closed its last connection, as an exit of its process does and a partition does not.
    pub fn handle_exit(&mut self, now: Time, peer: &str) {
        let exit_times = &mut self.environment.exit_times;
        exit_times.entry(peer.to_owned()).or_insert(now);
    }

    /// Says that `peer` has a new connection.
    pub fn handle_connect(&mut self, peer: &str) {
        self.environment.exit_times.remove(peer);
        self.environment.connected_peers.insert(peer.to_owned());
        // A hub without a log may need this peer's report before it serves. One without a bound must ask before the
        // peer subscribes to batches, behind which a probe can wait for minutes on a slow link.
        if (self.replica.as_ref())
            .is_none_or(|replica| replica.node.get_bound() == BoundState::Unknown)
        {
            self.probe_time = self.environment.now;
            self.needs_poll = true;
        }
    }

    /// Applies the result of the job in the last [`Output::Flush`]. A failed flush is retried.
    pub fn finish_flush(&mut self, now: Time, result: FlushResult) {
        self.environment.now = now;
        let is_durable = self.writer.finish_flush(now, result, &mut self.outputs);
        self.observe_log_writer();
        if let Some(replica) = &mut self.replica {
            replica.finish_flush(&self.environment, is_durable, &mut self.outputs);
        } else {
            self.joiner.finish_flush(is_durable);
        }
    }

    /// Runs the timers that are due, and appends what the host must do to `outputs`, even if `host` returns an error.
    pub fn poll(
        &mut self,
        now: Time,
        host: &dyn Host,
        outputs: &mut Vec<Output>,
    ) -> Result<(), StoreError> {
        let tuning = &self.environment.options.tuning;
        // Missed ticks are skipped, so a hub that was paused reads its messages before it suspects the leader.
        let is_tick = now >= self.tick_time;
        let has_missed_tick = now >= self.tick_time + tuning.tick_interval;
        if is_tick {
            self.tick_time = now + tuning.tick_interval;
        }
        self.environment.now = now;
        self.observe_log_writer();
        self.needs_poll = false;

        let mut result = Ok(());
        self.answer_probes(host);
        self.answer_round_probes(host);
        if std::mem::take(&mut self.has_new_reports) || is_tick {
            result = self.evaluate_reports(host);
            if !self.suspects_loss() {
                self.intact_time = now;
            }
        }
        if let Some(replica) = &mut self.replica {
            if is_tick {
                replica.advance_timers(&self.environment, &self.reports, &mut self.outputs);
            }
            // The library counts ticks between heartbeats. The followers' timeouts do not slow down with a busy leader.
            if has_missed_tick {
                replica.send_heartbeats();
            }
            result = result.and(replica.deliver_delayed(now, host, &mut self.outputs));
            replica.process_changes(&self.environment, &mut self.outputs);
            replica.start_flush(&self.environment, &mut self.writer, &mut self.outputs);
        } else {
            self.joiner
                .start_flush(&self.environment, &mut self.writer, &mut self.outputs);
        }
        if now >= self.probe_time {
            self.send_probes();
        }
        outputs.append(&mut self.outputs);
        result
    }

    /// Returns when to call [`Consensus::poll`] if nothing else happens. It may be in the past.
    pub fn get_next_timeout(&self) -> Time {
        if self.needs_poll {
            self.environment.now
        } else {
            self.tick_time
        }
    }

    /// Returns the epoch of the hub's log, if it has one.
    pub fn get_epoch(&self) -> Option<u64> {
        Some(self.replica.as_ref()?.node.get_epoch())
    }

    /// Whether this hub or a peer has a log, or an operator's command lets the members form a group.
    pub fn is_group_started(&self, host: &dyn Host) -> bool {
        let Environment {
            options,
            membership,
            ..
        } = &self.environment;
        self.replica.is_some()
            || find_blocker(
                &options.name,
                &self.make_report(host, false),
                &self.reports,
                membership,
            )
            .is_none()
    }

    /// Returns the name of the leader, which may be this hub, if the hub is in contact with one.
    pub fn get_leader(&self) -> Option<&str> {
        self.replica.as_ref()?.get_leader(&self.environment)
    }

    /// Returns the term in which this hub leads and accepts proposals.
    ///
    /// At the moment when this becomes `Some`, every change in the hub's log is committed and has been output.
    pub fn get_leadership(&self) -> Option<Leadership> {
        self.replica.as_ref()?.get_leadership()
    }

    /// Whether this hub leads, and no majority has stored its next entry within [`crate::STALL_TIMEOUT`].
    pub fn is_commit_overdue(&self) -> bool {
        let replica = self.replica.as_ref();
        replica.is_some_and(|replica| replica.is_commit_overdue(self.environment.now))
    }

    /// Appends one entry with `changes`, whose tips must be visible on this hub (I10).
    ///
    /// It has committed once an [`Output::Committed`] has the term of `leadership` and the returned position. It
    /// never fails while [`Consensus::get_leadership`] returns `leadership`.
    pub fn propose(
        &mut self,
        leadership: Leadership,
        changes: Vec<BranchChange>,
    ) -> Result<TipPosition, NotLeader> {
        let replica = self.replica.as_mut().ok_or(NotLeader)?;
        let position = replica.propose_changes(leadership, changes)?;
        self.needs_poll = true;
        Ok(position)
    }

    /// Starts to transfer the leadership to the hub `name`. Returns false unless this hub leads, is not transferring
    /// yet, and has heard that `name` is a voter that can lead.
    pub fn transfer_leadership(&mut self, name: &str) -> bool {
        let replica = self.replica.as_mut();
        let has_started =
            replica.is_some_and(|replica| replica.transfer_leadership(self.environment.now, name));
        self.needs_poll |= has_started;
        has_started
    }

    /// Starts to confirm with a majority that this hub leads. One [`Output::ReadFinished`] follows.
    pub fn start_read(&mut self, read_id: u64) -> Result<(), NotLeader> {
        self.replica
            .as_mut()
            .ok_or(NotLeader)?
            .start_read(read_id)?;
        self.needs_poll = true;
        Ok(())
    }

    /// Returns the committed record of `branch`, as far as this hub has applied the log.
    pub fn get_record(&self, branch: &str) -> Option<&BranchRecord> {
        self.get_state()?.records.get(branch)
    }

    /// Returns the committed record of every branch, sorted by name.
    pub fn list_records(&self) -> Vec<BranchRecord> {
        self.get_state()
            .map(ReplicatedState::list_records)
            .unwrap_or_default()
    }

    /// Returns the protected branches for which no committed change has had `ends_adoption` since their protection.
    /// The leader has yet to land the heads that they had then.
    pub fn list_adopting_branches(&self) -> Vec<String> {
        let branches = self.get_state().map(|state| state.list_adopting_branches());
        branches.into_iter().flatten().collect()
    }

    /// Returns the names of the voters, sorted.
    pub fn list_voters(&self) -> Vec<String> {
        self.get_state()
            .map(|state| list_names(&state.configuration.voters))
            .unwrap_or_default()
    }

    /// Describes the group and this hub's part in it.
    pub fn get_status(&self) -> ConsensusStatus {
        let mut status = match &self.replica {
            Some(replica) => replica.get_status(&self.environment),
            None => ConsensusStatus::default(),
        };
        status.known_epoch = status.epoch.max(self.joiner.get_known_epoch());
        let flush_age = self.environment.log_flushes.get_age(self.environment.now);
        status.flush_error = self.writer.get_error().map(str::to_owned).or_else(|| {
            let seconds = flush_age.as_secs();
            (flush_age >= crate::STALL_TIMEOUT)
                .then(|| format!("a write has not finished for {seconds} seconds"))
        });
        if let (None, Some(Blocker::AwaitedHubs(names))) = (&status.leader, &self.blocker) {
            status.awaited_hubs = names.iter().cloned().collect();
        }
        // Observations of different times can suggest a loss, so a later report from every peer must confirm it.
        let Environment {
            options,
            membership,
            ..
        } = &self.environment;
        let min_probe_time = self.intact_time + options.tuning.get_contact_timeout();
        let is_confirmed = |peer: &String| {
            *peer == options.name
                || self
                    .reports
                    .get(peer)
                    .is_some_and(|report| report.probe_time > min_probe_time)
        };
        status.needs_rebuild = self.suspects_loss() && membership.list_peers().all(is_confirmed);
        status.needs_bootstrap = self.replica.is_none()
            && matches!(
                self.blocker,
                Some(Blocker::NoBootstrap | Blocker::LostEntries)
            );
        status
    }

    fn observe_log_writer(&mut self) {
        let environment = &mut self.environment;
        environment.has_flush_error = self.writer.get_error().is_some();
        let start_time = self.writer.get_start_time();
        environment.log_flushes.update(environment.now, start_time);
    }

    fn suspects_loss(&self) -> bool {
        self.get_leader().is_none()
            && (self.blocker == Some(Blocker::LostEntries)
                || self.replica.as_ref().is_some_and(|replica| {
                    replica.has_lost_majority(&self.environment, &self.reports)
                }))
    }

    fn get_state(&self) -> Option<&ReplicatedState> {
        Some(self.replica.as_ref()?.node.get_state())
    }

    fn start_follower(&mut self, log: Log) {
        let bound = self.joiner.get_initial_bound();
        self.rounds = Some(Rounds::new(self.environment.now, self.reports.get_nonce()));
        self.replica = Some(Replica::new(
            &self.environment,
            log,
            bound,
            self.reports.get_nonce(),
        ));
    }

    fn start_leader(&mut self, epoch: u64, state: ReplicatedState) {
        let voters = list_names(&state.configuration.voters).join(", ");
        let log = Log::new(epoch, self.joiner.get_raft_id(), state);
        self.reports.ignore_probes_until(self.environment.now);
        let replica = Replica::new_leader(&self.environment, log, self.reports.get_nonce());
        if let Some(previous) = self.replica.replace(replica) {
            previous.abandon_group(&mut self.outputs);
        }
        self.outputs.push(Output::make_info(format!(
            "the voters of epoch {epoch} are now {voters}"
        )));
    }

    fn handle_envelope(&mut self, sender: &str, envelope: RaftEnvelope) {
        if self.replica.is_none()
            && envelope.message.to == self.joiner.get_raft_id()
            && envelope.epoch >= self.environment.membership.min_epoch
        {
            self.reports.ignore_probes_until(self.environment.now);
            let log = Log::new(
                envelope.epoch,
                self.joiner.get_raft_id(),
                ReplicatedState::default(),
            );
            self.start_follower(log);
        }
        if let Some(replica) = &mut self.replica {
            replica.handle_envelope(self.environment.now, sender, envelope);
        }
    }
}
