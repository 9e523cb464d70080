//! Noticing that this hub is slow or cut off from the voters, so that its leaves can go to another.
//!
//! Heartbeats cannot show it: on a congested link they arrive late but regularly. So the hub asks each
//! peer for its small streams' vector, and times how long it takes until it holds that durably. That
//! covers a slow link, a slow disk and a busy processor alike.
//!
//! In a split of the hubs, the side without a majority of the voters sends its leaves away too. They would
//! otherwise push children of commits that only the other side has (journal/design/failover.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir_format::{Lane, VersionVector};

use super::latency::LatencyEstimate;
use super::peers::Peers;
use crate::replica::{Lag, Replica};
use crate::{ConnectionId, Message, NodeState, Time, Tuning};

/// The least time between two probes of a peer.
const PROBE_INTERVAL: Duration = Duration::from_millis(350);
/// A probe that takes this long is late.
const LATE_PROBE_AGE: Duration = Duration::from_millis(700);
/// A hub whose probes take this long limits its own pushes.
const FAR_BEHIND_PROBE_AGE: Duration = Duration::from_secs(5);
/// What a peer has only staged may be lost with it, so a probe of this age is abandoned.
const PROBE_TIMEOUT: Duration = Duration::from_millis(22_400);
/// The most that one probe multiplies a peer's window by.
const MAX_WINDOW_GROWTH: f64 = 1.25;
/// The round trip that a window may cause, as a multiple of the latency. It leaves room for jitter.
const LATENCY_MULTIPLE: f64 = 1.5;
/// How long a hub reaches no majority of the voters before it tells its leaves.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(350);

#[derive(Default)]
pub(super) struct LagMonitor {
    minority_start_time: Option<Time>,
    is_far_behind: bool,
    by_peer: BTreeMap<Arc<str>, PeerLag>,
}

#[derive(Default)]
struct PeerLag {
    probe: Option<Probe>,
    /// How long the latest finished probe took, or the age of the running one if that is more.
    delay: Duration,
    latency: LatencyEstimate,
    /// Whether the last answer to a probe came within [`LATE_PROBE_AGE`].
    is_reading_promptly: bool,
}

struct Probe {
    start_time: Time,
    /// The connection's `get_queue_bound` at `start_time`.
    queue_bytes: usize,
    /// The peer's answer.
    vector: Option<VersionVector>,
}

pub(super) fn answer_probe(replica: &mut Replica, id: ConnectionId) {
    let vector = replica
        .storage
        .staged
        .iter()
        .filter(|(origin, _)| origin.lane() == Lane::Small)
        .collect();
    replica.send(id, &Message::LagPosition { vector });
}

/// Returns the largest window of the small lane for a peer whose flush has stalled.
fn get_stalled_window_bytes(tuning: &Tuning) -> usize {
    2 * tuning.window_bytes[Lane::Bulk]
}

impl Probe {
    fn is_finished(&self, replica: &Replica) -> bool {
        let age = replica.get_age(self.start_time);
        self.vector.as_ref().is_some_and(|vector| {
            age >= PROBE_TIMEOUT
                || (age >= PROBE_INTERVAL && replica.storage.durable.includes(vector))
        })
    }
}

impl LagMonitor {
    /// Forgets a probe that was sent on the previous connection of the peer `name`.
    pub(crate) fn cancel_probe(&mut self, name: &str) {
        if let Some(lag) = self.by_peer.get_mut(name) {
            lag.probe = None;
        }
    }

    /// Sizes the window of the connection `id`, on which a probe was just answered, so that a lagging peer reads it within
    /// [`LATE_PROBE_AGE`], or [`LATENCY_MULTIPLE`] times its latency if that is more. Confirmations and the leader's
    /// answers wait behind the same batches as the probe.
    ///
    /// The answer waits for no flush. A peer with a stalled disk stores one window in each, so it gets a larger one.
    pub(crate) fn adjust_window(&mut self, replica: &mut Replica, peers: &Peers, id: ConnectionId) {
        let Some(connection) = replica.connections.get_mut(&id) else {
            return;
        };
        let Some(lag) = self.by_peer.get_mut(&connection.name) else {
            return;
        };
        let (Some(probe), Some(peer)) = (&lag.probe, peers.get(&connection.name)) else {
            return;
        };
        let round_trip = replica.now - probe.start_time;
        lag.is_reading_promptly = round_trip < LATE_PROBE_AGE;
        let latency = lag.latency.add_sample(probe.queue_bytes, round_trip);
        let mut factor = MAX_WINDOW_GROWTH;
        // Otherwise a late answer has waited in this hub's own queue.
        if peer.is_lagging {
            let target = LATE_PROBE_AGE.max(latency.mul_f64(LATENCY_MULTIPLE));
            factor = factor.min(target.div_duration_f64(round_trip));
        }
        let max_bytes = if peer.is_stalled {
            get_stalled_window_bytes(&replica.tuning)
        } else {
            replica.tuning.window_bytes[Lane::Small]
        };
        connection.scale_window(factor, max_bytes, &replica.tuning);
    }

    pub(crate) fn handle_position(&mut self, name: &str, vector: VersionVector) {
        if let Some(PeerLag {
            probe: Some(probe), ..
        }) = self.by_peer.get_mut(name)
        {
            probe.vector = Some(vector);
        }
    }

    /// Says why the hub is lagging, if it is.
    pub(crate) fn describe_lag(&self) -> &'static str {
        match self.minority_start_time {
            Some(_) => "reaches no majority of the voters",
            None => "gets most of its peers' batches late",
        }
    }

    /// Whether the hub is so far behind most peers that it should leave pushes to those that are doing better.
    pub(crate) fn is_far_behind(&self) -> bool {
        self.is_far_behind
    }

    /// Notes whether the hub reaches a majority of `voters`, of which there are none until the group has formed.
    pub(crate) fn check_voters(&mut self, replica: &Replica, peers: &Peers, voters: &[String]) {
        let is_reachable = |name: &&String| {
            ***name == *replica.name
                || peers
                    .get(name)
                    .is_some_and(|peer| peer.is_responsive(replica))
        };
        if voters.is_empty() || 2 * voters.iter().filter(is_reachable).count() > voters.len() {
            self.minority_start_time = None;
        } else {
            self.minority_start_time.get_or_insert(replica.now);
        }
    }

    pub(crate) fn tick(&mut self, replica: &mut Replica, peers: &Peers) {
        self.by_peer.retain(|name, _| peers.get(name).is_some());
        let (mut peer_count, mut late_count, mut has_better_peer) = (0, 0, false);
        let mut far_behind_count = 0;
        for (name, peer) in peers.iter() {
            let Some(id) = peer.get_connection(replica, Lane::Small) else {
                continue;
            };
            if !peer.is_responsive(replica) {
                continue;
            }
            let lag = self.by_peer.entry(name.clone()).or_default();
            // No probe ends during the peer's flush, and its next flush stores only what the window has let through.
            if peer.is_stalled
                && lag.is_reading_promptly
                && let Some(connection) = replica.connections.get_mut(&id)
            {
                let max_bytes = get_stalled_window_bytes(&replica.tuning);
                connection.scale_window(MAX_WINDOW_GROWTH, max_bytes, &replica.tuning);
            }
            let age = lag
                .probe
                .as_ref()
                .map_or(Duration::ZERO, |probe| replica.get_age(probe.start_time));
            if lag
                .probe
                .as_ref()
                .is_none_or(|probe| probe.is_finished(replica))
            {
                lag.delay = age;
                lag.probe = Some(Probe {
                    start_time: replica.now,
                    queue_bytes: replica.connections[&id].get_queue_bound(&replica.tuning),
                    vector: None,
                });
                replica.send(id, &Message::ProbeLag);
            } else {
                lag.delay = lag.delay.max(age);
            }
            peer_count += 1;
            late_count += usize::from(lag.delay >= LATE_PROBE_AGE);
            far_behind_count += usize::from(lag.delay >= FAR_BEHIND_PROBE_AGE);
            has_better_peer |= peer.state == Some(NodeState::Serving) && !peer.is_lagging;
        }
        self.is_far_behind = has_better_peer && 2 * far_behind_count > peer_count;
        let is_in_minority = self
            .minority_start_time
            .is_some_and(|time| replica.get_age(time) >= MINORITY_TIMEOUT);
        replica.shared.set_in_minority(is_in_minority);
        replica.set_lag(if is_in_minority {
            Lag::BehindPeers
        } else if 2 * late_count <= peer_count {
            Lag::None
        } else if has_better_peer {
            Lag::BehindPeers
        } else {
            Lag::ClusterWide
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Progress;
    use crate::hub::fixture::{Fixture, get_peer_origin};
    use crate::replica::fixture::advance_clock;

    #[test]
    fn a_late_hub_sends_its_leaves_away_only_while_a_peer_is_doing_better() {
        let (mut hub, mut monitor) = (Fixture::new(), LagMonitor::default());
        let (id, _) = hub.connect_peer("hub-b", &[]);
        monitor.tick(&mut hub.replica, &hub.peers);
        monitor.handle_position(
            "hub-b",
            [(get_peer_origin("hub-b", Lane::Small), 1)]
                .into_iter()
                .collect(),
        );
        assert_eq!(hub.replica.get_lag(), Lag::None);
        advance_clock(&mut hub.replica, LATE_PROBE_AGE);
        monitor.tick(&mut hub.replica, &hub.peers);
        assert_eq!(hub.replica.get_lag(), Lag::BehindPeers);
        hub.peers.handle_progress(
            &mut hub.replica,
            id,
            "hub-b",
            &Progress {
                is_lagging: true,
                ..Progress::default()
            },
        );
        monitor.tick(&mut hub.replica, &hub.peers);
        assert_eq!(hub.replica.get_lag(), Lag::ClusterWide);
    }
}
