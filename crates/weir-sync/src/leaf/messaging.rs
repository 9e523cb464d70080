//! What a [`Leaf`] does with its connections: it chooses them, and passes each message to its component.

use weir_protocol::BranchMessage;

use super::{Leaf, failover, fetch, stalls};
use crate::replica::Role;
use crate::{ConnectionId, ErrorCode, Identity, Message, NodeState, SyncError};

impl Leaf {
    pub(super) fn handle_closed(&mut self, id: ConnectionId, reason: &SyncError) {
        self.branches.remove_connection(id);
        if self.identities.find_owner(id).is_some() {
            return (self.identities).handle_closed(
                &mut self.replica,
                &mut self.branches,
                id,
                reason,
            );
        }
        if self.hubs.get_connections().contains(&Some(id)) {
            self.reset_hub_requests();
        }
        if self.hubs.handle_closed(&mut self.replica, id, reason) {
            self.fail_hub_requests(reason);
        }
        self.relay.handle_closed(&mut self.replica, id, reason);
    }

    pub(super) fn handle_message(&mut self, id: ConnectionId, message: Message) {
        let Some(connection) = self.replica.connections.get_mut(&id) else {
            return;
        };
        let is_upstream = connection.role == Role::Upstream;
        connection.record_answer(&message);
        let message = match (connection.identity, message) {
            (Identity::LEAF, message) if !is_upstream || self.relay.has_connection(id) => {
                Some(message)
            }
            (
                Identity::LEAF,
                Message::Absent {
                    request_id,
                    references,
                },
            ) if self
                .withheld
                .handle_absent(&self.replica, request_id, &references)
                || (self.absence_queries).handle_absent(request_id, &references) =>
            {
                None
            }
            (Identity::LEAF, message) => {
                if matches!(message, Message::Absent { .. }) {
                    self.update_outbox_epoch();
                }
                (self.outbox).handle_message(
                    &mut self.replica,
                    &mut self.hubs,
                    (id, &self.token),
                    message,
                )
            }
            (identity, message) => {
                (self.identities).handle_message(&mut self.replica, identity, id, message)
            }
        };
        let Some(message) = message else {
            return;
        };
        match message {
            Message::Hello(hello) => {
                if let Err(error) =
                    self.relay
                        .accept_client(&mut self.replica, id, hello, &self.token)
                {
                    self.replica.refuse(id, error);
                }
            }
            Message::Welcome(welcome) => {
                if self.replica.accept_welcome(id, Role::Upstream, &welcome) {
                    self.set_upstream_state(id, welcome.state, welcome.is_lagging);
                }
            }
            Message::Fetch {
                request_id,
                references,
            } => crate::replication::serve_fetch(
                &mut self.replica,
                id,
                request_id,
                references,
                crate::replication::Attribution::None,
            ),

            _ if !is_upstream => self.replica.refuse_message(id),
            Message::Progress(progress) => {
                self.set_upstream_state(id, progress.state, progress.is_lagging)
            }
            _ if self.relay.has_connection(id) => self.replica.refuse_message(id),
            Message::Position {
                request_id: fetch::POSITION_REQUEST_ID,
                vector,
            } => self.overdue.handle_position(vector),
            Message::Position {
                request_id: stalls::FEED_CHECK_REQUEST_ID,
                vector,
            } => self.feed_monitor.handle_position(&self.replica, vector),
            Message::Position { request_id, vector } => {
                self.pulls.handle_position(request_id, vector)
            }
            Message::Listing {
                request_id,
                listing,
            } => {
                if let Some(scope) = &mut self.scope {
                    scope.handle_listing(&mut self.replica, request_id, listing);
                }
            }
            Message::QueryRefused { request_id } => {
                if let Some(scope) = &mut self.scope {
                    (scope.merge_bases).handle_refusal(&mut self.replica, request_id);
                }
            }
            Message::Branch(BranchMessage::Rejected {
                request_id: failover::MAJORITY_CHECK_REQUEST_ID,
                error,
            }) if error.code == ErrorCode::Unavailable => self.hubs.record_minority(id),
            Message::Branch(message) if !self.epoch_limit.admit_message(&message) => {}
            Message::Branch(message) => {
                let is_followed = |branch: &str| {
                    self.scope
                        .as_ref()
                        .is_none_or(|scope| scope.is_followed(branch))
                };
                self.branches
                    .handle_message(&mut self.replica, id, message, is_followed);
            }
            Message::HubChanges(changes) => self.hubs.apply_hub_changes(&mut self.replica, changes),
            _ => self.replica.refuse_message(id),
        }
    }

    fn set_upstream_state(&mut self, id: ConnectionId, state: NodeState, is_lagging: bool) {
        self.hubs.set_state(id, state, is_lagging);
        self.relay.set_state(id, state, self.replica.now);
    }

    /// Chooses the hub, and takes the feed from the relay if that is usable, or else from the hub.
    pub(super) fn update_connections(&mut self) {
        let is_stalled = self.check_stall();
        let usage = failover::HubUsage {
            is_stalled,
            outbox: &self.outbox,
            monitored_connection: self.hubs.get_connections()[0],
            is_awaited: self.is_feed_awaited(),
            oldest_pull_time: self.pulls.get_oldest_send_time(),
            lacks_majority: self
                .branches
                .is_hub_suspect(self.replica.now, Identity::LEAF),
        };
        if self.hubs.update(&mut self.replica, &usage) {
            self.hubs.open_bulk_connection(&mut self.replica);
            if let [Some(id), _] = self.hubs.get_connections() {
                self.replication
                    .restart_missing_fetches(&mut self.replica, id);
            }
            self.reset_hub_requests();
        }
        if self.is_feed_awaited() {
            self.hubs.check_majority(&mut self.replica);
        }
        (self.replica.shared).set_hub_stale(self.hubs.may_be_stale());
        self.relay
            .update(&mut self.replica, self.feed.get_small_connection());
        let connections = self
            .relay
            .get_feed_connections()
            .unwrap_or_else(|| self.hubs.get_connections());
        self.feed.set_connections(&mut self.replica, connections);
        let is_feed_awaited = self.is_feed_awaited();
        let is_active = is_feed_awaited || self.outbox.count_unacknowledged() > 0;
        self.feed.set_active(&mut self.replica, is_active);
        // Tips and tags come from the hub also beside a relay, and only a subscriber of its feed gets frequent heartbeats.
        if self.relay.is_enabled()
            && let [Some(id), _] = self.hubs.get_connections()
            && let Some(connection) = self.replica.connections.get_mut(&id)
        {
            connection.set_awaited(self.replica.now, is_active);
        }
        self.feed.update_pace(&mut self.replica, is_feed_awaited);
    }

    /// Leaves a relay that withholds data, and returns whether the hub does.
    fn check_stall(&mut self) -> bool {
        let [hub_connection, _] = self.hubs.get_connections();
        if let Some(scope) = &self.scope {
            return self
                .query_monitor
                .update(&self.replica, hub_connection, scope.is_busy());
        }
        let connections @ [feed_connection, _] = self.feed.get_connections();
        let readable_connection = self.hubs.get_readable_connection(&self.replica);
        let is_stalled =
            self.feed_monitor
                .update(&mut self.replica, connections, readable_connection);
        if is_stalled && let Some(id) = feed_connection {
            self.relay.handle_stall(&mut self.replica, id);
        }
        is_stalled && feed_connection == hub_connection
    }

    pub(super) fn has_live_feed(&self) -> bool {
        self.feed.get_small_connection().is_some_and(|id| {
            self.replica.is_responsive(id)
                && (self.relay.has_connection(id) || self.hubs.is_serving())
        })
    }
}
