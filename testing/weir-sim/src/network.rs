//! Ordered, reliable connections over links that can be slow, blocked in one direction, or reset.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use weir_sync::{ConnectionId, FRAME_HEADER_BYTES, Time, parse_frame_header};

use crate::node::NodeIndex;
use crate::scheduler::{Event, Scheduler};

/// One direction of a connection, which also names the socket that sends in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Direction {
    pub connection_number: u64,
    pub is_from_client: bool,
}

impl Direction {
    pub(crate) fn reverse(self) -> Self {
        Self {
            is_from_client: !self.is_from_client,
            ..self
        }
    }
}

#[derive(Debug)]
pub(crate) enum Packet {
    Connect,
    Accept,
    Frame(Bytes),
    /// The sender closed the connection, or its machine knows no such connection.
    Close,
}

struct Socket {
    sender: NodeIndex,
    receiver: NodeIndex,
    /// The name that the sender's process knows the socket by, while it is open.
    id: Option<ConnectionId>,
    /// Sent bytes that do not yet form a frame.
    partial_frame: Vec<u8>,
    /// Packets in flight, with their earliest arrival times.
    packets: VecDeque<(Time, Packet)>,
    is_scheduled: bool,
}

/// A packet that has reached the machine `receiver`.
pub(crate) struct Delivery {
    pub sender: NodeIndex,
    pub receiver: NodeIndex,
    /// The receiver's name for the connection, if it has it open.
    pub id: Option<ConnectionId>,
    pub packet: Packet,
    /// The frames that follow a frame in the same read.
    pub later_frames: Vec<Bytes>,
}

#[derive(Default)]
pub(crate) struct Network {
    sockets: Vec<Socket>,
    open_sockets: BTreeMap<(NodeIndex, ConnectionId), Direction>,
    /// For each (sender, receiver), the time until which it delivers nothing.
    blocked_links: BTreeMap<(NodeIndex, NodeIndex), Time>,
    /// For each node, the extra latency of its links and the time at which that ends.
    slow_nodes: BTreeMap<NodeIndex, (Duration, Time)>,
    /// Directions whose next packet waits for a link or a receiver.
    stalled: Vec<Direction>,
    max_latency: Duration,
}

impl Network {
    pub(crate) fn new(max_latency: Duration) -> Self {
        Self {
            max_latency,
            ..Self::default()
        }
    }

    pub(crate) fn connect(
        &mut self,
        scheduler: &mut Scheduler,
        client: NodeIndex,
        id: ConnectionId,
        server: NodeIndex,
    ) {
        let direction = Direction {
            connection_number: self.sockets.len() as u64 / 2,
            is_from_client: true,
        };
        for (sender, receiver) in [(server, client), (client, server)] {
            let (partial_frame, packets) = Default::default();
            self.sockets.push(Socket {
                sender,
                receiver,
                id: None,
                partial_frame,
                packets,
                is_scheduled: false,
            });
        }
        self.open_socket(direction, id);
        self.send_packet(scheduler, direction, Packet::Connect);
    }

    /// Opens the server's socket of the connection whose [`Packet::Connect`] came in `direction`.
    pub(crate) fn accept(
        &mut self,
        scheduler: &mut Scheduler,
        direction: Direction,
    ) -> ConnectionId {
        let id = ConnectionId::Inbound(direction.connection_number);
        self.open_socket(direction.reverse(), id);
        self.send_packet(scheduler, direction.reverse(), Packet::Accept);
        id
    }

    /// Sends `bytes`, which may end within a frame.
    pub(crate) fn send(
        &mut self,
        scheduler: &mut Scheduler,
        node: NodeIndex,
        id: ConnectionId,
        mut bytes: Bytes,
    ) {
        let Some(&direction) = self.open_sockets.get(&(node, id)) else {
            return;
        };
        let partial_frame = std::mem::take(&mut self.get_socket(direction).partial_frame);
        if !partial_frame.is_empty() {
            bytes = [&partial_frame[..], &bytes].concat().into();
        }
        while let Some(&header) = bytes.first_chunk() {
            let body_length =
                parse_frame_header(header, usize::MAX).expect("a node sent an invalid header");
            if bytes.len() < FRAME_HEADER_BYTES + body_length {
                break;
            }
            let body = bytes
                .split_to(FRAME_HEADER_BYTES + body_length)
                .slice(FRAME_HEADER_BYTES..);
            self.send_packet(scheduler, direction, Packet::Frame(body));
        }
        self.get_socket(direction).partial_frame = bytes.to_vec();
    }

    pub(crate) fn send_packet(
        &mut self,
        scheduler: &mut Scheduler,
        direction: Direction,
        packet: Packet,
    ) {
        let &mut Socket {
            sender, receiver, ..
        } = self.get_socket(direction);
        let slowdowns = [sender, receiver]
            .into_iter()
            .filter_map(|node| self.slow_nodes.get(&node));
        let extra_latency: Duration = slowdowns
            .filter(|slow| slow.1 > scheduler.now)
            .map(|slow| slow.0)
            .sum();
        let arrival_time = scheduler.now + extra_latency + scheduler.draw_delay(self.max_latency);
        self.get_socket(direction)
            .packets
            .push_back((arrival_time, packet));
        self.schedule_next_packet(scheduler, direction);
    }

    /// Closes a socket. What it has sent still arrives.
    pub(crate) fn close(&mut self, scheduler: &mut Scheduler, node: NodeIndex, id: ConnectionId) {
        if let Some(direction) = self.remove_socket(node, id) {
            self.send_packet(scheduler, direction, Packet::Close);
        }
    }

    /// Closes a socket and loses a random suffix of what it has sent. If `is_silent`, the other
    /// side learns of it only when it next sends.
    pub(crate) fn abort(
        &mut self,
        scheduler: &mut Scheduler,
        node: NodeIndex,
        id: ConnectionId,
        is_silent: bool,
    ) {
        let Some(direction) = self.remove_socket(node, id) else {
            return;
        };
        let packets = &mut self.get_socket(direction).packets;
        packets.truncate(scheduler.random.random_range(0..=packets.len()));
        if !is_silent {
            self.send_packet(scheduler, direction, Packet::Close);
        }
    }

    /// Closes a socket without sending anything.
    pub(crate) fn remove_socket(&mut self, node: NodeIndex, id: ConnectionId) -> Option<Direction> {
        let direction = self.open_sockets.remove(&(node, id))?;
        self.get_socket(direction).id = None;
        Some(direction)
    }

    pub(crate) fn list_connections(&self, node: NodeIndex) -> Vec<ConnectionId> {
        self.open_sockets
            .keys()
            .filter(|key| key.0 == node)
            .map(|key| key.1)
            .collect()
    }

    /// Returns the packet that is due in `direction`, unless its link is blocked or its receiver
    /// is unresponsive. The packet then waits for [`Network::retry_stalled`].
    pub(crate) fn receive(
        &mut self,
        scheduler: &mut Scheduler,
        direction: Direction,
        is_responsive: impl Fn(NodeIndex) -> bool,
    ) -> Option<Delivery> {
        let socket = self.get_socket(direction);
        socket.is_scheduled = false;
        let (sender, receiver) = (socket.sender, socket.receiver);
        let is_blocked = self
            .blocked_links
            .get(&(sender, receiver))
            .is_some_and(|&end| end > scheduler.now);
        if is_blocked || !is_responsive(receiver) {
            self.get_socket(direction).is_scheduled = true;
            self.stalled.push(direction);
            return None;
        }
        let (_, packet) = self.get_socket(direction).packets.pop_front()?;
        let mut later_frames = Vec::new();
        if matches!(packet, Packet::Frame(_)) && scheduler.random.random() {
            let is_due = |(time, packet): &mut (Time, Packet)| {
                *time <= scheduler.now && matches!(packet, Packet::Frame(_))
            };
            while let Some((_, Packet::Frame(body))) =
                self.get_socket(direction).packets.pop_front_if(is_due)
            {
                later_frames.push(body);
            }
        }
        self.schedule_next_packet(scheduler, direction);
        Some(Delivery {
            sender,
            receiver,
            id: self.get_socket(direction.reverse()).id,
            packet,
            later_frames,
        })
    }

    /// Retransmits on every stalled direction.
    pub(crate) fn retry_stalled(&mut self, scheduler: &mut Scheduler) {
        for direction in self.stalled.drain(..) {
            let delay = scheduler.draw_delay(Duration::from_millis(200));
            scheduler.schedule(delay, Event::Packet(direction));
        }
    }

    pub(crate) fn block_link(&mut self, sender: NodeIndex, receiver: NodeIndex, end_time: Time) {
        let entry = self.blocked_links.entry((sender, receiver)).or_default();
        *entry = end_time.max(*entry);
    }

    pub(crate) fn slow_down(&mut self, node: NodeIndex, extra_latency: Duration, end_time: Time) {
        self.slow_nodes.insert(node, (extra_latency, end_time));
    }

    pub(crate) fn end_faults(&mut self, scheduler: &mut Scheduler) {
        self.blocked_links.clear();
        self.slow_nodes.clear();
        self.retry_stalled(scheduler);
    }

    fn get_socket(&mut self, direction: Direction) -> &mut Socket {
        &mut self.sockets
            [direction.connection_number as usize * 2 + usize::from(direction.is_from_client)]
    }

    fn open_socket(&mut self, direction: Direction, id: ConnectionId) {
        let socket = self.get_socket(direction);
        socket.id = Some(id);
        let node = socket.sender;
        self.open_sockets.insert((node, id), direction);
    }

    fn schedule_next_packet(&mut self, scheduler: &mut Scheduler, direction: Direction) {
        let socket = self.get_socket(direction);
        if let (false, Some((arrival_time, _))) = (socket.is_scheduled, socket.packets.front()) {
            socket.is_scheduled = true;
            scheduler.schedule(
                arrival_time.saturating_sub(scheduler.now),
                Event::Packet(direction),
            );
        }
    }
}
