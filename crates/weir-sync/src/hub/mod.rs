//! The hub: it accepts pushes, replicates every stream with its peers, and serves the feed.
//!
//! Each component owns its state, and takes what it uses as arguments. [`Hub`] routes events to them
//! here, and decides what to admit in `admission`.

mod admission;
mod audit;
mod branches;
mod catch_up;
mod deltas;
mod finalization;
#[cfg(test)]
mod fixture;
mod lag;
mod latency;
mod listings;
mod lost_batch_recovery;
mod membership;
mod peers;
mod pushes;
mod quotas;
mod read_probe;
mod recovery;
mod revocations;
mod slots;
mod sources;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use weir_format::{Kind, Lane, Origin};
use weir_store::disk::Disk;
use weir_store::{Published, RecoveryReport, Store, StoreError, StoreWriter};

pub(crate) use self::branches::BranchJobOutput;
use self::lost_batch_recovery::{LostBatchRecovery, LostBatchRecoveryStep};
pub(crate) use self::revocations::RevokedNames;
use crate::inbound::{PreparedPush, WirePush};
use crate::job::Output;
use crate::replica::{Event, Lag, Replica, Role};
use crate::replication::Replication;
use crate::replication::absence::answer_find_absent;
use crate::{
    Action, BatchHash, ConnectionId, ErrorCode, HubOptions, Input, Listing, Membership, Message,
    NodeState, PeerState, Request, SharedState, StateMachine, Status, SyncError, Time,
};

/// How often token expiry and quotas are applied.
const CLIENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A recovery that takes this long logs what it is waiting for.
const RECOVERY_WARNING_DELAY: Duration = Duration::from_secs(5);

/// The state machine of a hub.
pub struct Hub {
    replica: Replica,
    replication: Replication,
    peers: peers::Peers,
    administration: membership::Administration,
    sources: sources::Sources,
    pushes: pushes::Pushes,
    listings: listings::Listings,
    deltas: deltas::DeltaServer,
    branches: branches::Branches,
    quotas: quotas::Quotas,
    lag_monitor: lag::LagMonitor,
    read_probe: read_probe::ReadProbe,
    recovery: recovery::Recovery,
    catch_up: catch_up::CatchUp,
    lost_batches: LostBatchRecovery,
    next_client_check_time: Time,
    has_warned_of_recovery: bool,
    /// The finalized release that the store has been marked with.
    store_release: crate::Release,
    /// Whether the driver has asked for its last flush, after which there is no later tick.
    is_stopping: bool,
}

/// The result of a job that only a hub starts.
#[derive(Debug)]
pub(crate) enum HubOutput {
    /// A push was verified again, after its delta base arrived.
    PushVerified {
        admitted: pushes::AdmittedPush,
        push: WirePush,
        result: Box<Result<PreparedPush, StoreError>>,
    },
    /// The hash of an old batch that a peer asks this hub to confirm.
    BatchHashed {
        origin: Origin,
        sequence: u64,
        result: Result<BatchHash, StoreError>,
    },
    /// The answer to a query of scoped leaves.
    Listed {
        requesters: Vec<listings::Requester>,
        result: Result<Listing, StoreError>,
    },
    MergeBasesFound(listings::MergeBaseResult),
    DeltasEncoded(deltas::EncodedReply),
    CloneCacheWarmed(Option<deltas::ChainIds>),
    LostBatchesRead(Result<LostBatchRecoveryStep, StoreError>),
    /// The tokens that are past their quota.
    QuotasCounted(BTreeSet<String>),
    ReadProbed(Result<weir_store::ProbeOutcome, StoreError>),
}

impl From<HubOutput> for Output {
    fn from(output: HubOutput) -> Self {
        Self::Hub(output)
    }
}

impl Hub {
    /// Starts a hub on the two results of [`StoreWriter::open`], with its tip log on `tip_log_disk`.
    pub fn new(
        now: Time,
        options: HubOptions,
        writer: StoreWriter,
        report: &RecoveryReport,
        tip_log_disk: Arc<dyn Disk>,
    ) -> Result<Self, StoreError> {
        let mut replica = Replica::new(
            now,
            &options.name,
            options.repository,
            options.seed,
            options.tuning,
            writer,
        );
        replica.assume_hub_role();
        replica.unix_time = options.unix_time;
        replica.set_state(NodeState::Recovering);
        let membership = Membership::new(&options.hubs, &options.tokens);
        let mut hub = Self {
            peers: peers::Peers::new(now),
            administration: membership::Administration::new(options.admin_public_key, membership),
            sources: sources::Sources::default(),
            pushes: pushes::Pushes::default(),
            listings: listings::Listings::default(),
            deltas: deltas::DeltaServer::default(),
            branches: branches::Branches::open(&mut replica, tip_log_disk)?,
            quotas: quotas::Quotas::default(),
            lag_monitor: lag::LagMonitor::default(),
            read_probe: read_probe::ReadProbe::new(now),
            recovery: recovery::Recovery::new(&replica),
            catch_up: catch_up::CatchUp::default(),
            lost_batches: LostBatchRecovery::load(&replica),
            next_client_check_time: now,
            has_warned_of_recovery: false,
            store_release: crate::Release::UNANNOUNCED,
            is_stopping: false,
            replica,
            replication: Replication::default(),
        };
        hub.apply_admin_records(&hub.replica.store.list_admin_ids()?);
        let recorded = recovery::RecordedCluster::decode(
            options.recorded_position.as_deref(),
            &hub.replica.repository,
        )
        .unwrap_or_default();
        let last_commit = recorded.last_commit.max(recovery::load_restored_commit(
            &mut hub.replica,
            hub.branches.get_unused_min_epoch(),
        ));
        hub.branches.set_recorded_commit(last_commit);
        hub.recovery.set_last_commit(last_commit);
        if let Err(error) = hub.apply_signed_records(&recorded.hub_records) {
            let message = format!("ignoring the hubs in the position file: {error}");
            hub.replica.log_warning(message);
        }
        hub.administration.is_audited = true;
        hub.recovery.check_local_state(
            &mut hub.replica,
            &mut hub.peers,
            options.recorded_position.as_deref(),
            report,
        );
        Ok(hub)
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.replica.events.pop_front() {
            match event {
                Event::Connected(id) => self.replica.send_hello(id, None),
                Event::Message(id, message) => self.handle_message(id, message),
                Event::Push(id, push, prepared) => self.handle_wire_push(id, push, prepared),
                Event::Closed(id, reason) => self.handle_closed(id, &reason),
                Event::Published(published) => self.handle_published(&published),
                Event::JobFinished(Output::Hub(output)) => self.finish_job(output),
                Event::JobFinished(Output::Branch(output)) => {
                    self.branches.finish_job(&mut self.replica, output)
                }
                Event::JobFinished(Output::ScopedReplyRead {
                    connection,
                    message,
                    last_ordinal,
                }) => self.listings.finish_scoped_fetch(
                    &mut self.replica,
                    connection,
                    message,
                    last_ordinal,
                ),
                event @ (Event::JobFinished(_) | Event::Fetched(_)) => {
                    unreachable!("only a leaf causes {event:?}")
                }
                Event::Request(request_id, request) => self.handle_request(request_id, request),
                Event::RequestCancelled(request_id) => {
                    self.pushes.cancel_local_push(request_id);
                    self.branches.cancel_local_request(request_id);
                }
            }
        }
    }

    fn handle_message(&mut self, id: ConnectionId, message: Message) {
        let replica = &mut self.replica;
        let Some(connection) = replica.connections.get(&id) else {
            return;
        };
        let is_peer = connection.role == Role::Peer;
        match message {
            Message::Hello(hello) => {
                if let Err(error) = self.handle_hello(id, &hello) {
                    self.replica.refuse(id, error);
                }
            }
            Message::Welcome(welcome) => {
                if replica.accept_welcome(id, Role::Peer, &welcome) {
                    match self.check_peer_release(&welcome.name, welcome.release) {
                        Ok(()) => self.attach_peer(id),
                        Err(error) => self.replica.refuse(id, error),
                    }
                }
            }
            Message::RequestAdminRecords if connection.role == Role::Dialing => replica.send(
                id,
                &Message::AdminRecords(self.administration.list_hub_records()),
            ),
            Message::AdminRecords(records) => self.handle_hub_records(id, &records),
            Message::Branch(message) => self.branches.handle_branch_message(
                replica,
                &self.administration.membership,
                id,
                message,
            ),
            message if is_peer => self.handle_peer_message(id, message),
            Message::Pull { request_id } => {
                let vector = replica.storage.staged.clone();
                replica.send(id, &Message::Position { request_id, vector });
            }
            Message::List { request_id, query } => {
                self.branches.send_queried_records(replica, id, &query);
                self.listings.handle_query(replica, id, request_id, query)
            }
            Message::FindOptionalMergeBases { request_id, heads } => {
                let requester = listings::Requester {
                    connection: id,
                    request_id,
                };
                (self.listings).find_merge_bases(replica, requester, heads, true)
            }
            Message::CancelQuery { request_id } => {
                self.listings.cancel_query(replica, id, request_id)
            }
            Message::FetchDeltas { request_id, fetch } => {
                let requester = listings::Requester {
                    connection: id,
                    request_id,
                };
                self.deltas
                    .handle_fetch(replica, &mut self.listings, requester, fetch)
            }
            Message::FindAbsent {
                request_id,
                references,
            } => answer_find_absent(replica, id, request_id, references),
            _ => replica.refuse_message(id),
        }
    }

    fn handle_peer_message(&mut self, id: ConnectionId, message: Message) {
        let Self {
            replica,
            peers,
            recovery,
            ..
        } = self;
        let confirmations = &mut self.pushes.confirmations;
        let name = replica.connections[&id].name.clone();
        match message {
            Message::Synchronize(state) => self.handle_synchronize(id, &name, &state),
            Message::Progress(progress) => {
                let could_confirm = peers.can_confirm(&name);
                peers.handle_progress(replica, id, &name, &progress);
                if !could_confirm && peers.can_confirm(&name) {
                    confirmations.restart_peer(&name);
                }
            }
            Message::SubscribeOrigin { origin, after } => {
                replica.mesh.add_origin(id, origin, after)
            }
            Message::UnsubscribeOrigin { origin } => replica.mesh.remove_origin(id, origin),
            Message::Confirm(conditions) => confirmations.handle_confirm(replica, id, conditions),
            Message::Confirmed(numbers) => {
                confirmations.handle_confirmed(replica, peers, &name, &numbers)
            }
            Message::BatchMismatch { origin, sequence }
                if replica.get_origins().contains(&origin) =>
            {
                recovery.handle_batch_mismatch(replica, peers, &name, origin, sequence)
            }
            Message::PlanCatchUp { request_id, vector } => {
                catch_up::serve_plan(replica, id, request_id, vector)
            }
            Message::CatchUpPlan {
                request_id,
                slices,
                remaining_bytes,
            } => self
                .catch_up
                .handle_plan(replica, request_id, slices, remaining_bytes),
            Message::ProbeLag => lag::answer_probe(replica, id),
            Message::LagPosition { vector } => {
                self.lag_monitor.adjust_window(replica, peers, id);
                self.lag_monitor.handle_position(&name, vector)
            }
            Message::RequestRecoveryTarget { request_id } => {
                recovery.handle_target_request(replica, id, request_id)
            }
            Message::RecoveryTarget { request_id, vector } => {
                recovery.handle_target(name, request_id, vector)
            }
            Message::Ordering(body) => self.branches.handle_ordering_message(replica, id, &body),
            _ => replica.refuse_message(id),
        }
    }

    /// Starts to use a peer's connection, whose handshake has just completed.
    fn attach_peer(&mut self, id: ConnectionId) {
        let connection = &self.replica.connections[&id];
        let name = connection.name.clone();
        if self.peers.get(&name).is_none() {
            return self.replica.refuse_message(id);
        }
        if connection.lane == Lane::Small {
            self.administration.send_all_records(&mut self.replica, id);
            self.branches.attach_connection(&mut self.replica, id);
            self.lag_monitor.cancel_probe(&name);
        }
        self.peers.attach_connection(&mut self.replica, id);
        self.pushes.confirmations.restart_peer(&name);
        self.sources.request_update();
    }

    fn handle_synchronize(&mut self, id: ConnectionId, name: &Arc<str>, state: &PeerState) {
        let Self {
            replica,
            peers,
            recovery,
            ..
        } = self;
        if recovery.stop_if_rolled_back(replica, peers, name, state) {
            return self.update_state();
        }
        peers.handle_synchronize(replica, name, state);
        let Some(peer) = peers.get(name) else {
            return;
        };
        self.pushes.confirmations.restart_peer(name);
        let had_loss = recovery.has_loss();
        recovery.handle_synchronize(replica, name, peer, state);
        // Nothing that is queued behind this message may be answered from an old disk.
        if !had_loss && recovery.has_loss() {
            self.update_state();
        }
        self.sources.request_update();
        self.replication
            .restart_missing_fetches(&mut self.replica, id);
    }

    fn handle_closed(&mut self, id: ConnectionId, reason: &SyncError) {
        self.pushes.remove_connection(id);
        self.listings.remove_connection(id);
        let is_exit = self.peers.was_heard_lately(&self.replica, id);
        self.branches.handle_closed(&self.replica, id, is_exit);
        if self.peers.handle_closed(&mut self.replica, id, reason) {
            self.sources.request_update();
        }
    }

    fn finish_job(&mut self, output: HubOutput) {
        let replica = &mut self.replica;
        match output {
            HubOutput::PushVerified {
                admitted,
                push,
                result,
            } => self.finish_push_verification(admitted, push, *result),
            HubOutput::BatchHashed {
                origin,
                sequence,
                result,
            } => self
                .pushes
                .confirmations
                .finish_batch_hash(replica, origin, sequence, result),
            HubOutput::Listed { requesters, result } => {
                self.listings.finish_listing(replica, &requesters, &result)
            }
            HubOutput::MergeBasesFound(result) => {
                self.listings.finish_merge_base_job(replica, result)
            }
            HubOutput::DeltasEncoded(reply) => {
                self.deltas.finish_job(replica, &mut self.listings, reply)
            }
            HubOutput::CloneCacheWarmed(chain_ids) => self.deltas.finish_warming(chain_ids),
            HubOutput::LostBatchesRead(result) => self.lost_batches.finish_job(replica, result),
            HubOutput::QuotasCounted(tokens) => self.quotas.finish_count(tokens),
            HubOutput::ReadProbed(result) => self.read_probe.finish_job(replica, result),
        }
    }

    fn handle_request(&mut self, request_id: u64, request: Request) {
        match request {
            Request::Push {
                records,
                require_visible,
                sender,
            } => self.handle_local_push(request_id, records, require_visible, &sender),
            Request::Branch(request) => {
                self.branches
                    .handle_local_request(&mut self.replica, request_id, request)
            }
            Request::SendDeferredLandings { peer, message } => self
                .branches
                .send_deferred_landings(&mut self.replica, request_id, peer, message),
            Request::ReceiveDeferredLandings => self
                .branches
                .receive_deferred_landings(&mut self.replica, request_id),
            Request::WaitUntilVisible { id } => {
                self.replica.wait_until_visible(request_id, id);
            }
            _ => {
                let error =
                    SyncError::new(ErrorCode::InvalidInput, "only a leaf takes this request");
                self.replica.reply(request_id, Err(error));
            }
        }
    }

    fn handle_published(&mut self, published: &Published) {
        let admin_records = published
            .artifacts
            .iter()
            .filter(|reference| reference.kind == Kind::Admin);
        let admin_ids: Vec<_> = admin_records.map(|reference| reference.id).collect();
        if !admin_ids.is_empty() {
            self.recovery.handle_admin_records(&self.replica);
            self.apply_admin_records(&admin_ids);
        }
        let replica = &mut self.replica;
        self.pushes
            .confirmations
            .handle_published(replica, published);
        self.peers
            .announce_durable_batches(replica, &published.batches);
        if !published.visible.is_empty() {
            self.branches.handle_visible(replica, &published.visible);
            self.listings.wake_queries();
        }
    }

    /// Ends the recovery if nothing more is awaited. Returns whether the hub has recovered.
    fn advance_recovery(&mut self) -> bool {
        let Self {
            replica,
            peers,
            recovery,
            ..
        } = self;
        if recovery.needs_renewed_targets()
            && std::mem::take(&mut self.replication.batch_repair.has_received_lost_batch)
        {
            recovery.renew_targets(replica, peers);
        }
        let has_admin_records = self.administration.get_unreadable_id().is_none();
        let are_ready = has_admin_records && self.branches.has_recovered(replica);
        let is_group_started = |replica: &Replica| self.branches.is_group_started(replica);
        recovery.try_finish(replica, peers, are_ready, is_group_started) && has_admin_records
    }

    fn update_state(&mut self) {
        let state =
            if !self.advance_recovery() {
                NodeState::Recovering
            } else if let Some(state) = self
                .administration
                .update_removal_state(&self.replica, &self.peers)
            {
                state
            } else if self.peers.values().any(|peer| {
                peer.can_confirm() && !peer.is_stalled && peer.is_responsive(&self.replica)
            }) {
                NodeState::Serving
            } else {
                NodeState::Isolated
            };
        let previous_state = self.replica.get_state();
        self.replica.set_state(state);
        if self.replica.get_state() != previous_state {
            let detail = self
                .describe_state()
                .unwrap_or_else(|| "the hub is serving".to_owned());
            self.replica.log_info(detail);
            self.disconnect_invalid_clients();
            if previous_state == NodeState::Recovering {
                self.pushes.confirmations.check_pending(&mut self.replica);
            }
        }
    }

    fn tick(&mut self) {
        let unreadable_ids = self.administration.take_unreadable_ids();
        if !unreadable_ids.is_empty() {
            self.apply_admin_records(&unreadable_ids);
        }
        self.peers.remove_revoked(&mut self.replica);
        self.peers.dial(&mut self.replica);
        self.peers.record_absences(&self.replica);
        self.replication.missing_artifacts.has_bulk_backlog =
            self.peers.has_bulk_backlog(&self.replica);
        if !self.is_accepting_pushes(false) {
            let error = self.make_state_error();
            self.pushes.reject_all(&mut self.replica, &error);
        }
        self.pushes.tick(&mut self.replica, &self.peers);
        if self.replica.now >= self.next_client_check_time {
            self.next_client_check_time = self.replica.now + CLIENT_CHECK_INTERVAL;
            self.disconnect_invalid_clients();
            self.mark_store_finalized();
            self.quotas.begin_count(&mut self.replica);
        }
        if self.replica.get_state() == NodeState::Recovering
            && self.replica.get_state_age() >= RECOVERY_WARNING_DELAY
            && !self.has_warned_of_recovery
        {
            self.has_warned_of_recovery = true;
            self.replica
                .log_warning(self.describe_state().unwrap_or_default());
        }
        let Self { replica, peers, .. } = self;
        let voters = self.branches.list_voters();
        self.lag_monitor.check_voters(replica, peers, &voters);
        self.lag_monitor.tick(replica, peers);
        let is_far_behind = self.lag_monitor.is_far_behind();
        let quorum = pushes::LandingQuorum {
            leader: self.branches.get_leader(),
            voters: &voters,
            last_commit: self.branches.get_last_commit(),
        };
        (self.pushes).update_throttles(replica, peers, &quorum, is_far_behind);
        self.read_probe.tick(replica);
        self.recovery.tick(replica, peers, &mut self.lost_batches);
        self.lost_batches
            .tick(replica, peers, &mut self.replication.batch_repair);
    }
}

impl StateMachine for Hub {
    fn handle_input(&mut self, now: Time, input: Input) {
        self.is_stopping |= matches!(
            input,
            Input::Request {
                request: Request::Flush,
                ..
            }
        );
        self.replication.handle_input(&mut self.replica, now, input);
        self.handle_events();
    }

    fn poll_actions(&mut self, now: Time, actions: &mut Vec<Action>) {
        let is_tick = self.replication.begin_poll(&mut self.replica, now);
        self.handle_events();
        self.update_state();
        if is_tick {
            self.tick();
            self.sources.request_update();
        }
        let Self { replica, peers, .. } = self;
        if is_tick || self.is_stopping {
            self.recovery
                .set_last_commit(self.branches.get_last_commit());
            self.recovery
                .record_position(replica, peers, self.is_stopping);
        }
        self.catch_up.poll(replica, peers);
        if is_tick {
            self.catch_up.tick(replica, &mut self.replication.receiver);
        }
        self.replication.is_catching_up = self.catch_up.is_active();
        if self.catch_up.suspends_streams(replica.now) {
            self.sources.suspend(replica);
        } else {
            self.sources
                .update(replica, peers, &self.replication.receiver);
        }
        self.pushes.append_queued(replica);
        self.branches.poll(replica, self.is_stopping);
        replica.begin_output(true);
        self.pushes.confirmations.send_messages(replica, peers);
        peers.send_announcements(replica);
        self.deltas.poll(replica);
        self.listings.poll(replica);
        replica.take_actions(actions);
    }

    fn get_next_timeout(&self) -> Time {
        self.replica.get_next_timeout(Duration::ZERO)
    }

    fn get_status(&self, now: Time) -> Status {
        let Self { replica, peers, .. } = self;
        let sole_copy_ranges = peers.list_sole_copies(replica);
        let sole_copy_counts = sole_copy_ranges
            .iter()
            .map(|(_, first, last)| last - first + 1);
        let mut status = Status {
            detail: self.describe_state(),
            finalized: Some(self.administration.membership.is_finalized()),
            peers: peers.list_statuses(replica, now),
            digest_alarm: self.replication.digests.has_alarm(replica),
            unacknowledged_count: self.pushes.count_pending() as u64,
            consensus: Some(self.branches.get_status()),
            backlog_batch_count: peers.count_backlog(replica),
            sole_copy_batch_count: sole_copy_counts.sum(),
            sole_copy_ranges,
            last_copy_batch_count: peers.count_last_copies(replica),
            stored_removals: Some(
                self.administration
                    .stored_removals
                    .iter()
                    .cloned()
                    .collect(),
            ),
            catch_up: self.catch_up.get_progress(),
            ..replica.get_status(now)
        };
        if status.state != NodeState::Serving {
            status.vector = Some(replica.storage.durable.iter().collect());
        }
        if status.state == NodeState::Recovering {
            status.waiting_for = self.recovery.list_awaited_peers(replica, peers);
        }
        if status.detail.is_none() && replica.get_lag() != Lag::None {
            status.detail = Some(format!(
                "{} {}",
                replica.name,
                self.lag_monitor.describe_lag()
            ));
        }
        status
    }

    fn store(&self) -> &Store {
        &self.replica.store
    }

    fn shared(&self) -> &SharedState {
        &self.replica.shared
    }
}
