//! The hub: it accepts pushes, replicates every stream with its peers, and serves the feed.

mod branches;
mod clients;
mod conditions;
mod lag;
mod listings;
mod lost_batch_recovery;
mod membership;
mod peers;
mod pushes;
mod recovery;
mod sources;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use weir_format::{Lane, Origin};
use weir_store::disk::Disk;
use weir_store::{Published, RecoveryReport, Store, StoreError, StoreWriter};

pub(crate) use self::branches::BranchJobOutput;
pub(crate) use self::lost_batch_recovery::LostBatchRecoveryStep;
use self::peers::Peer;
pub(crate) use self::pushes::AdmittedPush;
use crate::job::Output;
use crate::replica::{Event, Replica, Role};
use crate::{
    Action, ConnectionId, ErrorCode, HubOptions, Input, Message, NodeState, Request, SharedState,
    StateMachine, Status, SyncError, Time,
};

/// The state machine of a hub.
pub struct Hub {
    replica: Replica,
    /// The streams that this process writes, indexed by lane.
    origins: [Origin; 2],
    peers: BTreeMap<Arc<str>, Peer>,
    administration: membership::Administration,
    sources: sources::Sources,
    pushes: pushes::Pushes,
    /// The conditions of this hub's pushes and of its peers' that do not hold here yet.
    conditions: conditions::Conditions,
    listings: listings::Listings,
    branches: branches::Branches,
    quotas: clients::Quotas,
    recovery: recovery::Recovery,
    lost_batch_recovery: lost_batch_recovery::LostBatchRecovery,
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
        let administration = membership::Administration::new(&options);
        let mut replica = Replica::new(
            now,
            &options.name,
            options.repository,
            options.seed,
            options.tuning,
            writer,
        );
        let origins = [Lane::Small, Lane::Bulk]
            .map(|lane| Origin::from_random(replica.random.random(), lane));
        (replica.origins, replica.unix_time) = (Some(origins), options.unix_time);
        replica.set_state(NodeState::Recovering);
        let mut hub = Self {
            recovery: recovery::Recovery::new(&replica),
            lost_batch_recovery: lost_batch_recovery::LostBatchRecovery::load(&replica),
            branches: branches::Branches::open(&mut replica, tip_log_disk)?,
            replica,
            origins,
            peers: BTreeMap::new(),
            administration,
            sources: sources::Sources::default(),
            pushes: pushes::Pushes::default(),
            conditions: conditions::Conditions::default(),
            listings: listings::Listings::default(),
            quotas: clients::Quotas::default(),
        };
        hub.apply_admin_records(&hub.replica.store.list_admin_ids()?);
        hub.detect_local_loss(options.recorded_position.as_deref(), report);
        Ok(hub)
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.replica.events.pop_front() {
            match event {
                Event::Connected(id) => self.replica.send_hello(id, None),
                Event::Message(id, message) => self.handle_message(id, message),
                Event::Push(id, push, prepared) => self.handle_wire_push(id, push, prepared),
                Event::Closed(id, reason) => {
                    self.remove_connection_pushes(id);
                    self.remove_listings(id);
                    self.branches.handle_closed(&self.replica, id);
                    self.handle_peer_closed(id, &reason);
                }
                Event::Published(published) => self.handle_published(&published),
                Event::JobFinished(Output::PushVerified {
                    admitted,
                    push,
                    result,
                }) => {
                    self.finish_push_verification(admitted, push, result);
                }
                Event::JobFinished(Output::ScopedReplyRead {
                    connection,
                    message,
                    last_ordinal,
                }) => self.finish_scoped_fetch(connection, message, last_ordinal),
                Event::JobFinished(Output::LostBatchesRead(result)) => {
                    self.finish_lost_batch_recovery_job(result)
                }
                Event::JobFinished(Output::BatchHashed {
                    origin,
                    sequence,
                    result,
                }) => self.finish_batch_hash(origin, sequence, result),
                Event::JobFinished(Output::Branch(output)) => {
                    self.branches.finish_job(&mut self.replica, output)
                }
                Event::JobFinished(Output::QuotasCounted(tokens)) => {
                    self.quotas.finish_count(tokens)
                }
                Event::JobFinished(Output::Listed {
                    connection,
                    request_id,
                    result,
                }) => self.finish_listing(connection, request_id, result),
                event @ (Event::JobFinished(_) | Event::Fetched(_)) => {
                    unreachable!("only a leaf causes {event:?}")
                }
                Event::Request(request_id, request) => self.handle_request(request_id, request),
                Event::RequestCancelled(request_id) => {
                    self.cancel_local_push(request_id);
                    self.branches.cancel_local_request(request_id);
                }
            }
        }
    }

    fn handle_message(&mut self, id: ConnectionId, message: Message) {
        let Some(connection) = self.replica.connections.get(&id) else {
            return;
        };
        let (is_peer, name) = (connection.role == Role::Peer, connection.name.clone());
        match message {
            Message::Hello(hello) => {
                if let Err(error) = self.handle_hello(id, hello) {
                    self.replica.refuse(id, error);
                }
            }
            Message::Welcome(welcome) => {
                if self.replica.accept_welcome(id, Role::Peer, &welcome) {
                    self.attach_peer(id);
                }
            }
            Message::Pull { request_id } if !is_peer => {
                let vector = self.replica.storage.staged.clone();
                self.replica
                    .send(id, &Message::Position { request_id, vector });
            }
            Message::List { request_id, query } => self.handle_listing_query(id, request_id, query),
            Message::Branch(message) => {
                self.branches
                    .handle_branch_message(&mut self.replica, id, message)
            }
            Message::FindAbsent {
                request_id,
                references,
            } => crate::replica::absence::answer_find_absent(
                &mut self.replica,
                id,
                request_id,
                references,
            ),
            _ if !is_peer => self.replica.refuse_message(id),
            Message::Ordering(body) => {
                self.branches
                    .handle_ordering_message(&mut self.replica, id, &body)
            }
            Message::Synchronize(state) => self.handle_synchronize(&name, state),
            Message::Progress(progress) => self.handle_peer_progress(id, &name, &progress),
            Message::SubscribeOrigin { origin, after } => {
                self.replica.mesh.add_origin(id, origin, after)
            }
            Message::UnsubscribeOrigin { origin } => self.replica.mesh.remove_origin(id, origin),
            Message::ProbeLag => {
                let staged = self.replica.storage.staged.iter();
                let vector = staged
                    .filter(|(origin, _)| origin.lane() == Lane::Small)
                    .collect();
                self.replica.send(id, &Message::LagPosition { vector });
            }
            Message::LagPosition { vector } => self.handle_probe_reply(&name, &vector),
            Message::RequestRecoveryTarget { request_id } => {
                self.answer_target_request(id, request_id)
            }
            Message::BatchMismatch { origin, sequence } if self.origins.contains(&origin) => {
                self.handle_batch_mismatch(&name, origin, sequence)
            }
            Message::RecoveryTarget { request_id, vector } => {
                self.renew_recovery_target(name, request_id, vector)
            }
            Message::Confirm(conditions) => self.handle_confirm(id, conditions),
            Message::Confirmed(numbers) => self.handle_confirmed(&name, &numbers),
            _ => self.replica.refuse_message(id),
        }
    }

    fn send_recovery_target(&mut self, id: ConnectionId, request_id: u64) {
        let vector = self.replica.storage.staged.clone();
        self.replica
            .send(id, &Message::RecoveryTarget { request_id, vector });
    }

    fn handle_request(&mut self, request_id: u64, request: Request) {
        match request {
            Request::Push {
                records,
                require_visible,
                sender,
            } => {
                self.handle_local_push(request_id, records, require_visible, &sender);
            }
            Request::Branch(request) => {
                self.branches
                    .handle_local_request(&mut self.replica, request_id, request)
            }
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
        self.apply_published_admin_records(published);
        self.wake_conditions(published);
        self.announce_durable_batches(&published.batches);
        if !published.visible.is_empty() {
            self.branches
                .handle_visible(&mut self.replica, &published.visible);
            self.wake_listings();
        }
    }

    fn update_state(&mut self) {
        let state = if !self.finish_recovery() {
            NodeState::Recovering
        } else if let Some(state) = self.update_removal_state() {
            state
        } else if self
            .peers
            .values()
            .any(|peer| peer.can_confirm() && peer.is_responsive(&self.replica))
        {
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
                self.check_pending_conditions();
            }
        }
    }

    /// Says why the hub is not serving.
    fn describe_state(&self) -> Option<String> {
        let name = &self.replica.name;
        Some(match self.replica.get_state() {
            NodeState::Serving => return None,
            NodeState::Recovering => format!("{name} is recovering: {}", self.describe_recovery()),
            NodeState::Isolated => {
                let age = self.replica.get_state_age().as_secs();
                format!(
                    "{name} lost its peers {age} seconds ago, and cannot acknowledge a push alone"
                )
            }
            NodeState::DiskFull | NodeState::Failed => {
                format!(
                    "{name} cannot write: {}",
                    self.replica.storage.describe_fault().unwrap_or_default()
                )
            }
            NodeState::Draining => {
                format!("{name} was removed, and is copying its data to two other hubs")
            }
            NodeState::Removed => format!("{name} was removed from the cluster"),
        })
    }

    /// Returns the error for a client that the hub's state keeps it from serving.
    fn make_state_error(&self) -> SyncError {
        let code = self
            .replica
            .storage
            .get_fault()
            .map_or(ErrorCode::Unavailable, |_| ErrorCode::StorageFailure);
        SyncError::new(
            code,
            self.describe_state()
                .unwrap_or_else(|| "the hub cannot write".to_owned()),
        )
    }
}

impl StateMachine for Hub {
    fn handle_input(&mut self, now: Time, input: Input) {
        self.recovery.is_stopping |= matches!(
            input,
            Input::Request {
                request: Request::Flush,
                ..
            }
        );
        self.replica.handle_input(now, input);
        self.handle_events();
    }

    fn poll_actions(&mut self, now: Time, actions: &mut Vec<Action>) {
        let is_tick = self.replica.begin_poll(now);
        self.handle_events();
        self.update_state();
        if is_tick {
            self.tick_administration();
            self.dial_peers();
            self.tick_pushes();
            self.tick_clients();
            self.measure_lag();
            self.tick_recovery();
            self.tick_lost_batch_recovery();
            self.conditions.remove_expired(self.replica.now);
        }
        if is_tick || self.recovery.is_stopping {
            self.record_position();
        }
        self.update_sources(is_tick);
        self.append_pushes();
        self.branches
            .poll(&mut self.replica, self.recovery.is_stopping);
        self.replica.begin_output(true);
        self.send_confirmations();
        self.send_announcements();
        self.send_listings();
        self.replica.take_actions(actions);
    }

    fn get_next_timeout(&self) -> Time {
        self.replica.get_next_timeout(Duration::ZERO)
    }

    fn get_status(&self, now: Time) -> Status {
        let is_recovering = self.replica.get_state() == NodeState::Recovering;
        Status {
            detail: self.describe_state().or_else(|| self.describe_lag()),
            waiting_for: if is_recovering {
                self.list_awaited_peers()
            } else {
                Vec::new()
            },
            peers: self
                .peers
                .values()
                .map(|peer| peer.get_status(&self.replica, now))
                .collect(),
            unacknowledged_count: self.pushes.count_pending() as u64,
            consensus: Some(self.branches.get_status()),
            backlog_batch_count: self.count_backlog(),
            ..self.replica.get_status(now)
        }
    }

    fn store(&self) -> &Store {
        &self.replica.store
    }

    fn shared(&self) -> &SharedState {
        &self.replica.shared
    }
}
