//! Choosing the peer from which each origin's batches come.
//!
//! The receiver chooses, so every batch normally arrives once. A small stream comes from its writer. A bulk stream
//! passes along the ring of hubs, so its writer sends it once instead of to every peer. Whenever a stream stalls
//! while another peer has more of it, that peer takes over, which covers dead writers and partial partitions.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Lane, Origin};

use super::Hub;
use crate::replica::compute_backoff;
use crate::{ConnectionId, Message, NodeState, Time};

/// The backlog, in batches, up to which a stream counts as current and may move to its preferred source.
const MAX_CURRENT_BACKLOG: u64 = 64;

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
    pub fn request_update(&mut self) {
        self.needs_update = true;
    }
}

impl Hub {
    pub(super) fn update_sources(&mut self, is_tick: bool) {
        if !std::mem::take(&mut self.sources.needs_update) && !is_tick {
            return;
        }
        let mut origins: BTreeSet<Origin> = self.sources.by_origin.keys().copied().collect();
        for peer in self.peers.values().filter(|peer| peer.state.is_some()) {
            origins.extend(peer.origins.iter().flatten());
            let ahead = peer
                .durable
                .iter()
                .filter(|&(origin, sequence)| sequence > self.replica.storage.staged.get(origin));
            origins.extend(ahead.map(|(origin, _)| origin));
        }
        origins.retain(|origin| !self.origins.contains(origin));
        origins
            .into_iter()
            .for_each(|origin| self.update_source(origin));
    }

    /// Returns the responsive peers in ring order, going backwards from this hub.
    fn list_candidates(&self, origin: Origin) -> Vec<Candidate> {
        let peers = self.peers.iter().rev();
        let is_predecessor = |name: &str| name < &*self.replica.name;
        let ring = peers
            .clone()
            .filter(|(name, _)| is_predecessor(name))
            .chain(peers.filter(|(name, _)| !is_predecessor(name)));
        ring.filter(|(_, peer)| peer.is_responsive(&self.replica))
            .filter_map(|(_, peer)| {
                let is_writer = peer
                    .origins
                    .is_some_and(|origins| origins.contains(&origin));
                let sequence = peer.durable.get(origin);
                // A peer that is behind or cannot write would hold up everything after it in the ring.
                let is_useful = is_writer
                    || peer.can_confirm()
                    || sequence > self.replica.storage.staged.get(origin);
                let connection = peer
                    .get_connection(&self.replica, origin.lane())
                    .filter(|_| is_useful)?;
                Some(Candidate {
                    connection,
                    is_writer,
                    sequence,
                })
            })
            .collect()
    }

    fn update_source(&mut self, origin: Origin) {
        let (now, staged) = (self.replica.now, self.replica.storage.staged.get(origin));
        let candidates = self.list_candidates(origin);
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
        let is_recovering = self.replica.get_state() == NodeState::Recovering;
        let is_queued = self.replica.has_queued_batch(origin);
        let base_timeout = self.replica.tuning.failover_timeout;

        let source = self.sources.by_origin.get_mut(&origin);
        let Some((connection, source)) = source
            .and_then(|source| Some((self.replica.connections.get(&source.connection)?, source)))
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
            return self.set_source(origin, choice, highest, 0);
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
        let stall_timeout = scale(if origin.lane() == Lane::Small {
            base_timeout / 3
        } else {
            base_timeout * 2
        });
        let is_stalled = now - source.progress_time >= stall_timeout;
        let is_slow = origin.lane() == Lane::Small
            && !is_recovering
            && !holders.is_empty()
            && now - source.target_sequence.1 >= scale(base_timeout * 2);
        let is_settled = now - source.start_time >= scale(base_timeout * 4);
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
                self.set_source(origin, Some(next), highest, switch_count + 1);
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
                _ => self.set_source(origin, preferred, highest, switch_count),
            }
        }
    }

    fn set_source(
        &mut self,
        origin: Origin,
        connection: Option<ConnectionId>,
        highest: u64,
        switch_count: u32,
    ) {
        if let Some(previous) = self.sources.by_origin.remove(&origin) {
            self.replica
                .send(previous.connection, &Message::UnsubscribeOrigin { origin });
        }
        let Some(connection) = connection else { return };
        let (now, after) = (self.replica.now, self.replica.storage.staged.get(origin));
        let source = Source {
            connection,
            start_time: now,
            start_sequence: after,
            progress_time: now,
            target_sequence: (highest, now),
            switch_count,
        };
        self.sources.by_origin.insert(origin, source);
        self.replica
            .send(connection, &Message::SubscribeOrigin { origin, after });
    }
}
