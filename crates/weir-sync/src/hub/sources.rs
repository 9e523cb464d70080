//! Choosing the peer from which each origin's batches come.
//!
//! The receiver chooses, so every batch normally arrives once. A small stream comes from its writer. A bulk stream
//! passes along the ring of hubs, so its writer sends it once instead of to every peer. Whenever a stream stalls
//! while another peer has more of it, that peer takes over, which covers dead writers and partial partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_format::{Lane, Origin, PerLane};

use super::peers::Peers;
use crate::replica::{Replica, compute_backoff};
use crate::replication::Receiver;
use crate::{ConnectionId, Message, NodeState, Time};

/// The backlog, in batches, up to which a stream counts as current and may move to its preferred source.
const MAX_CURRENT_BACKLOG: u64 = 64;
/// The time without data after which a stream moves to another peer that has more of it.
const STALL_TIMEOUTS: PerLane<Duration> = [
    Duration::from_nanos(116_666_666),
    Duration::from_millis(700),
];
/// How far a small stream may stay behind another peer before it moves there.
const SLOW_SOURCE_TIMEOUT: Duration = Duration::from_millis(700);
/// How long a stream stays with a substitute before it returns to its preferred source.
const SETTLING_TIME: Duration = Duration::from_millis(1400);

#[derive(Default)]
pub(super) struct Sources {
    by_origin: BTreeMap<Origin, Source>,
    needs_update: bool,
}

struct Source {
    connection: ConnectionId,
    start_time: Time,
    /// The last sequence number that this hub had at `start_time`.
    start_sequence: u64,
    /// The last time at which the stream was complete or the source was delivering.
    progress_time: Time,
    /// A sequence number that a peer had, and when that was noticed.
    target_sequence: (u64, Time),
    /// Recent changes of source. Each doubles the timeouts, so that overload does not cause ever more duplicates.
    switch_count: u32,
}

/// A responsive peer, as a possible source of one origin.
struct Candidate {
    connection: ConnectionId,
    is_writer: bool,
    sequence: u64,
}

impl Sources {
    pub(crate) fn request_update(&mut self) {
        self.needs_update = true;
    }

    /// Ends every subscription, until the next [`Self::update`].
    pub(super) fn suspend(&mut self, replica: &mut Replica) {
        for (origin, source) in std::mem::take(&mut self.by_origin) {
            replica.send(source.connection, &Message::UnsubscribeOrigin { origin });
        }
        self.needs_update = true;
    }

    pub(super) fn update(&mut self, replica: &mut Replica, peers: &Peers, receiver: &Receiver) {
        if !std::mem::take(&mut self.needs_update) {
            return;
        }
        let mut origins: BTreeSet<Origin> = self.by_origin.keys().copied().collect();
        for peer in peers.values().filter(|peer| peer.state.is_some()) {
            origins.extend(peer.origins.iter().flatten());
            let ahead = peer
                .durable
                .iter()
                .filter(|&(origin, sequence)| sequence > replica.storage.staged.get(origin));
            origins.extend(ahead.map(|(origin, _)| origin));
        }
        origins.retain(|origin| !replica.get_origins().contains(origin));
        for origin in origins {
            self.update_source(replica, peers, receiver, origin);
        }
    }

    /// Returns the responsive peers in ring order, going backwards from this hub.
    fn list_candidates(&self, replica: &Replica, peers: &Peers, origin: Origin) -> Vec<Candidate> {
        let peers = peers.iter().rev();
        let is_predecessor = |name: &str| name < &*replica.name;
        let ring = peers
            .clone()
            .filter(|(name, _)| is_predecessor(name))
            .chain(peers.filter(|(name, _)| !is_predecessor(name)));
        ring.filter(|(_, peer)| peer.is_responsive(replica))
            .filter_map(|(_, peer)| {
                let is_writer = peer.is_writer_of(origin);
                let sequence = peer.durable.get(origin);
                // A peer that is behind or cannot write would hold up everything after it in the ring.
                let is_useful = is_writer
                    || peer.can_confirm()
                    || sequence > replica.storage.staged.get(origin);
                if !is_useful {
                    return None;
                }
                let connection = peer.get_connection(replica, origin.lane())?;
                Some(Candidate {
                    connection,
                    is_writer,
                    sequence,
                })
            })
            .collect()
    }

    fn update_source(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        receiver: &Receiver,
        origin: Origin,
    ) {
        let (now, staged) = (replica.now, replica.storage.staged.get(origin));
        let candidates = self.list_candidates(replica, peers, origin);
        let holders: Vec<ConnectionId> = candidates
            .iter()
            .filter(|peer| peer.sequence > staged)
            .map(|peer| peer.connection)
            .collect();
        let highest = candidates
            .iter()
            .map(|peer| peer.sequence)
            .fold(staged, u64::max);
        let writer = candidates
            .iter()
            .find(|peer| peer.is_writer)
            .map(|peer| peer.connection);
        let preferred = match origin.lane() {
            Lane::Small => writer,
            Lane::Bulk => writer.and(candidates.first().map(|peer| peer.connection)),
        };
        let is_current = highest - staged <= MAX_CURRENT_BACKLOG;
        let is_recovering = replica.get_state() == NodeState::Recovering;
        let is_queued = receiver.has_queued_batch(replica, origin);

        let source = self.by_origin.get_mut(&origin);
        let Some((connection, source)) =
            source.and_then(|source| Some((replica.connections.get(&source.connection)?, source)))
        else {
            // A large backlog comes from one peer for all origins, whose log order puts references first.
            let first_holder = holders.first().copied();
            let is_preferred_ready =
                preferred.is_some_and(|id| holders.is_empty() || holders.contains(&id));
            let choice = if is_current && is_preferred_ready {
                preferred
            } else {
                first_holder
            };
            return self.set_source(replica, origin, choice, highest, 0);
        };

        if holders.is_empty() || is_queued {
            source.progress_time = now;
        } else if holders.contains(&source.connection) || Some(source.connection) == preferred {
            source.progress_time = source.progress_time.max(connection.last_data_time);
        }
        if staged >= source.target_sequence.0 || is_queued {
            source.target_sequence = (highest, now);
        }
        let scale = |timeout| compute_backoff(timeout, source.switch_count, timeout * 16);
        let stall_timeout = scale(STALL_TIMEOUTS[origin.lane()]);
        let is_stalled = now - source.progress_time >= stall_timeout;
        let is_slow = origin.lane() == Lane::Small
            && !is_recovering
            && !holders.is_empty()
            && now - source.target_sequence.1 >= scale(SLOW_SOURCE_TIMEOUT);
        let is_settled = now - source.start_time >= scale(SETTLING_TIME);
        let (current, switch_count) = (source.connection, source.switch_count);
        if is_stalled || is_slow {
            let next_index = holders
                .iter()
                .position(|&id| id == current)
                .map_or(0, |index| index + 1);
            if let Some(&next) = holders
                .get(next_index)
                .or(holders.first())
                .filter(|&&next| next != current)
            {
                self.set_source(replica, origin, Some(next), highest, switch_count + 1);
            }
        } else if is_current && (is_settled || (switch_count == 0 && preferred.is_some())) {
            match preferred {
                Some(id) if id == current => {
                    (source.switch_count, source.start_time) = (switch_count / 2, now)
                }
                // The writer is out of reach but alive, and its next batch will come the same way.
                None if !holders.is_empty() || staged > source.start_sequence => {
                    (source.start_time, source.start_sequence) = (now, staged)
                }
                _ => self.set_source(replica, origin, preferred, highest, switch_count),
            }
        }
    }

    fn set_source(
        &mut self,
        replica: &mut Replica,
        origin: Origin,
        connection: Option<ConnectionId>,
        highest: u64,
        switch_count: u32,
    ) {
        if let Some(previous) = self.by_origin.remove(&origin) {
            replica.send(previous.connection, &Message::UnsubscribeOrigin { origin });
        }
        let Some(connection) = connection else { return };
        tracing::debug!(%origin, source = %replica.connections[&connection].name, switch_count, "a stream has a new source");
        let (now, after) = (replica.now, replica.storage.staged.get(origin));
        let source = Source {
            connection,
            start_time: now,
            start_sequence: after,
            progress_time: now,
            target_sequence: (highest, now),
            switch_count,
        };
        self.by_origin.insert(origin, source);
        replica.send(connection, &Message::SubscribeOrigin { origin, after });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hub::fixture::{Fixture, get_peer_origin};
    use crate::replica::fixture::advance_clock;

    #[test]
    fn a_stream_comes_from_its_writer_until_it_stalls_and_another_peer_has_it() {
        let (mut hub, mut sources) = (Fixture::new(), Sources::default());
        let origin = get_peer_origin("hub-b", Lane::Small);
        let [writer, holder] =
            ["hub-b", "hub-c"].map(|name| hub.connect_peer(name, &[(origin, 1)]).0);
        for expected in [writer, writer, holder] {
            sources.request_update();
            sources.update(&mut hub.replica, &hub.peers, &Receiver::default());
            assert_eq!(sources.by_origin[&origin].connection, expected);
            advance_clock(&mut hub.replica, STALL_TIMEOUTS[Lane::Small] * 2 / 3);
        }
    }
}
