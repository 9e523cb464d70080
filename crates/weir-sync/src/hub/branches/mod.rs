//! Protected branches on a hub: the tip log, the leader's landing queues, and the requests of clients.
//!
//! Every request takes one path: the [`Forwarder`] of the hub that received it sends it to the [`Leading`] hub, which
//! may be the same one. docs/reference/landing.md describes the steps.

mod catch_up;
mod deferred_landings;
mod feed;
mod forwarder;
mod job_timer;
mod landing_host;
mod leading;
mod links;
mod mesh;
mod pages;
mod records;
mod replies;
mod sources;
mod tip_log;

use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use weir_consensus::{Consensus, ConsensusStatus, FlushResult};
use weir_format::Id;
use weir_history::History;
use weir_protocol::{
    BranchMessage, BranchRecord, BranchRequest, BranchResponse, OrderingMessage, TipPosition,
};
use weir_store::StoreError;
use weir_store::disk::Disk;

use self::feed::RecordFeed;
use self::forwarder::Forwarder;
use self::job_timer::JobTimer;
use self::leading::{Leading, Origin};
use self::links::LinkMonitor;
use self::mesh::Mesh;
use self::records::StoredBranchRecords;
use self::replies::{Caller, HeldReplies};
use self::sources::SourceWatches;
use self::tip_log::ConsensusHost;
use crate::replica::{Replica, Role};
use crate::{
    AdminChange, ConnectionId, DeferredLandingEvent, ListingQuery, Membership, NodeState, Release,
    Removal, SyncError,
};

/// The result of a job that [`Branches`] started.
#[derive(Debug)]
pub(crate) enum BranchJobOutput {
    LogFlushed(FlushResult),
    /// A job of a [`Leading`], with the job's number.
    Landing(u64, weir_landing::JobOutput),
    /// The leader that sent an [`OrderingMessage::QueryBranchVector`], its nonce, and the answer.
    BranchVector(Arc<str>, u64, weir_format::VersionVector),
}

pub(super) struct Branches {
    consensus: Consensus,
    records: StoredBranchRecords,
    min_epoch: u64,
    /// The newest position of a record that this process has committed, or heard of from a peer.
    last_commit: TipPosition,
    /// The last commit in the position file at the start.
    recorded_commit: TipPosition,
    /// The group of the last committed records.
    committed_epoch: u64,
    /// Outlives each leadership, for its cache of manifests.
    history: History,
    mesh: Mesh,
    links: LinkMonitor,
    forwarder: Forwarder,
    replies: HeldReplies,
    watches: SourceWatches,
    leading: Option<Leading>,
    /// The leadership that is being handed over. If that fails, it resumes: only a later term could close the
    /// manifests that it has written and not proposed.
    suspended: Option<Leading>,
    job_timer: JobTimer,
    feed: RecordFeed,
    deferred_landings: deferred_landings::EventQueue,
    /// Whether this hub leads and commits nothing, as with full disks on most voters. It then only confirms tips.
    is_commit_overdue: bool,
}

impl Branches {
    /// Opens the tip log on `disk`.
    pub(super) fn open(replica: &mut Replica, disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let options = weir_consensus::Options {
            name: replica.name.to_string(),
            seed: replica.random.random(),
            tuning: replica.tuning.consensus.clone(),
        };
        let records = StoredBranchRecords::load(replica)?;
        Ok(Self {
            consensus: Consensus::open(replica.now, options, disk).map_err(|error| {
                StoreError::Io {
                    operation: "open the tip log".to_owned(),
                    reason: error.to_string(),
                }
            })?,
            last_commit: find_newest_position(&records.list_stored()),
            records,
            min_epoch: 0,
            recorded_commit: TipPosition::default(),
            committed_epoch: 0,
            history: History::new(Arc::new(replica.store.clone())),
            mesh: Mesh::default(),
            links: LinkMonitor::default(),
            forwarder: Forwarder::new(replica),
            replies: HeldReplies::default(),
            watches: SourceWatches::default(),
            leading: None,
            suspended: None,
            job_timer: JobTimer::default(),
            feed: RecordFeed::default(),
            deferred_landings: deferred_landings::EventQueue::default(),
            is_commit_overdue: false,
        })
    }

    pub(super) fn set_membership(&mut self, membership: &Membership) {
        let mut group = weir_consensus::Membership {
            members: membership
                .list_hubs()
                .into_iter()
                .map(|hub| hub.name)
                .collect(),
            min_epoch: membership.get_min_epoch(),
            is_finalized: membership.is_finalized_at(Release::PREVIOUS),
            limits_voters_by_site: membership.is_finalized(),
            ..weir_consensus::Membership::default()
        };
        for change in membership.list_hub_changes() {
            match change {
                AdminChange::RemoveHub {
                    name,
                    removal: Removal::Revoked,
                } => group.revoked.insert(name),
                AdminChange::RemoveHub {
                    name,
                    removal: Removal::Draining,
                } => group.draining.insert(name),
                _ => continue,
            };
        }
        self.min_epoch = group.min_epoch;
        self.mesh.set_members(
            group.members.iter().cloned().collect(),
            group.draining.iter().cloned().collect(),
        );
        self.consensus.set_membership(group);
    }

    /// Starts to use the small-lane connection of a peer or client. Call it before anything else is sent there.
    pub(super) fn attach_connection(&mut self, replica: &mut Replica, id: ConnectionId) {
        let connection = &replica.connections[&id];
        if connection.role == Role::Peer {
            let peer = connection.name.clone();
            self.mesh.attach_connection(peer.clone(), id);
            self.consensus.handle_connect(&peer);
            let message = OrderingMessage::StoredRecords(self.records.list_stored());
            self.mesh.send(replica, &peer, message);
            self.deferred_landings
                .add_event(replica, &peer, DeferredLandingEvent::Connected);
        } else {
            self.feed.attach_connection(replica, &self.records, id);
        }
    }

    /// Tells a client now of the records that bear on its `query`, instead of with its next update.
    pub(super) fn send_queried_records(
        &self,
        replica: &mut Replica,
        id: ConnectionId,
        query: &ListingQuery,
    ) {
        self.feed.send_queried_records(replica, id, query);
    }

    /// `is_exit` says that the other side has closed the connection, and has not just fallen silent.
    pub(super) fn handle_closed(&mut self, replica: &Replica, id: ConnectionId, is_exit: bool) {
        self.feed.detach_connection(id);
        match self.mesh.detach_connection(id) {
            Some(peer) => {
                self.consensus.handle_disconnect(replica.now, &peer);
                if is_exit {
                    self.consensus.handle_exit(replica.now, &peer);
                }
            }
            None => {
                self.forwarder.cancel_connection(id);
                self.replies.cancel_connection(id);
            }
        }
    }

    pub(super) fn handle_local_request(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
        request: BranchRequest,
    ) {
        self.forwarder
            .add_request(replica, Caller::Local(request_id), request);
    }

    /// As [`Forwarder::check_backlog`].
    pub(super) fn check_backlog(
        &self,
        replica: &Replica,
        id: ConnectionId,
    ) -> Result<(), SyncError> {
        self.forwarder.check_backlog(replica, id)
    }

    pub(super) fn cancel_local_request(&mut self, request_id: u64) {
        self.forwarder.cancel_local_request(request_id);
        self.replies.cancel_local_request(request_id);
    }

    pub(super) fn handle_branch_message(
        &mut self,
        replica: &mut Replica,
        membership: &Membership,
        id: ConnectionId,
        message: BranchMessage,
    ) {
        match (&replica.connections[&id].role, message) {
            (
                Role::Client {
                    token: Some(token), ..
                },
                BranchMessage::Request {
                    request_id,
                    mut request,
                },
            ) => {
                let caller = Caller::Client(id, request_id);
                let validity = membership.check_validity(token, replica.unix_time);
                match validity.and_then(|()| request.authorize(token)) {
                    Ok(()) => self.forwarder.add_request(replica, caller, request),
                    Err(error) => {
                        crate::log_refusal(Some(&token.name), &error);
                        caller.reply(replica, Err(error))
                    }
                }
            }
            (Role::Client { .. }, BranchMessage::FetchPages { head, known }) => {
                pages::send_pages(replica, id, head, known)
            }
            _ => replica.refuse_message(id),
        }
    }

    /// Takes a message of the peer on the connection `id`.
    pub(super) fn handle_ordering_message(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        body: &Bytes,
    ) {
        let sender = replica.connections[&id].name.clone();
        let result = OrderingMessage::decode(body)
            .map_err(SyncError::from)
            .and_then(|message| {
                if let OrderingMessage::StoredRecords(records) = &message
                    && self.mesh.mark_synchronized(id)
                    && replica.get_state() == NodeState::Recovering
                {
                    self.records.require_for_recovery(records);
                }
                self.deliver(replica, sender, message)
            });
        if let Err(error) = result {
            replica.refuse(id, error);
        }
    }

    pub(super) fn handle_visible(&mut self, replica: &mut Replica, ids: &[Id]) {
        self.watches.report_visible(replica, &mut self.mesh, ids);
    }

    pub(super) fn finish_job(&mut self, replica: &mut Replica, output: BranchJobOutput) {
        match output {
            BranchJobOutput::LogFlushed(result) => self.consensus.finish_flush(replica.now, result),
            BranchJobOutput::BranchVector(leader, nonce, vector) => {
                let answer = OrderingMessage::DurableVector { nonce, vector };
                self.mesh.send(replica, &leader, answer)
            }
            BranchJobOutput::Landing(number, output) => {
                if let Some(leading) = self.leading.as_mut().or(self.suspended.as_mut()) {
                    leading.finish_job(replica, &mut self.consensus, number, output);
                }
            }
        }
    }

    /// Whether the hub has its peers' tips (I11). It never waits for the consensus group.
    pub(super) fn has_recovered(&mut self, replica: &Replica) -> bool {
        self.records.has_recovered(replica)
    }

    pub(super) fn set_recorded_commit(&mut self, position: TipPosition) {
        self.recorded_commit = position;
    }

    /// Returns the newest position of a tip, policy or ledger that this machine has known, on any disk.
    pub(super) fn get_last_commit(&self) -> TipPosition {
        self.last_commit.max(self.recorded_commit)
    }

    /// Returns the signed least epoch, unless a record shows that its group has formed.
    pub(super) fn get_unused_min_epoch(&self) -> Option<u64> {
        (self.min_epoch > self.get_last_commit().epoch).then_some(self.min_epoch)
    }

    /// As [`Consensus::is_group_started`].
    pub(super) fn is_group_started(&self, replica: &Replica) -> bool {
        self.consensus.is_group_started(&ConsensusHost {
            closures: &replica.closures,
            records: &self.records,
            recorded_commit: self.recorded_commit,
        })
    }

    fn update_last_commit(&mut self, records: &[BranchRecord]) {
        self.last_commit = self.last_commit.max(find_newest_position(records));
    }

    /// Does all that is due. A hub that `is_stopping` hands over its leadership.
    pub(super) fn poll(&mut self, replica: &mut Replica, is_stopping: bool) {
        let is_serving = matches!(
            replica.get_state(),
            NodeState::Serving | NodeState::Isolated
        );
        let can_read = replica.shared.get_read_fault().is_none();
        let leading = self.leading.as_ref().or(self.suspended.as_ref());
        let has_overdue_job = leading
            .is_some_and(|leading| self.job_timer.check_jobs(replica, leading.running_jobs()));
        self.consensus
            .set_serving(is_serving && !is_stopping && can_read && !has_overdue_job);
        self.consensus
            .set_store_flush_start_time(replica.now, replica.storage.get_flush_start_time());
        self.consensus
            .set_recovered(replica.get_state() != NodeState::Recovering);
        self.watches.remove_expired(replica.now);
        let was_overdue = self.is_commit_overdue;
        self.is_commit_overdue = self.consensus.is_commit_overdue();
        if let (Some(leading), false, true) =
            (&mut self.leading, was_overdue, self.is_commit_overdue)
        {
            replica.log_warning(
                "refusing landings: no majority of the voters stores the next entry".to_owned(),
            );
            leading.redirect_requests(replica, &mut self.mesh);
        }
        let landing_count = self.leading.as_ref().map_or(0, Leading::count_landings);
        self.links
            .poll(replica, &mut self.consensus, &mut self.mesh, landing_count);
        loop {
            self.forwarder
                .poll(replica, &self.consensus, &mut self.mesh);
            while let Some(message) = self.mesh.take_own_message() {
                self.deliver(replica, replica.name.clone(), message)
                    .expect("this hub's own message is valid");
            }
            if let Some(leading) = &mut self.leading {
                leading.poll(replica, &mut self.consensus, &mut self.mesh);
            }
            if !self.poll_consensus(replica) && !self.mesh.has_own_messages() {
                break;
            }
        }
        replica.wake_at(self.consensus.get_next_timeout());
        let stored_records = self.records.advance_stored(replica);
        if !stored_records.is_empty() {
            let message = OrderingMessage::StoredRecords(stored_records);
            self.mesh.broadcast(replica, &message);
        }
        let shown_records = self.records.advance_shown(replica);
        self.replies.poll(replica, &self.records);
        self.feed.poll(replica, &self.records, shown_records);
    }

    pub(super) fn get_leader(&self) -> Option<&str> {
        self.consensus.get_leader()
    }

    pub(super) fn list_voters(&self) -> Vec<String> {
        self.consensus.list_voters()
    }

    pub(super) fn get_status(&self) -> ConsensusStatus {
        let TipPosition { epoch, index } = find_newest_position(&self.records.list_stored());
        ConsensusStatus {
            newest_record: Vec::from_iter((epoch > 0).then_some((epoch, index))),
            unshown_records: self.records.list_unshown(),
            min_epoch: self.min_epoch,
            ..self.consensus.get_status()
        }
    }

    fn deliver(
        &mut self,
        replica: &mut Replica,
        sender: Arc<str>,
        message: OrderingMessage,
    ) -> Result<(), SyncError> {
        match message {
            OrderingMessage::Consensus(payload) => {
                self.consensus
                    .handle_message(replica.now, &sender, &payload)?
            }
            OrderingMessage::Forward {
                request_id,
                request,
                is_source_visible,
                revocation_count,
            } => {
                let origin = Origin {
                    hub: sender,
                    request_id,
                    revocation_count,
                };
                match &mut self.leading {
                    Some(leading)
                        if !self.is_commit_overdue || request == BranchRequest::ConfirmTips =>
                    {
                        leading.add_request(
                            replica,
                            &self.consensus,
                            origin,
                            request,
                            is_source_visible,
                        )
                    }
                    _ => origin.redirect(replica, &mut self.mesh),
                }
            }
            OrderingMessage::Answer { request_id, result } => {
                self.handle_answer(replica, request_id, result, None)
            }
            OrderingMessage::ClosedAnswer {
                request_id,
                response,
                closing_id,
            } => self.handle_answer(replica, request_id, Ok(response), Some(closing_id)),
            // 0.5.0 sends it, and waits for none.
            OrderingMessage::Lineage { .. } => {}
            OrderingMessage::StoredRecords(records) => {
                self.update_last_commit(&records);
                for record in records {
                    self.records.add_copy(&sender, record);
                }
            }
            OrderingMessage::NotLeader { request_id } => self
                .forwarder
                .handle_redirection(replica, &sender, request_id),
            OrderingMessage::WatchVisible(ids) => {
                let leader = self.consensus.get_leader().map_or(sender, Arc::from);
                self.watches
                    .add_watches(replica, &mut self.mesh, leader, ids);
            }
            OrderingMessage::QueryVector { nonce } => {
                // A recovering hub may lack pushes that it has acknowledged (I9).
                if replica.get_state() != NodeState::Recovering {
                    let vector = replica.storage.durable.clone();
                    let answer = OrderingMessage::DurableVector { nonce, vector };
                    self.mesh.send(replica, &sender, answer);
                }
            }
            OrderingMessage::QueryBranchVector { nonce, branches } => {
                if replica.get_state() != NodeState::Recovering {
                    catch_up::answer_branch_query(replica, sender, nonce, branches);
                }
            }
            OrderingMessage::DurableVector { nonce, vector } => {
                if let Some(leading) = &mut self.leading {
                    leading.add_peer_vector(sender, nonce, vector);
                }
            }
            OrderingMessage::DeferredLandings(message) => {
                let event = DeferredLandingEvent::Received(message);
                self.deferred_landings.add_event(replica, &sender, event);
            }
            OrderingMessage::LinkProbe {
                send_time,
                needs_report,
            } => {
                let quality =
                    needs_report.then(|| self.links.make_report(replica, &self.consensus, &sender));
                let answer = OrderingMessage::LinkAnswer {
                    send_time,
                    quality: quality.flatten(),
                };
                self.mesh.send(replica, &sender, answer);
            }
            OrderingMessage::LinkAnswer { send_time, quality } => {
                self.links
                    .handle_answer(replica.now, &sender, send_time, quality)
            }
            OrderingMessage::Visible(ids) => {
                if let Some(leading) = &mut self.leading {
                    leading.add_source_holder(&sender, &ids);
                }
            }
        }
        Ok(())
    }

    fn handle_answer(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
        result: Result<BranchResponse, SyncError>,
        closing_id: Option<Id>,
    ) {
        if let Some(caller) = self.forwarder.finish_request(replica, request_id, &result) {
            match result {
                Ok(response) => {
                    self.replies
                        .hold(replica.now, &mut self.records, caller, response, closing_id)
                }
                Err(error) => caller.reply(replica, Err(error)),
            }
        }
    }
}

fn find_newest_position(records: &[BranchRecord]) -> TipPosition {
    records
        .iter()
        .map(|record| record.position)
        .max()
        .unwrap_or_default()
}
