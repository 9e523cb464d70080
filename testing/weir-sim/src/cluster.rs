//! Drives the production state machines: the simulated counterpart of weir-node's runtime.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::hash::{DefaultHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use weir_consensus::{ConsensusStatus, MessageKind};
use weir_format::{Batch, Id, Kind, Reference, parse_records};
use weir_store::disk::DiskOperation;
use weir_store::{StoreError, StoreWriter};
use weir_sync::{
    Action, Endpoint, Inbound, Input, Message, NodeState, ParsedFrame, Request, Response,
    StateMachine, SyncError,
};

use crate::identities::IdentityRouter;
use crate::machine::start_machine;
use crate::messages::{find_consensus_kind, format_message};
use crate::model::Model;
use crate::network::{Delivery, Direction, Network, Packet};
use crate::node::{DurablePosition, Node, NodeIndex, Process, Role};
use crate::operator::make_hub_address;
use crate::report::{CheckResult, require};
use crate::scenario::choose;
use crate::scheduler::{Event, ProcessEvent, Scheduler};
use crate::{Scenario, Statistics};

/// The least difference between the `min_epoch` of two commands.
pub(crate) const EPOCH_STEP: u64 = 10_000;

const START_UNIX_TIME: u64 = 1_800_000_000;
/// The longest time between an input and the poll that takes it, with any that follow.
const MAX_POLL_DELAY: Duration = Duration::from_micros(500);
/// The time after which a supervisor restarts a process that stopped by itself.
const RESTART_DELAY: Duration = Duration::from_millis(200);

const SNAPSHOT_STATISTIC: &str = "snapshots of the tip log delivered";

/// Whether to drop a consensus message, by its sender, receiver and kind.
type ConsensusFilter = Box<dyn Fn(NodeIndex, NodeIndex, MessageKind) -> bool>;

/// Something that happened to a node, which the checkers and the workload must learn of.
#[derive(Debug)]
pub(crate) enum Observation {
    Started,
    /// The process handled its inputs and timers.
    Stepped,
    /// In that step, a read missed the page cache.
    WaitedForDisk,
    /// The process announced that these manifests are visible.
    Announced(Vec<Id>),
    Reply {
        request_id: u64,
        result: Result<Response, SyncError>,
    },
    /// A leaf pushed this artifact under a token that had not written it.
    ForeignPush(Id),
    /// A leaf received this batch.
    FeedBatch(Batch),
    /// The process asked to be restarted. It runs until its earlier outputs have been checked.
    Failed {
        reason: String,
    },
    Stopped,
    /// The disk was replaced by an old or empty one. `is_evident` says whether a start can tell.
    DiskReplaced {
        is_evident: bool,
    },
    /// The last frame of the log was destroyed, and nothing tells that from a torn write.
    LastFrameLost,
    /// The node is a new hub.
    Added,
}

/// The machines, the network between them, and virtual time. It knows no checker and no workload:
/// they learn of its events through [`Cluster::pop_observation`].
pub(crate) struct Cluster {
    pub scenario: Scenario,
    pub scheduler: Scheduler,
    pub network: Network,
    pub nodes: Vec<Node>,
    pub model: Model,
    pub identities: IdentityRouter,
    /// Whether the faults and the load have ended.
    pub are_faults_ended: bool,
    pub statistics: Statistics,
    pub trace_hasher: DefaultHasher,
    /// The rebuilds of the consensus group that the operator has requested.
    /// The `min_epoch` of each command that has started a group, in order.
    pub min_epochs: Vec<u64>,
    pub rebuild_count: usize,
    /// The ledger pages of all delivered batches. Leaders make them, so the model lacks them.
    pub ledger_pages: BTreeSet<Reference>,
    pub consensus_filter: Option<ConsensusFilter>,
    is_tracing: bool,
    observations: VecDeque<(NodeIndex, Observation)>,
    last_request_id: u64,
}

impl Cluster {
    pub(crate) fn new(scenario: Scenario, is_tracing: bool) -> Self {
        let mut scheduler = Scheduler::new(scenario.seed);
        let hubs: Vec<_> = (0..scenario.hub_count).map(make_hub_address).collect();
        let hub_roles = hubs.iter().map(|hub| (hub.name.clone(), Role::Hub));
        let leaves = scenario.leaves.iter().zip(hubs.len()..);
        let leaf_roles =
            leaves.map(|(kind, index)| (format!("leaf-{index}"), Role::Leaf(kind.clone())));
        let make_node = |(index, (name, role))| {
            Node::new(index, name, role, hubs.clone(), scheduler.random.random())
        };
        Self {
            nodes: hub_roles
                .chain(leaf_roles)
                .enumerate()
                .map(make_node)
                .collect(),
            scheduler,
            network: Network::new(scenario.max_network_latency),
            identities: IdentityRouter::new(scenario.identity_count),
            scenario,
            model: Model::default(),
            are_faults_ended: false,
            statistics: Statistics::default(),
            trace_hasher: DefaultHasher::new(),
            min_epochs: Vec::new(),
            rebuild_count: 0,
            ledger_pages: BTreeSet::new(),
            consensus_filter: None,
            is_tracing,
            observations: VecDeque::new(),
            last_request_id: 0,
        }
    }

    /// Returns the nodes that have not been retired and satisfy `predicate`.
    pub(crate) fn select_nodes(&self, predicate: impl Fn(&Node) -> bool) -> Vec<NodeIndex> {
        (0..self.nodes.len())
            .filter(|&index| !self.nodes[index].is_retired && predicate(&self.nodes[index]))
            .collect()
    }

    pub(crate) fn trace(&self, line: fmt::Arguments<'_>) {
        if self.is_tracing {
            println!("{:10.6} {line}", self.scheduler.now.as_secs_f64());
        }
    }

    pub(crate) fn push_observation(&mut self, node_index: NodeIndex, observation: Observation) {
        self.observations.push_back((node_index, observation));
    }

    pub(crate) fn pop_observation(&mut self) -> Option<(NodeIndex, Observation)> {
        self.observations.pop_front()
    }

    /// Passes `request` to a running process, and returns its id. `label` describes it in a trace.
    pub(crate) fn send_request(
        &mut self,
        node_index: NodeIndex,
        request: Request,
        label: &dyn fmt::Debug,
    ) -> u64 {
        self.last_request_id += 1;
        let request_id = self.last_request_id;
        let name = &self.nodes[node_index].name;
        self.trace(format_args!("{name} request {request_id}: {label:?}"));
        let requests = if self.nodes[node_index].is_hub() {
            vec![(request_id, request)]
        } else {
            self.identities
                .route_request(node_index, request_id, request)
        };
        for (request_id, request) in requests {
            self.queue_input(
                node_index,
                Input::Request {
                    request_id,
                    request,
                },
            );
        }
        request_id
    }

    /// Adds a manifest to the model if a leader made it. Returns false if no running node can supply all of it.
    pub(crate) fn import_manifest(&mut self, id: Id) -> bool {
        let reference = Reference::manifest(id);
        self.model.contains(reference) || {
            let stores: Vec<_> = self.nodes.iter().filter_map(Node::get_store).collect();
            self.model.import_artifact(&stores, reference)
        }
    }

    /// Returns the `min_epoch` of the operator's next command. It depends on no clock.
    pub(crate) fn allocate_epoch(&mut self, known_epoch: u64) -> u64 {
        let last_epoch = self.min_epochs.last().copied().unwrap_or(0);
        let min_epoch = (last_epoch + EPOCH_STEP).max(known_epoch + 1);
        self.min_epochs.push(min_epoch);
        min_epoch
    }

    pub(crate) fn get_consensus_status(&self, node_index: NodeIndex) -> Option<ConsensusStatus> {
        let process = self.nodes[node_index].process.as_ref()?;
        process
            .machine
            .get_status(self.scheduler.now - process.start_time)
            .consensus
    }

    pub(crate) fn count_snapshots(&self) -> u64 {
        self.statistics
            .0
            .get(SNAPSHOT_STATISTIC)
            .copied()
            .unwrap_or(0)
    }

    /// Stops a machine permanently.
    pub(crate) fn retire_node(&mut self, node_index: NodeIndex) {
        self.nodes[node_index].is_retired = true;
        self.stop_node(node_index, true, Duration::ZERO);
    }

    pub(crate) fn start_node(&mut self, node_index: NodeIndex) -> CheckResult {
        if self.nodes[node_index].process.is_some() || self.nodes[node_index].is_retired {
            return Ok(());
        }
        self.nodes[node_index].has_power = true;
        self.network.retry_stalled(&mut self.scheduler);
        let result =
            self.run_with_disk_errors(node_index, |cluster| cluster.open_machine(node_index));
        if self.stop_if_crashed(node_index) {
            return Ok(());
        }
        let machine = match result {
            Ok(machine) => machine,
            Err(error) => {
                return self.handle_store_failure(node_index, &format!("cannot open: {error}"));
            }
        };
        self.nodes[node_index].process = Some(Process {
            machine,
            start_time: self.scheduler.now,
            inbox: VecDeque::new(),
            poll_time: None,
            paused_events: None,
            freeze_time: None,
            last_unix_time: 0,
        });
        self.schedule_poll(node_index, Duration::ZERO);
        self.push_observation(node_index, Observation::Started);
        Ok(())
    }

    fn open_machine(&mut self, node_index: NodeIndex) -> Result<Box<dyn StateMachine>, StoreError> {
        let (seed, unix_time) = (
            self.scheduler.random.random(),
            self.get_unix_time(node_index),
        );
        let node = &self.nodes[node_index];
        let (writer, recovery) = StoreWriter::open(
            Arc::new(node.disk.clone()),
            self.scenario.store_options.clone(),
        )?;
        self.trace(format_args!(
            "{} starts: {recovery:?} {:?}",
            node.name,
            writer.store().get_vector()
        ));
        let tuning = self.scenario.tuning.clone();
        let machine = start_machine(
            node,
            writer,
            &recovery,
            tuning,
            seed,
            unix_time,
            &self.identities,
        )?;
        // Every process starts with a cold page cache.
        node.disk.evict_cache();
        self.nodes[node_index].disk_faults.has_evicted_cache = false;
        Ok(machine)
    }

    /// Ends the node's process, if it has one, and starts another after `downtime`.
    pub(crate) fn stop_node(
        &mut self,
        node_index: NodeIndex,
        is_power_loss: bool,
        downtime: Duration,
    ) {
        self.trace(format_args!(
            "{} stops, is_power_loss={is_power_loss}",
            self.nodes[node_index].name
        ));
        let node = &mut self.nodes[node_index];
        if is_power_loss {
            node.disk.lose_power();
            node.has_power = false;
        } else {
            node.disk.crash();
        }
        node.process_number += 1;
        node.process = None;
        node.disk_faults.has_returned_error = false;
        self.push_observation(node_index, Observation::Stopped);
        for id in self.network.list_connections(node_index) {
            self.network
                .abort(&mut self.scheduler, node_index, id, is_power_loss);
        }
        self.network.retry_stalled(&mut self.scheduler);
        self.scheduler.schedule(downtime, Event::Start(node_index));
    }

    /// Stops the node if its disk has reached a scheduled crash, and returns whether it has.
    fn stop_if_crashed(&mut self, node_index: NodeIndex) -> bool {
        let has_crashed = self.nodes[node_index].disk.has_crashed();
        if has_crashed {
            self.statistics.count("crashes within a write or fsync");
            let downtime = self.scheduler.draw_delay(Duration::from_secs(1));
            self.stop_node(
                node_index,
                self.nodes[node_index].disk_faults.is_crash_power_loss,
                downtime,
            );
        }
        has_crashed
    }

    /// Restarts a process that failed, which needs an injected cause.
    pub(crate) fn handle_store_failure(
        &mut self,
        node_index: NodeIndex,
        reason: &str,
    ) -> CheckResult {
        let node = &self.nodes[node_index];
        self.trace(format_args!("{} fails: {reason}", node.name));
        let has_cause = node.disk_faults.may_fail_reads() || node.disk_faults.is_full;
        require!(
            has_cause,
            Fault,
            "{} failed on a sound disk: {reason}",
            node.name
        );
        self.statistics.count("restarts after a store failure");
        self.stop_node(node_index, false, RESTART_DELAY);
        Ok(())
    }

    /// Runs product code. Errors are injected only here, so that the checkers' reads never fail.
    fn run_with_disk_errors<T>(
        &mut self,
        node_index: NodeIndex,
        run: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let node = &self.nodes[node_index];
        if node.disk_faults.error_end_time <= self.scheduler.now
            || self.scheduler.random.random_bool(0.7)
        {
            return run(self);
        }
        let operations = [
            DiskOperation::Read,
            DiskOperation::Write,
            DiskOperation::Sync,
        ];
        node.disk
            .fail_next(choose(&mut self.scheduler.random, &operations));
        let result = run(self);
        let node = &mut self.nodes[node_index];
        node.disk_faults.has_returned_error |= !node.disk.has_pending_failure();
        node.disk.clear_failures();
        result
    }

    pub(crate) fn get_unix_time(&self, node_index: NodeIndex) -> u64 {
        START_UNIX_TIME + (self.scheduler.now + self.nodes[node_index].clock_offset).as_secs()
    }

    /// Returns the node's process, which must be running.
    pub(crate) fn get_process(&mut self, node_index: NodeIndex) -> &mut Process {
        self.nodes[node_index]
            .process
            .as_mut()
            .expect("the process is running")
    }

    pub(crate) fn schedule_process_event(
        &mut self,
        node_index: NodeIndex,
        delay: Duration,
        event: ProcessEvent,
    ) {
        let process_number = self.nodes[node_index].process_number;
        self.scheduler.schedule(
            delay,
            Event::Process {
                node_index,
                process_number,
                event,
            },
        );
    }

    pub(crate) fn schedule_poll(&mut self, node_index: NodeIndex, delay: Duration) {
        let time = self.scheduler.now + delay;
        let poll_time = &mut self.get_process(node_index).poll_time;
        if poll_time.is_none_or(|scheduled| time < scheduled) {
            *poll_time = Some(time);
            self.schedule_process_event(node_index, delay, ProcessEvent::Poll);
        }
    }

    pub(crate) fn queue_input(&mut self, node_index: NodeIndex, input: Input) {
        self.get_process(node_index).inbox.push_back(input);
        let delay = self.scheduler.draw_delay(MAX_POLL_DELAY);
        self.schedule_poll(node_index, delay);
    }

    pub(crate) fn handle_process_event(&mut self, node_index: NodeIndex, event: ProcessEvent) {
        if let Some(paused_events) = &mut self.get_process(node_index).paused_events {
            paused_events.push(event);
            return;
        }
        match event {
            ProcessEvent::Poll => self.poll_node(node_index),
            ProcessEvent::Input(input) => self.queue_input(node_index, *input),
            ProcessEvent::RunJob(job) => {
                self.trace(format_args!(
                    "{} runs a job, is_flush={}",
                    self.nodes[node_index].name,
                    job.is_flush()
                ));
                let output = self.run_with_disk_errors(node_index, |_| job.run());
                if !self.stop_if_crashed(node_index) {
                    let delay = self
                        .scheduler
                        .draw_delay(self.scenario.max_disk_latency / 4);
                    let input = Box::new(Input::JobFinished(output));
                    self.schedule_process_event(node_index, delay, ProcessEvent::Input(input));
                }
            }
        }
    }

    fn poll_node(&mut self, node_index: NodeIndex) {
        let (now, unix_time) = (self.scheduler.now, self.get_unix_time(node_index));
        if self
            .get_process(node_index)
            .poll_time
            .take_if(|time| *time <= now)
            .is_none()
        {
            return;
        }
        let mut blocking_read_count = 0;
        let (actions, timeout) = self.run_with_disk_errors(node_index, |cluster| {
            let process = cluster.get_process(node_index);
            let now = now - process.start_time;
            if std::mem::replace(&mut process.last_unix_time, unix_time) != unix_time {
                process
                    .machine
                    .handle_input(now, Input::WallClock { unix_time });
            }
            let mut actions = Vec::new();
            blocking_read_count = weir_store::count_blocking_reads(|| {
                for input in process.inbox.drain(..) {
                    process.machine.handle_input(now, input);
                }
                process.machine.poll_actions(now, &mut actions);
            });
            (
                actions,
                process.machine.get_next_timeout().saturating_sub(now),
            )
        });
        if self.stop_if_crashed(node_index) {
            return;
        }
        // A real timer fires late, which also lets virtual time pass in a busy loop.
        self.schedule_poll(
            node_index,
            timeout.min(Duration::from_secs(1)) + Duration::from_micros(100),
        );
        let node = &mut self.nodes[node_index];
        node.has_ever_answered |= node.get_state() != Some(NodeState::Recovering);
        self.push_observation(node_index, Observation::Stepped);
        if blocking_read_count > 0 {
            self.push_observation(node_index, Observation::WaitedForDisk);
        }
        for action in actions {
            let is_last = matches!(action, Action::Stop { .. });
            self.perform_action(node_index, action);
            if is_last {
                break;
            }
        }
    }

    fn perform_action(&mut self, node_index: NodeIndex, action: Action) {
        if !matches!(action, Action::Send { .. } | Action::RunJob(_)) {
            self.trace(format_args!("{} {action:?}", self.nodes[node_index].name));
        }
        match action {
            Action::Connect {
                connection,
                endpoint,
            } => {
                let server = match endpoint {
                    Endpoint::Hub(hub) => hub
                        .address
                        .parse()
                        .expect("a hub's address is its node index"),
                    Endpoint::Relay => self.scenario.hub_count,
                };
                self.network
                    .connect(&mut self.scheduler, node_index, connection, server);
            }
            Action::Send { connection, frames } => {
                (self.scheduler.now, node_index, &frames).hash(&mut self.trace_hasher);
                self.network
                    .send(&mut self.scheduler, node_index, connection, frames);
            }
            Action::Close { connection } => {
                self.network
                    .close(&mut self.scheduler, node_index, connection)
            }
            Action::RunJob(job) => {
                let is_slow = self.nodes[node_index].disk_faults.slow_end_time > self.scheduler.now;
                let factor = if is_slow { 30 } else { 1 } * if job.is_flush() { 1 } else { 4 };
                let delay = self
                    .scheduler
                    .draw_delay(self.scenario.max_disk_latency * factor);
                self.schedule_process_event(node_index, delay, ProcessEvent::RunJob(Box::new(job)));
            }
            Action::Reply { request_id, result } => {
                if let Some(request_id) = self.identities.route_reply(request_id, &result) {
                    self.push_observation(node_index, Observation::Reply { request_id, result });
                }
            }
            Action::Visible(ids) => self.push_observation(node_index, Observation::Announced(ids)),
            Action::RecordPosition(bytes) => {
                let position =
                    DurablePosition::of_store(self.get_process(node_index).machine.store());
                self.nodes[node_index].recorded_position = Some((bytes, position));
            }
            Action::HubsChanged(_) | Action::Log { .. } => {}
            Action::Stop { reason, .. } => {
                self.push_observation(node_index, Observation::Failed { reason })
            }
        }
    }

    pub(crate) fn deliver_packet(&mut self, direction: Direction) {
        let delivery = self
            .network
            .receive(&mut self.scheduler, direction, |index| {
                self.nodes[index].is_responsive()
            });
        let Some(Delivery {
            sender,
            receiver,
            id,
            packet,
            later_frames,
        }) = delivery
        else {
            return;
        };
        let input = match (packet, id) {
            (Packet::Connect, _) if self.nodes[receiver].process.is_some() => {
                let connection = self.network.accept(&mut self.scheduler, direction);
                let client = &self.nodes[sender];
                Input::Accepted {
                    connection,
                    certified_hub: client.is_hub().then(|| client.name.clone()),
                }
            }
            (Packet::Close, None) => return,
            (Packet::Connect, _) | (_, None) => {
                self.network
                    .send_packet(&mut self.scheduler, direction.reverse(), Packet::Close);
                return;
            }
            (Packet::Accept, Some(connection)) => Input::Connected { connection },
            (Packet::Close, Some(connection)) => {
                self.network.remove_socket(receiver, connection);
                Input::Disconnected {
                    connection,
                    reason: "closed by the other side".to_owned(),
                }
            }
            (Packet::Frame(body), Some(connection)) => {
                let mut frames = Vec::new();
                for body in std::iter::once(body).chain(later_frames) {
                    let message = Message::decode(&body).expect("a node sends valid frames");
                    let kind = find_consensus_kind(&message);
                    let is_dropped = kind
                        .zip(self.consensus_filter.as_ref())
                        .is_some_and(|(kind, is_dropped)| is_dropped(sender, receiver, kind));
                    if is_dropped {
                        continue;
                    }
                    if self.is_tracing {
                        let (sender, receiver) =
                            (&self.nodes[sender].name, &self.nodes[receiver].name);
                        self.trace(format_args!(
                            "{receiver} <- {sender} #{} {}",
                            direction.connection_number,
                            format_message(&message)
                        ));
                    }
                    if matches!(message, Message::PatchedArtifacts { .. }) {
                        self.statistics.count("manifest patches delivered");
                    }
                    if kind == Some(MessageKind::Snapshot) {
                        self.statistics.count(SNAPSHOT_STATISTIC);
                    }
                    if !self.nodes[sender].is_hub()
                        && let Some(id) = self.identities.find_foreign_artifact(
                            sender,
                            direction.connection_number,
                            &message,
                        )
                    {
                        self.push_observation(sender, Observation::ForeignPush(id));
                    }
                    if let Message::Batch(batch) = &message {
                        let records = parse_records(batch.body.clone()).unwrap_or_default();
                        let pages = records
                            .iter()
                            .filter(|record| record.kind == Kind::LedgerPage);
                        self.ledger_pages
                            .extend(pages.map(|record| record.reference()));
                    }
                    if !self.nodes[receiver].is_hub()
                        && let Message::Batch(batch) = message
                    {
                        self.push_observation(receiver, Observation::FeedBatch(batch));
                    }
                    frames.push(ParsedFrame::parse(body));
                }
                let inbounds = self.run_with_disk_errors(receiver, |cluster| {
                    Inbound::verify_frames(cluster.get_process(receiver).machine.store(), frames)
                });
                for inbound in inbounds {
                    self.queue_input(
                        receiver,
                        Input::Received {
                            connection,
                            inbound,
                        },
                    );
                }
                return;
            }
        };
        let (sender_name, receiver_name) = (&self.nodes[sender].name, &self.nodes[receiver].name);
        self.trace(format_args!(
            "{receiver_name} <- {sender_name} #{} {input:?}",
            direction.connection_number
        ));
        self.queue_input(receiver, input);
    }
}
