//! The leaf: it follows one hub's feed, pushes its outbox, and can relay the feed to other leaves.

mod absence_queries;
mod branches;
mod bulk_writes;
mod epoch_limit;
mod failover;
mod feed;
mod fetch;
mod frame_loss;
mod identities;
mod messaging;
mod metadata;
mod outbox;
mod own_commits;
mod pulls;
mod pushes_in_flight;
mod relay;
mod requests;
mod scope;
mod stalls;
mod tag_pages;
mod withheld;

use std::time::Duration;

use weir_format::Reference;
use weir_store::{Store, StoreError, StoreWriter};

pub use self::failover::load_membership;
use self::frame_loss::FrameLoss;
pub(crate) use self::outbox::AuditPage;
pub(crate) use self::outbox::BlockedWrites;
pub use self::own_commits::{
    SandboxCommit, list_inherited_commits, list_sandbox_commits, list_unresolvable_commits,
    list_written_identities,
};
pub use self::scope::EpochBoundary;
use self::scope::ScopeOutput;
use crate::job::Output;
use crate::replica::{Event, Replica};
use crate::replication::Replication;
use crate::tips::RecordStage;
use crate::{
    Action, Identity, Input, LeafOptions, Message, NodeState, Response, SharedState, StateMachine,
    Status, SyncError, Time,
};

/// The state machine of a leaf.
pub struct Leaf {
    replica: Replica,
    replication: Replication,
    token: String,
    hubs: failover::HubLinks,
    relay: relay::RelayLink,
    outbox: outbox::Outbox,
    identities: identities::Identities,
    withheld: withheld::WithheldManifests,
    absence_queries: absence_queries::AbsenceQueries,
    branches: branches::BranchClient,
    /// `None` for a full replica.
    scope: Option<scope::ScopedSync>,
    /// Only a full replica uses it.
    overdue: fetch::OverdueManifests,
    pulls: pulls::Pulls,
    feed: feed::FeedSubscription,
    feed_monitor: stalls::FeedMonitor,
    query_monitor: stalls::QueryMonitor,
    frame_loss: FrameLoss,
    epoch_limit: epoch_limit::EpochLimit,
}

impl Leaf {
    /// Starts a leaf.
    pub fn new(now: Time, options: LeafOptions, writer: StoreWriter) -> Result<Self, StoreError> {
        let has_lost_entries = writer.has_lost_entries();
        let mut replica = Replica::new(
            now,
            &options.name,
            options.repository.clone(),
            options.seed,
            options.tuning.clone(),
            writer,
        );
        replica.unix_time = options.unix_time;

        let frame_loss = FrameLoss::load(&mut replica, has_lost_entries);
        replica.set_state(if frame_loss.is_leaf_damaged() {
            NodeState::Recovering
        } else {
            NodeState::Isolated
        });
        // As a relay, the leaf also serves what its earlier processes received.
        for (origin, sequence) in replica.storage.staged.iter() {
            replica.feed.raise_limit(origin, sequence);
        }
        let scope = scope::ScopedSync::load(&mut replica, options.scope.clone())?;
        Ok(Self {
            hubs: failover::HubLinks::new(&mut replica, &options),
            relay: relay::RelayLink::new(
                options.use_relay && !options.hubs.is_empty() && scope.is_none(),
            ),
            outbox: outbox::Outbox::load(&mut replica, Identity::LEAF),
            identities: identities::Identities::new(&options),
            withheld: withheld::WithheldManifests::default(),
            absence_queries: absence_queries::AbsenceQueries::default(),
            branches: branches::BranchClient::load(&replica.store, RecordStage::Shown)?,
            replica,
            replication: Replication::default(),
            scope,
            token: options.token,
            overdue: fetch::OverdueManifests::new(now),
            pulls: pulls::Pulls::default(),
            feed: feed::FeedSubscription::default(),
            feed_monitor: stalls::FeedMonitor::default(),
            query_monitor: stalls::QueryMonitor::default(),
            frame_loss,
            epoch_limit: epoch_limit::EpochLimit::default(),
        })
    }

    /// Makes this process store new tags without showing them in its store. Call it before the first input.
    pub fn hide_new_tags(&mut self) -> Result<(), StoreError> {
        self.branches =
            branches::BranchClient::load(&self.replica.store, RecordStage::ShownExceptTags)?;
        Ok(())
    }

    /// Resumes an identity that [`Request::AddIdentity`] gave an earlier process. Call it before the first input.
    pub fn restore_identity(&mut self, identity: Identity, token: String) {
        assert_ne!(identity, Identity::LEAF);
        self.outbox.begin_tracking(&self.replica);
        self.identities.restore(&mut self.replica, identity, token);
    }

    /// As [`Self::restore_identity`], for one whose token is lost. Does nothing, and returns false, unless it has
    /// unacknowledged writes.
    pub fn restore_identity_without_token(&mut self, identity: Identity) -> bool {
        let is_restored = (self.identities).restore_without_token(&mut self.replica, identity);
        if is_restored {
            self.outbox.begin_tracking(&self.replica);
        }
        is_restored
    }

    /// Calls `work` with the outbox of `identity` and with whether its hub is serving, unless it has been removed.
    fn use_outbox<T>(
        &mut self,
        identity: Identity,
        work: impl FnOnce(&mut outbox::Outbox, &mut Replica, bool) -> T,
    ) -> Option<T> {
        match identity {
            Identity::LEAF => Some(work(
                &mut self.outbox,
                &mut self.replica,
                self.hubs.is_serving(),
            )),
            _ => self
                .identities
                .use_outbox(&mut self.replica, identity, work),
        }
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.replica.events.pop_front() {
            match event {
                Event::Connected(id) => {
                    if let Some(identity) = self.identities.find_owner(id) {
                        self.identities.send_hello(&mut self.replica, identity, id);
                        continue;
                    }
                    let token = if self.relay.has_connection(id) {
                        relay::derive_relay_key(&self.token)
                    } else {
                        self.token.clone()
                    };
                    self.replica.send_hello(id, Some(token));
                }
                Event::Message(id, message) => self.handle_message(id, message),
                Event::Push(id, ..) => self.replica.refuse_message(id),
                Event::Closed(id, reason) => self.handle_closed(id, &reason),
                Event::Published(published) => {
                    self.outbox.track_stored_writes(&self.replica);
                    if let Some(scope) = &mut self.scope {
                        scope.handle_published(&mut self.replica, &published);
                    } else {
                        for &id in &published.visible {
                            self.overdue.fetcher.handle_visible(id);
                        }
                    }
                }
                Event::Fetched(reply) => {
                    if let Some(scope) = &mut self.scope {
                        scope.handle_fetched(&mut self.replica, reply);
                    } else {
                        self.overdue
                            .fetcher
                            .handle_fetched(&mut self.replica, reply);
                    }
                }
                Event::JobFinished(
                    output @ (Output::OutboxRead { identity, .. }
                    | Output::AuditPageRead(identity, _)
                    | Output::BlockedWritesFound(identity, _)),
                ) => {
                    self.use_outbox(identity, |outbox, replica, _| {
                        outbox.finish_job(replica, output)
                    });
                }
                Event::JobFinished(output) => {
                    unreachable!("a leaf starts no job that returns {output:?}")
                }
                Event::Request(request_id, request) => {
                    self.handle_request(request_id, Identity::LEAF, request)
                }
                Event::RequestCancelled(request_id) => {
                    self.pulls.cancel(request_id);
                    if let Some(scope) = &mut self.scope {
                        scope.cancel_request(request_id);
                    }
                    self.outbox.cancel_wait(request_id);
                    self.identities.cancel_request(request_id);
                    self.withheld.cancel_request(request_id);
                    self.absence_queries.cancel_request(request_id);
                    self.branches.cancel_request(request_id);
                }
            }
        }
    }

    /// Starts again, at the next hub, everything that the previous one had not finished.
    fn reset_hub_requests(&mut self) {
        self.outbox.reset_hub(&self.replica);
        self.branches.reset_hub(Identity::LEAF);
        if let Some(scope) = &mut self.scope {
            scope.reset_hub();
        }
        self.overdue.reset_hub();
        self.pulls.reset_hub();
    }

    /// Fails every request that needs a hub.
    fn fail_hub_requests(&mut self, error: &SyncError) {
        self.outbox.fail_waiters(&mut self.replica, 0, error);
        self.branches.fail_requests(&mut self.replica, error);
        self.absence_queries.fail_requests(&mut self.replica, error);
        if let Some(scope) = &mut self.scope {
            scope.fail_barriers(&mut self.replica, error);
            scope.fail_lookups(&mut self.replica, error);
        }
        for request_id in self.pulls.take_all() {
            self.replica.reply(request_id, Err(error.clone()));
        }
        for id in self.replica.list_awaited_manifests().collect::<Vec<_>>() {
            self.replica
                .answer_visibility_waiters(id, &Err(error.clone()));
        }
    }

    /// Makes this process take no branch record of an epoch above `max_epoch`, and fail its pulls once a hub sends one.
    pub fn limit_epoch(&mut self, max_epoch: u64) {
        self.epoch_limit.max_epoch = Some(max_epoch);
    }

    /// Keeps the leaf at its preferred hub although that lags. A backup needs the pushes that only such hubs hold.
    pub fn accept_lagging_preferred_hub(&mut self) {
        self.hubs.accepts_lagging_preferred_hub = true;
    }

    /// Keeps a lost frame from changing the leaf's state. A backup has no writes of its own, and is verified after its repair.
    pub fn ignore_lost_frames(&mut self) {
        self.frame_loss.is_ignored = true;
    }

    fn advance_pulls(&mut self) {
        if let Some(error) = self.epoch_limit.get_error() {
            self.fail_hub_requests(&error);
        }
        let connection = self.hubs.get_readable_connection(&self.replica);
        if let Some(id) = connection {
            for request_id in self.pulls.take_unsent(self.replica.now) {
                self.replica.send(id, &Message::Pull { request_id });
            }
        }
        if self.replica.storage.is_fully_promoted() {
            for request_id in self.pulls.take_complete(&self.replica.storage.durable) {
                let records = self.branches.list_announced(connection).cloned().collect();
                self.branches
                    .reply_when_shown(request_id, records, Response::Done);
            }
        }
    }

    fn get_newest_epoch(&self) -> Option<u64> {
        let record = self.branches.tips().get_newest(scope::EPOCH_BRANCH)?;
        Some(record.position.epoch)
    }

    fn update_outbox_epoch(&mut self) {
        if let Some(epoch) = self.get_newest_epoch() {
            self.outbox.epoch.set_current(&mut self.replica, epoch);
        }
    }

    fn advance_branches(&mut self) {
        self.update_outbox_epoch();
        let connection = self.hubs.get_readable_connection(&self.replica);
        if let Some(connection) = connection {
            self.branches
                .send_requests(&mut self.replica, connection, Identity::LEAF);
        }
        self.withheld.advance(&mut self.replica, connection);
        self.absence_queries.advance(&mut self.replica, connection);
        let newly_shown = self.branches.advance_tips(&mut self.replica);
        if let Some(scope) = &mut self.scope {
            if let Some(record) = self.branches.tips().get_newest(scope::EPOCH_BRANCH)
                && scope.advance_epoch(&mut self.replica, record.position.epoch)
            {
                // The leaf's own heads stay, so the hubs must get them back.
                self.outbox.is_audit_due = true;
                self.identities.schedule_audits();
            }
            scope.follow_tips(&mut self.replica, &self.branches, &newly_shown);
            if connection.is_none() && self.hubs.is_cut_off() {
                scope.fail_lookups(&mut self.replica, &self.hubs.make_cut_off_error());
            }
            let [_, bulk_connection] = self.feed.get_connections();
            for output in scope.advance(
                &mut self.replica,
                [self.hubs.get_fetch_connection(), bulk_connection],
                connection.is_some(),
                self.hubs.list_other_hubs(),
            ) {
                match output {
                    ScopeOutput::Pulled { request_id } => {
                        let followed = self
                            .branches
                            .list_announced(connection)
                            .filter(|record| {
                                record.get_ledger_head().is_some()
                                    || scope.is_followed(&record.branch)
                            })
                            .cloned()
                            .collect();
                        self.branches
                            .reply_when_shown(request_id, followed, Response::Done);
                    }
                    ScopeOutput::BranchFetched { request_id, branch } => {
                        self.branches.reply_when_newest_shown(request_id, &branch)
                    }
                }
            }
            // A search before the last replies are promoted would look up every reference, and find none absent.
            let storage = &self.replica.storage;
            let is_suspended = &mut self.replication.missing_artifacts.is_suspended;
            *is_suspended = scope.is_fetching()
                || (*is_suspended && (storage.get_staged_bytes() > 0 || !storage.is_gate_idle()));
        } else {
            let connection = self.hubs.get_fetch_connection();
            self.overdue
                .advance(&mut self.replica, connection, self.hubs.list_other_hubs());
        }
        self.branches
            .answer_waiters(&mut self.replica, connection, self.hubs.is_cut_off());
    }

    /// Whether a request or a relayed leaf may be waiting for the feed.
    fn is_feed_awaited(&self) -> bool {
        !self.pulls.is_empty()
            || self.replica.list_awaited_manifests().len() > 0
            || self.replica.feed.has_subscriptions()
            || self.branches.has_requests()
            || self.absence_queries.has_requests()
            || self
                .scope
                .as_ref()
                .is_some_and(scope::ScopedSync::has_requests)
    }

    /// Explains why a request that has all of its hub's batches still waits for a tip.
    fn describe_deferred_tip(&self) -> Option<String> {
        const EXAMINED_COUNT: usize = 16;
        let store = &self.replica.store;
        let (branch, tip) = self.branches.list_awaited().find_map(|record| {
            let tip = record.get_tip().filter(|_| self.scope.is_none())?;
            store.get_deferred(Reference::manifest(tip))?;
            Some((&record.branch, tip))
        })?;
        let oldest = store.list_deferred(0, EXAMINED_COUNT);
        let absent = oldest
            .iter()
            .find_map(|deferred| deferred.find_absent(store).pop())?;
        Some(format!(
            "the tip {tip:.12} of {branch} is deferred, and no hub has supplied {absent}; \
             if every copy of a file is destroyed, `weir blob put FILE` in any leaf repairs it"
        ))
    }
}

impl StateMachine for Leaf {
    fn handle_input(&mut self, now: Time, input: Input) {
        if let Input::Delayed { connection } = input {
            self.hubs.record_slow_frame(&self.replica, now, connection);
            return self
                .identities
                .record_slow_frame(&self.replica, now, connection);
        }
        self.replication.handle_input(&mut self.replica, now, input);
        self.handle_events();
    }

    fn poll_actions(&mut self, now: Time, actions: &mut Vec<Action>) {
        self.replication.begin_poll(&mut self.replica, now);
        self.handle_events();
        self.frame_loss.detect_loss(&mut self.replica);
        self.update_connections();
        self.replica
            .set_state(if self.frame_loss.is_leaf_damaged() {
                NodeState::Recovering
            } else if self.has_live_feed() {
                NodeState::Serving
            } else {
                NodeState::Isolated
            });
        self.replica
            .bulk_sender
            .probe_connections
            .splice(.., self.hubs.get_connections()[0]);
        if self.hubs.is_serving() {
            // The two hubs that acknowledged the commit may be cut off from the current one.
            self.outbox.is_audit_due |= self.branches.has_commit_request(Identity::LEAF);
        }
        self.outbox.send_to_hub(&mut self.replica, &self.hubs);
        let epoch = self.get_newest_epoch();
        self.identities
            .advance(&mut self.replica, &mut self.branches, &self.hubs, epoch);
        self.advance_pulls();
        self.advance_branches();

        self.replication.digests.is_suspended =
            self.scope.is_some() || self.outbox.count_unacknowledged() > 0;
        self.replica.begin_output(
            !self.pulls.is_empty()
                || self.branches.list_awaited().next().is_some()
                || self
                    .scope
                    .as_ref()
                    .is_some_and(scope::ScopedSync::has_requests),
        );
        self.replica.take_actions(actions);
    }

    fn get_next_timeout(&self) -> Time {
        // Heartbeats from the hub wake an idle leaf often enough, unless it must send its own as a relay.
        let is_idle = self.replica.get_state() == NodeState::Serving
            && self.outbox.count_unacknowledged() == 0
            && !self.identities.is_active()
            && !self.is_feed_awaited();
        self.replica.get_next_timeout(if is_idle {
            self.replica.tuning.heartbeat_interval
        } else {
            Duration::ZERO
        })
    }

    fn get_status(&self, now: Time) -> Status {
        let status = self.replica.get_status(now);
        let pull_backlog_count = self.pulls.count_backlog(&self.replica.storage.durable);
        Status {
            detail: status
                .detail
                .clone()
                .or_else(|| self.hubs.describe_problem())
                .or_else(|| self.outbox.describe_problem())
                .or_else(|| self.describe_deferred_tip())
                .or_else(|| self.relay.describe_problem()),
            hub: self.hubs.get_current_name().map(str::to_owned),
            uses_relay: self
                .feed
                .get_small_connection()
                .is_some_and(|id| self.relay.has_connection(id)),
            digest_alarm: self.replication.digests.has_alarm(&self.replica),
            unacknowledged_count: self.outbox.count_unacknowledged() as u64,
            backlog_batch_count: pull_backlog_count
                .max(self.replication.receiver.count_queued_batches() as u64)
                + self
                    .scope
                    .as_ref()
                    .map_or(0, |scope| scope.count_backlog() as u64),
            scope: self.scope.as_ref().map(scope::ScopedSync::summarize),
            ..status
        }
    }

    fn store(&self) -> &Store {
        &self.replica.store
    }

    fn shared(&self) -> &SharedState {
        &self.replica.shared
    }
}
