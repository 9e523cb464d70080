//! The part of the protocol that hubs and leaves have in common: streams, fetches by id, and repairs.
//!
//! [`Replication`] handles the inputs that it can, and queues the rest as [`Event`]s for its hub or leaf.

pub(crate) mod absence;
mod artifact_repair;
mod batch_repair;
mod destroyed_bases;
mod digest;
mod fetched_records;
mod fetcher;
mod missing_artifacts;
mod receiver;
mod reverification;

use std::time::Duration;

use bytes::Bytes;
use weir_format::{Batch, Id};
use weir_protocol::{BranchMessage, BranchRequest, Capabilities, ManifestPatch};
use weir_store::{StoreError, VerifiedRecords};

use self::artifact_repair::ArtifactRepair;
pub(crate) use self::batch_repair::BatchRepair;
pub(crate) use self::destroyed_bases::{DeltaFilter, DestroyedBases};
use self::digest::DigestChecker;
pub(crate) use self::fetched_records::store_fetched;
pub(crate) use self::fetcher::{Attribution, serve_fetch};
use self::missing_artifacts::MissingArtifactFetcher;
pub(crate) use self::missing_artifacts::{AbsentReferences, FetchTarget};
pub(crate) use self::receiver::{Receiver, find_absent_bases, has_base};
pub(crate) use self::reverification::Reverification;
use crate::hub::RevokedNames;
use crate::inbound::Content;
use crate::job::Output;
use crate::replica::{Connection, Event, FetchPurpose, FetchReply, FetchRequest, Replica, Role};
use crate::{
    ConnectionId, ErrorCode, Identity, Input, Message, NodeState, Request, SyncError, Time,
};

/// The fields of any message that answers a fetch.
#[derive(Default)]
struct WireReply {
    searched_count: u64,
    patches: Vec<ManifestPatch>,
    pushers: Vec<(Id, String)>,
    records: Bytes,
}

/// The components that every node has, and the routing of inputs to them.
#[derive(Default)]
pub(crate) struct Replication {
    pub receiver: Receiver,
    pub missing_artifacts: MissingArtifactFetcher,
    artifact_repair: ArtifactRepair,
    revoked_names: RevokedNames,
    pub batch_repair: BatchRepair,
    pub digests: DigestChecker,
    /// Whether a hub is fetching slices of a peer's log, which hold what is missing.
    pub is_catching_up: bool,
}

impl Replication {
    pub(crate) fn handle_input(&mut self, replica: &mut Replica, now: Time, input: Input) {
        replica.advance_time(now);
        match input {
            Input::Connected { connection } => {
                if replica.record_activity(connection) {
                    replica.events.push_back(Event::Connected(connection));
                }
            }
            Input::Accepted {
                connection,
                certified_hub,
            } => {
                replica.connections.insert(
                    connection,
                    Connection::new(replica.now, Role::Accepted { certified_hub }),
                );
            }
            Input::Received {
                connection,
                inbound,
            } => {
                if replica.record_activity(connection) {
                    replica.counters.received_bytes += inbound.frame_bytes as u64;
                    match inbound.content {
                        Ok(content) => self.handle_content(replica, connection, content),
                        Err(error) => replica.refuse(connection, error),
                    }
                }
            }
            Input::Receiving { connection } => {
                if replica.record_activity(connection) {
                    replica.record_data(connection);
                }
            }
            Input::Delayed { connection } => replica.report_delay(connection),
            Input::Busy => replica.record_backlog(),
            Input::Disconnected { connection, reason } => {
                replica
                    .remove_connection(connection, SyncError::new(ErrorCode::Unavailable, reason));
            }
            Input::JobFinished(output) => self.handle_output(replica, output.0),
            Input::Request {
                request_id,
                request: Request::Flush,
            } => replica.request_flush(request_id),
            Input::Request {
                request_id,
                request,
            } => replica
                .events
                .push_back(Event::Request(request_id, request)),
            Input::CancelRequest { request_id } => {
                replica.visibility_waiters.cancel_request(request_id);
                replica
                    .events
                    .push_back(Event::RequestCancelled(request_id));
            }
            Input::WallClock { unix_time } => replica.unix_time = unix_time,
        }
    }

    /// Applies the rules of the connection's role, and passes on what they allow.
    fn handle_content(&mut self, replica: &mut Replica, id: ConnectionId, content: Content) {
        let connection = &replica.connections[&id];
        let is_established = connection.role.is_established();
        let is_client = matches!(connection.role, Role::Client { .. });
        let is_recovering = replica.get_state() == NodeState::Recovering;
        match content {
            Content::Other(Message::Refused(error)) => replica.close(id, error),
            Content::Other(
                message @ (Message::Hello(_)
                | Message::Welcome(_)
                | Message::RequestAdminRecords
                | Message::AdminRecords(_)),
            ) if !is_established => replica.events.push_back(Event::Message(id, message)),
            _ if !is_established => replica.refuse(
                id,
                SyncError::new(
                    ErrorCode::Unauthenticated,
                    "the first message must be a hello",
                ),
            ),
            Content::Batch(..) | Content::Other(Message::LostBatch { .. }) if is_client => {
                replica.refuse_message(id)
            }
            Content::Other(message)
                if !replica.has_capabilities(id, get_sender_capabilities(&message)) =>
            {
                replica.refuse_message(id)
            }
            Content::Other(message)
                if is_client && is_recovering && !matches!(message, Message::Progress(_)) =>
            {
                let message = format!("{} is recovering", replica.name);
                replica.refuse(id, SyncError::new(ErrorCode::Unavailable, message));
            }
            Content::Batch(batch, records) => {
                self.receiver
                    .receive_batch(replica, &mut self.batch_repair, id, batch, records)
            }
            Content::Push(push, prepared) => {
                replica.record_data(id);
                replica.events.push_back(Event::Push(id, push, prepared));
            }
            Content::RefusedPush { request_id } => {
                replica.counters.rejected_push_count += 1;
                let error = crate::inbound::make_backlog_error(&replica.name);
                replica.send(id, &Message::Rejected { request_id, error });
            }
            Content::Other(message) => self.handle_message(replica, id, message, is_client),
        }
    }

    fn handle_message(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        message: Message,
        is_client: bool,
    ) {
        match message {
            Message::LostBatch { origin, sequence } => {
                self.batch_repair.has_received_lost_batch = true;
                let batch = Batch::from_records(origin, sequence, &[]);
                let records = Some(Ok(VerifiedRecords::default()));
                self.receiver
                    .receive_batch(replica, &mut self.batch_repair, id, batch, records);
            }
            Message::Progress(ref progress) => {
                replica.return_credit(id, progress.consumed_bytes);
                if !is_client {
                    replica.events.push_back(Event::Message(id, message));
                }
            }
            Message::Subscribe { vector } if is_client => replica.subscribe_to_feed(id, &vector),
            Message::Pace {
                interval_milliseconds,
            } if is_client => replica
                .feed
                .set_interval(id, Duration::from_millis(interval_milliseconds.into())),
            Message::Unsubscribe if is_client => replica.unsubscribe_from_feed(id),
            // A leaf's outbox answers its hub.
            Message::Fetch {
                request_id,
                references,
            } if replica.is_hub() || is_client => {
                let attribution = if is_client {
                    Attribution::None
                } else {
                    Attribution::Recorded
                };
                serve_fetch(replica, id, request_id, references, attribution)
            }
            Message::Artifacts {
                request_id,
                searched_count,
                records,
            } => {
                let reply = WireReply {
                    searched_count,
                    records,
                    ..WireReply::default()
                };
                self.receive_artifacts(replica, id, request_id, reply)
            }
            Message::AttributedArtifacts {
                request_id,
                searched_count,
                pushers,
                records,
            } if replica.is_hub() => {
                let reply = WireReply {
                    searched_count,
                    pushers,
                    records,
                    ..WireReply::default()
                };
                self.receive_artifacts(replica, id, request_id, reply)
            }
            Message::PatchedArtifacts {
                request_id,
                patches,
                records,
            } if !replica.is_hub() && !is_client => {
                let reply = WireReply {
                    searched_count: 1,
                    patches,
                    records,
                    ..WireReply::default()
                };
                self.receive_artifacts(replica, id, request_id, reply)
            }
            Message::FetchBatches(ranges) => {
                self.batch_repair.serve_batch_fetch(replica, id, ranges)
            }
            Message::Ping { payload } => replica.send(id, &Message::Pong { payload }),
            Message::Busy if !is_client => replica.record_busy_hub(id),
            Message::Pong { payload } if !is_client => {
                replica.bulk_sender.finish_probe(replica.now, payload)
            }
            Message::Digest(_) if replica.connections[&id].identity != Identity::LEAF => {}
            Message::Digest(digest) => self.digests.handle_digest(replica, id, digest),
            Message::ListVisible { cursor } => digest::serve_visible_list(replica, id, cursor),
            Message::VisibleList { next_cursor, ids } => {
                if self
                    .digests
                    .handle_visible_list(replica, id, next_cursor, &ids)
                {
                    self.restart_missing_fetches(replica, id);
                }
            }
            message => replica.events.push_back(Event::Message(id, message)),
        }
    }

    fn handle_output(&mut self, replica: &mut Replica, output: Output) {
        match output {
            Output::Flushed(result) => replica.finish_flush(result),
            Output::ClosuresPreloaded => replica.closures.finish_job(),
            Output::Maintained(result) => replica.finish_maintenance(result),
            Output::BatchesVerified(output) => self.receiver.finish_job(replica, output),
            Output::BatchesRead {
                connection,
                batches,
                error,
            } => replica.finish_read(connection, batches, error),
            Output::BatchCopiesRead {
                connection,
                batches,
                filter,
            } => {
                if replica.is_hub() {
                    let destroyed_bases = &mut self.batch_repair.destroyed_bases;
                    destroyed_bases.finish_filter(replica.now, filter);
                }
                replica.cancel_reply(connection);
                replica.send_batches(connection, &batches, &mut Default::default());
            }
            Output::ReplyRead {
                connection,
                message: Message::Refused(error),
            } => replica.refuse(connection, error),
            Output::ReplyRead {
                connection,
                message,
            } => replica.finish_reply(connection, &message),
            Output::FetchVerified {
                connection,
                request,
                searched_count,
                pushers,
                result,
            } => self.finish_fetch(
                replica,
                connection,
                request,
                searched_count,
                pushers,
                result,
            ),
            Output::AbsentFound { target, entries } => self
                .missing_artifacts
                .request_absent(replica, target, entries),
            Output::Cancelled => {}
            output => replica.events.push_back(Event::JobFinished(output)),
        }
    }

    fn receive_artifacts(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        request_id: u64,
        reply: WireReply,
    ) {
        let WireReply {
            searched_count,
            patches,
            pushers,
            records: body,
        } = reply;
        let connection = replica.connections.get_mut(&id);
        let Some(request) =
            connection.and_then(|connection| connection.fetches.remove(&request_id))
        else {
            return replica.refuse_message(id);
        };
        let reference_count = request.references.len();
        if body.is_empty() && patches.is_empty() {
            return self.finish_fetch(
                replica,
                id,
                request,
                reference_count,
                pushers,
                Ok(VerifiedRecords::default()),
            );
        }
        let searched_count = (searched_count as usize).max(1).min(reference_count);
        replica.spawn_job(move |store| Output::FetchVerified {
            connection: id,
            result: fetcher::verify_reply(store, &request, &patches, body),
            request,
            searched_count,
            pushers,
        });
    }

    fn finish_fetch(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        mut request: FetchRequest,
        searched_count: usize,
        pushers: Vec<(Id, String)>,
        result: Result<VerifiedRecords, StoreError>,
    ) {
        let records = match result {
            Ok(records) => Some(records),
            Err(error) if request.allows_deltas => {
                replica.log_warning(format!(
                    "fetching whole artifacts, because deltas failed: {error}"
                ));
                None
            }
            Err(error) => return replica.refuse(id, error.into()),
        };
        if replica.is_scoped() || matches!(request.purpose, FetchPurpose::Closure { .. }) {
            let reply = FetchReply {
                connection: id,
                purpose: request.purpose,
                searched_count,
                records,
            };
            return replica.events.push_back(Event::Fetched(reply));
        }
        let has_progress = records.is_some_and(|mut records| {
            fetched_records::remove_refused_manifests(replica, id, &request.purpose, &mut records);
            let pushers = fetched_records::authenticate_pushers(
                replica,
                &mut self.revoked_names,
                id,
                pushers,
            );
            fetched_records::store_attributed(replica, id, records, &pushers)
        });
        let mut remaining = request.references.split_off(searched_count);
        remaining.retain(|&reference| replica.needs_artifact(reference));
        let is_limited = matches!(request.purpose, FetchPurpose::MissingArtifacts { .. })
            && remaining.len() > missing_artifacts::MAX_BACKLOG_REFERENCE_COUNT
            && self.missing_artifacts.repeats_backlog(replica, id);
        if has_progress && !remaining.is_empty() && !is_limited {
            replica.fetch(id, remaining, request.purpose);
            return;
        }
        match request.purpose {
            FetchPurpose::Repair if has_progress => self.artifact_repair.restart(replica.now),
            FetchPurpose::Repair | FetchPurpose::Closure { .. } => {}
            FetchPurpose::MissingArtifacts {
                deferred,
                sweep_cursor,
            } => self.missing_artifacts.continue_missing_fetches(
                replica,
                id,
                &deferred,
                sweep_cursor,
                has_progress,
            ),
            FetchPurpose::Reconciliation {
                next_cursor: cursor,
            } => replica.send(id, &Message::ListVisible { cursor }),
        }
    }

    /// Asks a node that has just connected for what is missing, without waiting for any backoff.
    pub(crate) fn restart_missing_fetches(&mut self, replica: &mut Replica, id: ConnectionId) {
        self.artifact_repair.restart(replica.now);
        self.missing_artifacts.begin_sweep(replica, id);
    }

    /// Starts a poll, and returns whether the periodic work is due. If so, the share of the replica and of
    /// these components has run.
    pub(crate) fn begin_poll(&mut self, replica: &mut Replica, now: Time) -> bool {
        let is_tick = replica.begin_poll(now);
        if is_tick {
            self.receiver.tick(replica);
            self.missing_artifacts.tick(replica);
            if replica.storage.get_fault().is_none() {
                self.request_repairs(replica);
                if !self.is_catching_up {
                    self.missing_artifacts.begin_round(replica);
                    self.receiver.request_blocked_batches(replica);
                }
                self.missing_artifacts.advance_client_sweeps(replica);
                self.batch_repair.tick(replica);
            }
            self.digests.tick(replica);
        }
        self.receiver.advance_queues(replica);
        is_tick
    }

    fn request_repairs(&mut self, replica: &mut Replica) {
        let bases = if self.is_catching_up {
            Vec::new()
        } else {
            self.receiver.list_overdue_bases(replica)
        };
        if let Some((references, fan_out)) = self.artifact_repair.plan_request(replica, bases) {
            for id in self.missing_artifacts.choose_targets(replica, fan_out) {
                replica.fetch(id, references.to_vec(), FetchPurpose::Repair);
            }
        }
    }
}

/// Returns what the sender of `message` must have announced. A client of 0.6.0 adds a fence to any request that gets one.
fn get_sender_capabilities(message: &Message) -> Capabilities {
    match message {
        Message::Branch(BranchMessage::Request {
            request: BranchRequest::Fenced(_, request),
            ..
        }) => request.get_required_capabilities(),
        _ => message.get_required_capabilities(),
    }
}
