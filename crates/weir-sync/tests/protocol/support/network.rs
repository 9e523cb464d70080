//! A deterministic driver: state machines on memory disks, joined by ordered links, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use rand::{Rng, SeedableRng};
use weir_store::disk::MemoryDisk;
use weir_sync::{
    Action, ConnectionId, Endpoint, FRAME_HEADER_BYTES, Inbound, Input, Job, JobClass, JobKind,
    Message, ParsedFrame, Response, StateMachine, SyncError, Time, parse_frame_header,
};

const LATENCY: Duration = Duration::from_millis(1);
const JOB_TIME: Duration = Duration::from_micros(500);
/// The least time after which TCP sends a lost segment again. Each further loss doubles it.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// One side of a connection.
type Socket = (String, ConnectionId);

/// A process. Without a state machine it is stopped, or is a raw client whose messages a test reads.
pub(crate) struct Node {
    pub machine: Option<Box<dyn StateMachine>>,
    pub disk: MemoryDisk,
    pub recorded_position: Option<Bytes>,
    pub relay: Option<String>,
    pub is_paused: bool,
    /// The jobs that do not finish while this is set.
    pub hung_job_kind: Option<JobKind>,
    /// The same for a class of clients' jobs.
    pub hung_job_class: Option<JobClass>,
    /// The class whose optional jobs are refused.
    pub overloaded_job_class: Option<JobClass>,
    /// The class of each job that was started for a client.
    pub job_classes: Vec<JobClass>,
    /// How long each flush of the store or the tip log takes.
    pub flush_time: Duration,
    /// The bytes a second of a first-in, first-out link that all of the node's connections send through.
    pub link_rate: Option<f64>,
    link_free_time: Time,
    /// The delay of all that the node sends or receives.
    pub added_latency: Duration,
    /// The probability with which each transmission from or to the node is lost.
    pub loss_probability: f64,
    /// How many connections the node has opened.
    pub dial_count: usize,
    pub replies: BTreeMap<u64, Result<Response, SyncError>>,
    pub inbox: Vec<Message>,
    /// The real time spent in the state machine, without decoding and jobs.
    pub busy_time: Duration,
    pub send_count: usize,
    jobs: Vec<(Time, Job)>,
    needs_poll: bool,
}

impl Node {
    /// Makes the running jobs of `kind` never finish, and returns their number.
    pub(crate) fn drop_jobs(&mut self, kind: JobKind) -> usize {
        let is_dropped = |(_, job): &mut (Time, Job)| job.kind() == kind;
        self.jobs.extract_if(.., is_dropped).count()
    }
}

fn is_hung(job: &Job, kind: Option<JobKind>, class: Option<JobClass>) -> bool {
    Some(job.kind()) == kind || (class.is_some() && job.class() == class)
}

enum Packet {
    Open { certified_hub: Option<String> },
    Opened,
    Data(Bytes),
    Closed,
}

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    packets: std::collections::VecDeque<(Time, Packet)>,
    buffer: BytesMut,
}

#[derive(Default)]
pub(crate) struct Network {
    pub now: Time,
    pub nodes: BTreeMap<String, Node>,
    /// The directions, as sender and receiver, in which nothing is delivered.
    pub blocked: BTreeSet<(String, String)>,
    /// Bytes a second, for the directions that are slow.
    pub bandwidths: BTreeMap<(String, String), f64>,
    /// The delay of every message, besides [`LATENCY`].
    pub added_latency: Duration,
    /// The bytes sent in each direction.
    pub traffic: BTreeMap<(String, String), usize>,
    /// The other side of each open socket.
    peers: BTreeMap<Socket, Socket>,
    /// Keyed by the receiving socket and the sender's name.
    pipes: BTreeMap<(Socket, String), Pipe>,
    last_number: u64,
    loss_seed: u64,
}

impl Network {
    pub(crate) fn add_node(&mut self, name: &str) -> &mut Node {
        let disk = MemoryDisk::new(self.allocate_number());
        self.nodes.entry(name.to_owned()).or_insert_with(|| Node {
            machine: None,
            disk,
            recorded_position: None,
            relay: None,
            is_paused: false,
            hung_job_kind: None,
            hung_job_class: None,
            overloaded_job_class: None,
            job_classes: Vec::new(),
            flush_time: JOB_TIME,
            link_rate: None,
            link_free_time: Time::ZERO,
            added_latency: Duration::ZERO,
            loss_probability: 0.0,
            dial_count: 0,
            replies: BTreeMap::new(),
            inbox: Vec::new(),
            busy_time: Duration::ZERO,
            send_count: 0,
            jobs: Vec::new(),
            needs_poll: true,
        })
    }

    pub(crate) fn get_node(&mut self, name: &str) -> &mut Node {
        self.nodes.get_mut(name).expect("the node exists")
    }

    /// Returns the connections of `name` whose other side is `other`.
    pub(crate) fn list_connections(&self, name: &str, other: &str) -> Vec<ConnectionId> {
        let sockets = self.peers.iter();
        let matches = sockets.filter(|(socket, peer)| socket.0 == name && peer.0 == other);
        matches.map(|(socket, _)| socket.1).collect()
    }

    pub(crate) fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Stops the process and drops its unsynced writes. Its connections are reset.
    pub(crate) fn kill(&mut self, name: &str) {
        let node = self.get_node(name);
        (node.machine, node.jobs, node.is_paused) = (None, Vec::new(), false);
        node.disk.lose_power();
        let sockets: Vec<Socket> = self
            .peers
            .keys()
            .filter(|socket| socket.0 == name)
            .cloned()
            .collect();
        sockets.into_iter().for_each(|socket| self.close(&socket));
    }

    /// Resets every connection of the nodes whose names start with `prefix`.
    pub(crate) fn reset_connections(&mut self, prefix: &str) {
        self.reset_connections_between(prefix, "");
    }

    /// Resets the connections from the nodes whose names start with `prefix` to those with `peer_prefix`.
    pub(crate) fn reset_connections_between(&mut self, prefix: &str, peer_prefix: &str) {
        let sockets: Vec<Socket> = self
            .peers
            .iter()
            .filter(|(socket, peer)| {
                socket.0.starts_with(prefix) && peer.0.starts_with(peer_prefix)
            })
            .map(|(socket, _)| socket.clone())
            .collect();
        for socket in sockets {
            self.close(&socket);
            let reason = "connection reset".to_owned();
            self.give_input(
                &socket.0,
                Input::Disconnected {
                    connection: socket.1,
                    reason,
                },
            );
        }
    }

    pub(crate) fn give_input(&mut self, name: &str, input: Input) {
        let now = self.now;
        let node = self.get_node(name);
        node.needs_poll = true;
        if let Some(machine) = &mut node.machine {
            measure_time(&mut node.busy_time, || machine.handle_input(now, input));
        }
    }

    pub(crate) fn connect(&mut self, socket: Socket, target: &str, certified_hub: Option<String>) {
        let remote = (
            target.to_owned(),
            ConnectionId::Inbound(self.allocate_number()),
        );
        self.peers
            .extend([(socket.clone(), remote.clone()), (remote, socket.clone())]);
        self.transmit(&socket, Packet::Open { certified_hub });
    }

    pub(crate) fn send(&mut self, socket: &Socket, frames: Bytes) {
        self.transmit(socket, Packet::Data(frames));
    }

    /// Discards the packets from `sender` that `receiver` has not received yet.
    pub(crate) fn drop_packets(&mut self, sender: &str, receiver: &str) {
        for ((socket, name), pipe) in &mut self.pipes {
            if socket.0 == receiver && name == sender {
                pipe.packets.clear();
            }
        }
    }

    /// Sends `frames` on the first connection between two nodes, as if `sender` had.
    pub(crate) fn inject_frames(&mut self, sender: &str, receiver: &str, frames: Bytes) {
        let sockets = self
            .peers
            .iter()
            .find(|(local, remote)| local.0 == sender && remote.0 == receiver);
        self.send(&sockets.expect("the nodes are connected").0.clone(), frames);
    }

    pub(crate) fn close(&mut self, socket: &Socket) {
        self.transmit(socket, Packet::Closed);
        self.peers.remove(socket);
    }

    fn transmit(&mut self, socket: &Socket, packet: Packet) {
        let Some(remote) = self.peers.get(socket) else {
            return;
        };
        let direction = (socket.0.clone(), remote.0.clone());
        let mut latency = LATENCY + self.added_latency;
        for node in [&socket.0, &remote.0]
            .into_iter()
            .filter_map(|name| self.nodes.get(name))
        {
            latency += node.added_latency;
            if node.loss_probability > 0.0 {
                self.loss_seed += 1;
                let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(self.loss_seed);
                let loss_count = (0..)
                    .take_while(|_| random.random_bool(node.loss_probability))
                    .count();
                latency += RETRANSMISSION_TIMEOUT * ((1 << loss_count) - 1);
            }
        }
        let pipe = self
            .pipes
            .entry((remote.clone(), socket.0.clone()))
            .or_default();
        let mut time = pipe
            .packets
            .back()
            .map_or(Time::ZERO, |(time, _)| *time)
            .max(self.now + latency);
        let Packet::Data(mut data) = packet else {
            return pipe.packets.push_back((time, packet));
        };
        let node = self.nodes.get_mut(&socket.0).expect("the node exists");
        if let Some(rate) = node.link_rate {
            node.link_free_time = node.link_free_time.max(self.now)
                + Duration::from_secs_f64(data.len() as f64 / rate);
            time = time.max(node.link_free_time + LATENCY);
        }
        let bandwidth = self.bandwidths.get(&direction).copied();
        *self.traffic.entry(direction).or_default() += data.len();
        while !data.is_empty() {
            let part = data
                .split_to(bandwidth.map_or(data.len(), |rate| data.len().min(rate as usize / 20)));
            time += Duration::from_secs_f64(bandwidth.map_or(0.0, |rate| part.len() as f64 / rate));
            pipe.packets.push_back((time, Packet::Data(part)));
        }
    }

    fn can_deliver(&self, (socket, sender): &(Socket, String)) -> bool {
        !self.nodes[&socket.0].is_paused
            && (self.blocked.is_empty()
                || !self.blocked.contains(&(sender.clone(), socket.0.clone())))
    }

    /// Handles everything that is due, and advances the time to the next event or to `deadline`.
    pub(crate) fn step(&mut self, deadline: Time) {
        let now = self.now;
        let is_due = |pipe: &Pipe| pipe.packets.front().is_some_and(|(time, _)| *time <= now);
        let due_pipes = self
            .pipes
            .iter()
            .filter(|(key, pipe)| is_due(pipe) && self.can_deliver(key));
        for key in due_pipes.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            while let Some((_, packet)) = self
                .pipes
                .get_mut(&key)
                .and_then(|pipe| pipe.packets.pop_front_if(|(time, _)| *time <= now))
            {
                self.deliver(&key, packet);
            }
        }
        self.pipes
            .retain(|_, pipe| !pipe.packets.is_empty() || !pipe.buffer.is_empty());
        for name in self.nodes.keys().cloned().collect::<Vec<_>>() {
            self.run_node(&name);
        }
        let pipes = self.pipes.iter().filter(|(key, _)| self.can_deliver(key));
        let packet_times =
            pipes.filter_map(|(_, pipe)| pipe.packets.front().map(|(time, _)| *time));
        let node_times = self
            .nodes
            .values()
            .filter(|node| !node.is_paused)
            .flat_map(|node| {
                let jobs = node
                    .jobs
                    .iter()
                    .filter(|(_, job)| !is_hung(job, node.hung_job_kind, node.hung_job_class));
                jobs.map(|(time, _)| *time).chain(
                    node.machine
                        .as_ref()
                        .map(|machine| machine.get_next_timeout()),
                )
            });
        self.now = packet_times
            .chain(node_times)
            .fold(deadline, Time::min)
            .max(now + Duration::from_micros(10));
    }

    fn deliver(&mut self, key: &(Socket, String), packet: Packet) {
        let socket = &key.0;
        let (name, connection) = (&socket.0, socket.1);
        match packet {
            _ if !self.peers.contains_key(socket) => {}
            Packet::Open { .. } if self.nodes[name].machine.is_none() => self.close(socket),
            Packet::Open { certified_hub } => {
                self.give_input(
                    name,
                    Input::Accepted {
                        connection,
                        certified_hub,
                    },
                );
                self.transmit(socket, Packet::Opened);
            }
            Packet::Opened => self.give_input(name, Input::Connected { connection }),
            Packet::Closed => {
                self.peers.remove(socket);
                self.give_input(
                    name,
                    Input::Disconnected {
                        connection,
                        reason: "connection reset".to_owned(),
                    },
                );
            }
            Packet::Data(data) => {
                let buffer = &mut self.pipes.get_mut(key).expect("the pipe exists").buffer;
                buffer.extend_from_slice(&data);
                let bodies: Vec<Bytes> = std::iter::from_fn(|| take_frame(buffer)).collect();
                if bodies.is_empty() {
                    self.give_input(name, Input::Receiving { connection });
                }
                let node = self.get_node(name);
                let Some(machine) = &node.machine else {
                    let decode = |body| Message::decode(body).expect("nodes send valid frames");
                    return node.inbox.extend(bodies.iter().map(decode));
                };
                let frames = bodies.into_iter().map(ParsedFrame::parse).collect();
                for inbound in Inbound::verify_frames(machine.store(), frames) {
                    self.give_input(
                        name,
                        Input::Received {
                            connection,
                            inbound,
                        },
                    );
                }
            }
        }
    }

    fn run_node(&mut self, name: &str) {
        let now = self.now;
        let node = self.get_node(name);
        let Some(machine) = node.machine.as_mut().filter(|_| !node.is_paused) else {
            return;
        };
        let is_due = |(time, job): &mut (Time, Job)| {
            *time <= now && !is_hung(job, node.hung_job_kind, node.hung_job_class)
        };
        for (_, job) in node.jobs.extract_if(.., is_due) {
            let is_refused = job.is_optional() && job.class() == node.overloaded_job_class;
            let input = Input::JobFinished(if is_refused { job.refuse() } else { job.run() });
            measure_time(&mut node.busy_time, || machine.handle_input(now, input));
            node.needs_poll = true;
        }
        let mut actions = Vec::new();
        if std::mem::take(&mut node.needs_poll) || machine.get_next_timeout() <= now {
            measure_time(&mut node.busy_time, || {
                machine.poll_actions(now, &mut actions)
            });
        }
        node.send_count += actions
            .iter()
            .filter(|action| matches!(action, Action::Send { .. }))
            .count();
        actions
            .into_iter()
            .for_each(|action| self.perform(name, action));
    }

    fn perform(&mut self, name: &str, action: Action) {
        let now = self.now;
        let node = self.get_node(name);
        match action {
            Action::Connect {
                connection,
                endpoint,
            } => {
                node.dial_count += 1;
                let target = match endpoint {
                    Endpoint::Hub(hub) => hub.name,
                    Endpoint::Relay => node.relay.clone().expect("the leaf has a relay"),
                };
                self.connect(
                    (name.to_owned(), connection),
                    &target,
                    name.starts_with("hub").then(|| name.to_owned()),
                );
            }
            Action::Send { connection, frames } => {
                self.send(&(name.to_owned(), connection), frames)
            }
            Action::Close { connection } => self.close(&(name.to_owned(), connection)),
            Action::RunJob(job) => {
                node.job_classes.extend(job.class());
                let duration = if job.is_flush() {
                    node.flush_time
                } else {
                    JOB_TIME
                };
                node.jobs.push((now + duration, job));
            }
            Action::Reply { request_id, result } => {
                assert!(
                    node.replies.insert(request_id, result).is_none(),
                    "request {request_id} has two replies"
                );
            }
            Action::RecordPosition(position) => node.recorded_position = Some(position),
            Action::Log { message, .. } => eprintln!("{now:>12.3?} {name}: {message}"),
            Action::Stop { .. } => self.kill(name),
            Action::Visible(_) | Action::HubsChanged(_) => {}
        }
    }
}

fn measure_time(total: &mut Duration, work: impl FnOnce()) {
    let start_time = Instant::now();
    work();
    *total += start_time.elapsed();
}

fn take_frame(buffer: &mut BytesMut) -> Option<Bytes> {
    let length = parse_frame_header(*buffer.first_chunk()?, usize::MAX).expect("there is no limit");
    (buffer.len() >= FRAME_HEADER_BYTES + length).then(|| {
        buffer.advance(FRAME_HEADER_BYTES);
        buffer.split_to(length).freeze()
    })
}
