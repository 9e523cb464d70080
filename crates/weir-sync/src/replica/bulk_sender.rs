//! Sends all of a node's bulk data as one background flow, at the [`BulkRate`].
//!
//! Left to TCP, every bulk connection gets an equal share of the link and together they fill its queue. Here they
//! take turns, a frame each, and hubs come before clients: acknowledgements and every later hub of the ring wait for
//! a hub's copy (journal/design/large-pushes.md). Other messages of a bulk connection overtake its queued frames.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use weir_format::limits::MAX_SEND_QUEUE_BYTES;

use super::bulk_rate::{BulkRate, HUB_TARGET_DELAY, LEAF_TARGET_DELAY};

use crate::{ConnectionId, ErrorCode, Message, SyncError, Time, Tuning};

/// A hub probes this many peers and uses the first answer, because only its own link delays them all.
pub(super) const PROBED_PEER_COUNT: usize = 3;
/// A frame is sent in slices of this much time at the current rate, or at four times the minimum if that is higher.
const SLICE_SECONDS: f64 = 0.0005;
/// The sending time that a late poll may make up for. Timers have a resolution of 1 ms.
const MAX_BURST_TIME: Duration = Duration::from_micros(1500);
/// While hubs have data waiting, clients get one slice in this many.
const CLIENT_SLICE_PERIOD: u64 = 8;

/// The parts of one frame.
type Frame = VecDeque<Bytes>;

pub(crate) struct BulkSender {
    /// The small-lane connections to probe. With none, the rate is unlimited.
    pub probe_connections: Vec<ConnectionId>,
    /// The connections to hubs, and those to clients.
    classes: [Class; 2],
    rate: BulkRate,
    next_send_time: Time,
    slice_count: u64,
    /// Whether all queues have been empty at some time since the last answer to a probe.
    has_been_idle: bool,
}

/// Connections of equal priority.
#[derive(Default)]
struct Class {
    /// The rest of the frame that is being sent, and the messages that wait for its end.
    current: Option<(ConnectionId, Frame)>,
    /// The connections that have whole frames waiting, in round-robin order.
    queues: VecDeque<Queue>,
}

struct Queue {
    id: ConnectionId,
    frames: VecDeque<Frame>,
    byte_count: usize,
}

fn count_bytes(frame: &Frame) -> usize {
    frame.iter().map(Bytes::len).sum()
}

impl Class {
    fn is_empty(&self) -> bool {
        self.current.is_none() && self.queues.is_empty()
    }

    fn take_slice(&mut self, max_bytes: usize) -> Option<(ConnectionId, Bytes)> {
        if self.current.is_none() {
            let mut queue = self.queues.pop_front()?;
            let frame = queue.frames.pop_front()?;
            queue.byte_count -= count_bytes(&frame);
            self.current = Some((queue.id, frame));
            if !queue.frames.is_empty() {
                self.queues.push_back(queue);
            }
        }
        let (id, frame) = self.current.as_mut()?;
        let slice = match frame.front_mut()? {
            part if part.len() > max_bytes => (*id, part.split_to(max_bytes)),
            _ => (*id, frame.pop_front()?),
        };
        self.current.take_if(|(_, frame)| frame.is_empty());
        Some(slice)
    }
}

impl BulkSender {
    pub(super) fn for_hub(now: Time, tuning: &Tuning) -> Self {
        Self {
            probe_connections: Vec::new(),
            classes: Default::default(),
            rate: BulkRate::new(now, HUB_TARGET_DELAY, tuning.min_bulk_rate),
            next_send_time: now,
            slice_count: 0,
            has_been_idle: false,
        }
    }

    pub(crate) fn for_leaf(now: Time, tuning: &Tuning) -> Self {
        Self {
            rate: BulkRate::new(now, LEAF_TARGET_DELAY, tuning.min_bulk_rate),
            ..Self::for_hub(now, tuning)
        }
    }

    /// Returns the bytes of the frames for `id` that have not been started.
    pub(crate) fn count_queued_bytes(&self, id: ConnectionId) -> usize {
        let mut queues = self.classes.iter().flat_map(|class| &class.queues);
        queues
            .find(|queue| queue.id == id)
            .map_or(0, |queue| queue.byte_count)
    }

    /// Returns the rest of the frame for `id` that has been sent in part. Any other message must follow it.
    pub(super) fn get_partial_frame(&mut self, id: ConnectionId) -> Option<&mut Frame> {
        let mut frames = self
            .classes
            .iter_mut()
            .filter_map(|class| class.current.as_mut());
        frames
            .find(|(current_id, _)| *current_id == id)
            .map(|(_, frame)| frame)
    }

    /// Removes everything that waits for `id`, and returns it in order.
    pub(super) fn remove_connection(&mut self, id: ConnectionId) -> Vec<Bytes> {
        let mut parts = Vec::new();
        for class in &mut self.classes {
            parts.extend(
                class
                    .current
                    .take_if(|current| current.0 == id)
                    .into_iter()
                    .flat_map(|current| current.1),
            );
            let index = class.queues.iter().position(|queue| queue.id == id);
            let queue = index.and_then(|index| class.queues.remove(index));
            parts.extend(queue.into_iter().flat_map(|queue| queue.frames).flatten());
        }
        parts
    }

    pub(super) fn is_empty(&self) -> bool {
        self.classes.iter().all(Class::is_empty)
    }

    fn take_slice(&mut self, max_bytes: usize) -> Option<(ConnectionId, Bytes)> {
        self.slice_count += 1;
        let first_index = usize::from(self.slice_count.is_multiple_of(CLIENT_SLICE_PERIOD));
        [first_index, 1 - first_index]
            .into_iter()
            .find_map(|index| self.classes[index].take_slice(max_bytes))
    }

    /// Fails if too much waits for `id` already. Credit bounds batches and pushes, but not the replies to a
    /// client that does not wait for them.
    pub(super) fn queue_frame(
        &mut self,
        id: ConnectionId,
        is_client: bool,
        frame: Frame,
    ) -> Result<(), SyncError> {
        let queues = &mut self.classes[usize::from(is_client)].queues;
        let byte_count = count_bytes(&frame);
        match queues.iter_mut().find(|queue| queue.id == id) {
            Some(queue) if queue.byte_count > MAX_SEND_QUEUE_BYTES => {
                let message =
                    format!("more than {MAX_SEND_QUEUE_BYTES} bytes of replies are unsent");
                return Err(SyncError::new(ErrorCode::Overloaded, message));
            }
            Some(queue) => {
                queue.byte_count += byte_count;
                queue.frames.push_back(frame);
            }
            None => queues.push_back(Queue {
                id,
                frames: [frame].into(),
                byte_count,
            }),
        }
        Ok(())
    }

    /// Returns the message for the `probe_connections`, if one is due. Its payload is the time.
    pub(super) fn begin_probe(&mut self, now: Time) -> Option<Message> {
        if self.probe_connections.is_empty() || !self.rate.begin_probe(now) {
            return None;
        }
        Some(Message::Ping {
            payload: now.as_micros() as u64,
        })
    }

    pub(crate) fn finish_probe(&mut self, now: Time, payload: u64) {
        if self
            .rate
            .finish_probe(now, Duration::from_micros(payload), !self.has_been_idle)
        {
            self.has_been_idle = self.is_empty();
        }
    }

    /// Returns the slices that are due, and the time of the next.
    pub(super) fn take_due_slices(
        &mut self,
        now: Time,
        min_rate: f64,
    ) -> (Vec<(ConnectionId, Bytes)>, Time) {
        let rate = if self.probe_connections.is_empty() {
            f64::INFINITY
        } else {
            self.rate.get_bytes_per_second(now)
        };
        let slice_bytes = (rate.max(4.0 * min_rate) * SLICE_SECONDS).ceil() as usize;
        self.next_send_time = self.next_send_time.max(now.saturating_sub(MAX_BURST_TIME));
        let mut slices = Vec::new();
        while self.next_send_time <= now
            && let Some((id, slice)) = self.take_slice(slice_bytes)
        {
            self.next_send_time += Duration::from_secs_f64(slice.len() as f64 / rate);
            self.rate.record_send(slice.len());
            slices.push((id, slice));
        }
        self.has_been_idle |= self.is_empty();
        (slices, self.next_send_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hubs_take_turns_and_leave_clients_one_slice_in_eight() {
        let mut sender = BulkSender::for_hub(Time::ZERO, &Tuning::default());
        let [first, second, client] = [1, 2, 3].map(ConnectionId::Inbound);
        for id in [client, first, second] {
            for _ in 0..4 {
                sender
                    .queue_frame(id, id == client, [Bytes::from_static(b"frame")].into())
                    .unwrap();
            }
        }
        let (slices, _) = sender.take_due_slices(Time::ZERO, 1.0);
        let ids: Vec<_> = slices.iter().map(|(id, _)| *id).collect();
        assert_eq!(
            ids[..9],
            [
                first, second, first, second, first, second, first, client, second
            ]
        );
    }
}
