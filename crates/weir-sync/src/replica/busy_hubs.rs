//! How a hub says that it has more work than CPU, so that nobody takes that for a fault
//! (journal/design/hub-admission.md).

use std::time::Duration;

use weir_format::Lane;

use super::{Replica, Role};
use crate::{Capabilities, ConnectionId, Message};

/// For how long a hub counts as busy after its driver, or its message, has said so.
const BUSY_DURATION: Duration = Duration::from_secs(1);
/// The least time between two unrequested [`Message::Busy`] on a connection.
const BUSY_REPORT_INTERVAL: Duration = Duration::from_millis(400);
/// For how long a leaf that has found two hubs busy assumes that all are.
const CLUSTER_BUSY_DURATION: Duration = Duration::from_secs(10);

impl Replica {
    pub(crate) fn record_backlog(&mut self) {
        self.busy_end_time = self.now + BUSY_DURATION;
        for id in self.list_connections(|role| *role == Role::Peer) {
            if self.connections[&id].lane == Lane::Small {
                self.report_busy(id);
            }
        }
    }

    /// Notes that pushes wait because hubs are short of CPU. Peers are not told, since they would then delay more.
    pub(crate) fn record_delayed_pushes(&mut self) {
        self.push_delay_end_time = self.now + BUSY_DURATION;
    }

    /// Whether this is a hub that has more work than CPU. One whose disk fails is not merely busy.
    pub(crate) fn is_short_of_cpu(&self) -> bool {
        self.now < self.busy_end_time && self.shared.get_read_fault().is_none()
    }

    /// Whether this hub is short of CPU, or delays pushes for hubs that are.
    pub(crate) fn is_busy(&self) -> bool {
        self.now < self.busy_end_time.max(self.push_delay_end_time)
            && self.shared.get_read_fault().is_none()
    }

    /// Sends [`Message::Busy`] on the connection `id` if this hub is, at most once in [`BUSY_REPORT_INTERVAL`].
    pub(crate) fn report_busy(&mut self, id: ConnectionId) {
        let is_busy = self.is_busy();
        if let Some(connection) = self.connections.get_mut(&id)
            && is_busy
            && self.now >= connection.next_busy_report_time
        {
            connection.next_busy_report_time = self.now + BUSY_REPORT_INTERVAL;
            self.send(id, &Message::Busy);
        }
    }

    /// Tells the client `id`, whose pings may be waiting too, that this hub is alive.
    pub(crate) fn report_delay(&mut self, id: ConnectionId) {
        let connection = self.connections.get(&id);
        if !connection.is_some_and(|connection| matches!(connection.role, Role::Client { .. })) {
            return;
        }
        if self.is_busy() && self.has_capabilities(id, Capabilities::RELEASE_0_7) {
            self.send(id, &Message::Busy);
        } else {
            self.send_progress(id);
        }
    }

    /// Notes that the hub on the connection `id` is busy.
    pub(crate) fn record_busy_hub(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.busy_end_time = self.now + BUSY_DURATION;
        }
    }

    /// Notes that the leaf has dialed another hub than its busy one, and found that busy too.
    pub(crate) fn record_busy_cluster(&mut self) {
        self.cluster_busy_end_time = self.now + CLUSTER_BUSY_DURATION;
    }

    /// Whether the hub on the connection `id` is busy, and no other is likely to answer sooner.
    pub(crate) fn is_dial_futile(&self, id: ConnectionId) -> bool {
        self.now < self.cluster_busy_end_time && self.is_hub_busy(id)
    }

    /// Whether the hub on the connection `id` has just said that it is busy.
    pub(crate) fn is_hub_busy(&self, id: ConnectionId) -> bool {
        (self.connections.get(&id)).is_some_and(|connection| self.now < connection.busy_end_time)
    }
}
