//! A hub that stays far behind its peers recovers again, so that no client reads from it after P5's 60 s and no push is
//! limited for it (journal/bugs/replication/minimum-rate-outruns-slow-hub.md).

use std::collections::VecDeque;
use std::time::Duration;

use weir_format::{Lane, VersionVector};

use super::lag::LagMonitor;
use super::peers::{Peer, Peers};
use crate::Time;
use crate::replica::Replica;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// They span more than [`MAX_SERVING_LAG`].
const MAX_SAMPLE_COUNT: usize = 60;
/// A peer that keeps up has stored and reported what this hub held this long ago.
const MIN_SAMPLE_AGE: Duration = Duration::from_secs(5);
/// How long a serving hub may lack a batch that two peers hold. The rest of P5's 60 s is for its leaves to move.
const MAX_SERVING_LAG: Duration = Duration::from_secs(55);
/// The lag below which a stale hub serves again.
const MAX_RESUMING_LAG: Duration = Duration::from_secs(10);
/// The peers that acknowledge a push without this hub (I7).
const MIN_PEER_COUNT: usize = 2;

/// The small streams at one time. A bulk batch can take any time to cross a link between two healthy sites.
struct Sample {
    time: Time,
    own_vector: VersionVector,
    /// What at least two peers had reported.
    replicated_vector: VersionVector,
}

impl Sample {
    fn new<'a>(replica: &Replica, peers: impl Iterator<Item = &'a Peer>) -> Self {
        let list_small_streams = |vector: &VersionVector| {
            Vec::from_iter(
                vector
                    .iter()
                    .filter(|(origin, _)| origin.lane() == Lane::Small),
            )
        };
        let (mut highest, mut replicated_vector) =
            (VersionVector::default(), VersionVector::default());
        for (origin, sequence) in peers.flat_map(|peer| list_small_streams(&peer.durable)) {
            replicated_vector.advance(origin, sequence.min(highest.get(origin)));
            highest.advance(origin, sequence);
        }
        Self {
            time: replica.now,
            own_vector: VersionVector::from_iter(list_small_streams(&replica.storage.durable)),
            replicated_vector,
        }
    }
}

#[derive(Default)]
pub(super) struct StalenessMonitor {
    /// Newest first.
    samples: VecDeque<Sample>,
    is_stale: bool,
}

impl StalenessMonitor {
    pub(super) fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Forgets the lag of a hub whose state already tells its clients that it is behind.
    pub(super) fn reset(&mut self) {
        *self = Self::default();
    }

    pub(super) fn tick(&mut self, replica: &Replica, peers: &Peers, lag_monitor: &LagMonitor) {
        let working_peers =
            (peers.iter()).filter(|(_, peer)| peer.can_confirm() && !peer.is_stalled);
        if (self.samples.front())
            .is_none_or(|sample| replica.get_age(sample.time) >= SAMPLE_INTERVAL)
        {
            let sample = Sample::new(replica, working_peers.clone().map(|(_, peer)| peer));
            self.samples.push_front(sample);
            self.samples.truncate(MAX_SAMPLE_COUNT);
        }
        // Every peer reports all streams, so the quickest link decides how old the reports are.
        let delays =
            (working_peers.clone()).map(|(name, _)| lag_monitor.get_message_delay(replica, name));
        let report_delay = delays.min().unwrap_or_default();
        let max_lag = if self.is_stale {
            MAX_RESUMING_LAG
        } else {
            MAX_SERVING_LAG
        };
        let min_age = max_lag.saturating_sub(report_delay).max(MIN_SAMPLE_AGE);
        let mut samples = self.samples.iter();
        let sample = samples.find(|sample| replica.get_age(sample.time) >= min_age);
        self.is_stale = sample.is_some_and(|sample| {
            let is_behind = report_delay >= max_lag
                || !replica.storage.durable.includes(&sample.replicated_vector);
            // A peer that lacks either vector would give stale answers too.
            let current_peers = working_peers.filter(|(_, peer)| {
                peer.durable.includes(&sample.replicated_vector)
                    && peer.durable.includes(&sample.own_vector)
            });
            is_behind && current_peers.count() >= MIN_PEER_COUNT
        });
    }
}
