//! Noticing that this hub is slow, so that its leaves can go to another.
//!
//! Heartbeats cannot show it: on a congested link they arrive late but regularly. So the hub asks each peer for its
//! vector, and times how long it takes until it holds that vector's small streams durably. That covers a slow link,
//! a slow disk and a busy processor alike.

use std::sync::Arc;

use weir_format::{Lane, VersionVector};

use super::Hub;
use crate::replica::Role;
use crate::{Message, NodeState, Time};

/// One measurement against one peer.
pub(super) struct Probe {
    start_time: Time,
    /// The peer's answer.
    vector: Option<VersionVector>,
}

impl Hub {
    pub(super) fn handle_probe_reply(&mut self, name: &Arc<str>, vector: &VersionVector) {
        if let Some(probe) = self
            .peers
            .get_mut(name)
            .and_then(|peer| peer.probe.as_mut())
        {
            probe.vector = Some(vector.clone());
        }
    }

    pub(super) fn measure_lag(&mut self) {
        let (now, timeout) = (self.replica.now, self.replica.tuning.failover_timeout);
        let (mut peer_count, mut late_count, mut has_better_peer) = (0, 0, false);
        for peer in self.peers.values_mut() {
            let Some(id) = peer
                .get_connection(&self.replica, Lane::Small)
                .filter(|_| peer.is_responsive(&self.replica))
            else {
                continue;
            };
            // What a peer has only staged may be lost with it, so a probe that is very old is given up.
            let is_finished = |probe: &mut Probe| {
                let age = now - probe.start_time;
                probe.vector.as_ref().is_some_and(|vector| {
                    age >= timeout * 64
                        || (age >= timeout && self.replica.storage.durable.includes(vector))
                })
            };
            let age = peer
                .probe
                .as_ref()
                .map(|probe| now - probe.start_time)
                .unwrap_or_default();
            if peer.probe.take_if(is_finished).is_some() || peer.probe.is_none() {
                peer.is_late = age >= timeout * 2;
                peer.probe = Some(Probe {
                    start_time: now,
                    vector: None,
                });
                self.replica.send(id, &Message::ProbeLag);
            }
            peer.is_late |= age >= timeout * 2;
            peer_count += 1;
            late_count += usize::from(peer.is_late);
            has_better_peer |= peer.state == Some(NodeState::Serving) && !peer.is_lagging;
        }
        // When every hub is overloaded, moving leaves around would only add to the load.
        let is_lagging = 2 * late_count > peer_count;
        let previous = std::mem::replace(
            &mut self.replica.lag_reports,
            (is_lagging, is_lagging && has_better_peer),
        );
        if previous.1 != self.replica.lag_reports.1 {
            let clients = self
                .replica
                .list_connections(|role| matches!(role, Role::Client { .. }));
            clients
                .into_iter()
                .for_each(|id| self.replica.send_progress(id));
        }
    }

    pub(super) fn describe_lag(&self) -> Option<String> {
        self.replica
            .lag_reports
            .0
            .then(|| format!("{} gets most of its peers' batches late", self.replica.name))
    }
}
