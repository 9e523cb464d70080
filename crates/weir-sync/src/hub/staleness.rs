//! A hub that stays far behind its peers recovers again, so that no client reads from it after P5's 60 s and no push is
//! limited for it (journal/bugs/replication/minimum-rate-outruns-slow-hub.md).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use weir_format::VersionVector;

use super::lag::LagMonitor;
use super::peers::{Peer, Peers};
use crate::Time;
use crate::replica::Replica;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// They span more than [`MAX_SERVING_LAG`].
const MAX_SAMPLE_COUNT: usize = 60;
/// How long a serving hub may lack a batch that two peers hold. The rest of P5's 60 s is for its leaves to move.
const MAX_SERVING_LAG: Duration = Duration::from_secs(55);
/// The lag below which a stale hub serves again.
const MAX_RESUMING_LAG: Duration = Duration::from_secs(10);
/// The peers that acknowledge a push without this hub (I7).
const MIN_PEER_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct StalenessMonitor {
    /// What two peers held at each time and this hub does not hold yet, in the order of the samples.
    samples: VecDeque<(Time, VersionVector)>,
    next_sample_time: Time,
    is_stale: bool,
}

/// Returns the batches that at least two of `peers` hold.
fn compute_replicated_vector<'a>(peers: impl Iterator<Item = &'a Peer>) -> VersionVector {
    let (mut highest, mut replicated) = (VersionVector::default(), VersionVector::default());
    for (origin, sequence) in peers.flat_map(|peer| peer.durable.iter()) {
        replicated.advance(origin, sequence.min(highest.get(origin)));
        highest.advance(origin, sequence);
    }
    replicated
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
        let get_delay = |(name, _): (&Arc<str>, _)| lag_monitor.get_message_delay(replica, name);
        let mut delays = Vec::from_iter(working_peers.clone().map(get_delay));
        delays.sort_unstable();
        // Without enough peers, acknowledgements need this hub, and thereby wait for it.
        let Some(&report_delay) = delays.get(MIN_PEER_COUNT - 1) else {
            self.is_stale = false;
            return;
        };
        if replica.now >= self.next_sample_time {
            self.next_sample_time = replica.now + SAMPLE_INTERVAL;
            let vector = compute_replicated_vector(working_peers.clone().map(|(_, peer)| peer));
            let time = replica.now.saturating_sub(report_delay);
            self.samples.push_back((time, vector));
        }
        if self.samples.len() > MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let is_stored =
            |sample: &mut (Time, VersionVector)| replica.storage.durable.includes(&sample.1);
        while self.samples.pop_front_if(is_stored).is_some() {}
        let ages = self.samples.iter().map(|&(time, _)| replica.get_age(time));
        let lag = ages.fold(report_delay, Duration::max);
        self.is_stale = if self.is_stale {
            lag >= MAX_RESUMING_LAG
        } else {
            // When most hubs lag, the others could not take their clients.
            let current_peers = working_peers.filter(|(_, peer)| !peer.is_lagging);
            lag >= MAX_SERVING_LAG && current_peers.count() >= MIN_PEER_COUNT
        };
    }
}
