//! Fetching whole artifacts by id: both sides of [`Message::Fetch`].

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use weir_format::limits::{
    MAX_DECODED_BATCH_BYTES, MAX_FETCH_REFERENCE_COUNT, MAX_PENDING_FETCH_COUNT,
};
use weir_format::{FormatError, Kind, Lane, Origin, Record, Reference, encode_records};
use weir_store::{Presence, Store, StoreError, VerifiedRecords};

use super::{Event, Replica};
use crate::job::Output;
use crate::{ConnectionId, ErrorCode, Message, SyncError};

/// A fetch that this node made.
#[derive(Debug)]
pub(crate) struct FetchRequest {
    pub references: Vec<Reference>,
    pub purpose: FetchPurpose,
}

/// Why a fetch was made, which decides what follows its reply.
#[derive(Clone, Debug)]
pub(crate) enum FetchPurpose {
    /// Damaged artifacts or delta bases.
    Repair,
    /// What these deferred artifacts lack. A sweep of the deferred set continues after `sweep_cursor`.
    MissingArtifacts {
        deferred: Arc<[Reference]>,
        sweep_cursor: Option<u64>,
    },
    /// Manifests from the page of another node's visible set that ends at `next_cursor`.
    Reconciliation { next_cursor: u64 },
    /// Part of a scoped leaf's closure, under the leaf's own number.
    Scope { number: u64 },
}

/// A verified reply that a scoped leaf must admit before it is stored.
#[derive(Debug)]
pub(crate) struct FetchReply {
    pub connection: ConnectionId,
    pub purpose: FetchPurpose,
    pub searched_count: usize,
    pub records: VerifiedRecords,
}

/// Reads `references` in order until the reply has `budget_bytes`. A damaged artifact counts as not found.
///
/// So does a deferred manifest if the receiver `is_scoped`: that would exempt its absent parents and show it, and no
/// hub could ever acknowledge a commit on it.
fn read_artifacts(
    store: &Store,
    request_id: u64,
    references: &[Reference],
    budget_bytes: usize,
    is_scoped: bool,
) -> Message {
    let (mut records, mut total_bytes, mut decoded_bytes, mut searched_count) =
        (Vec::new(), 0, 0, 0);
    for &reference in references {
        let is_withheld = is_scoped
            && reference.kind == Kind::Manifest
            && store.is_visible(reference.id) != Ok(true);
        if !is_withheld && let Ok(Some(record)) = store.read_whole_record(reference) {
            total_bytes += record.get_encoded_length();
            decoded_bytes += record.content_length as usize;
            if (total_bytes > budget_bytes || decoded_bytes > MAX_DECODED_BATCH_BYTES)
                && !records.is_empty()
            {
                break;
            }
            records.push(record);
        }
        searched_count += 1;
    }
    Message::Artifacts {
        request_id,
        searched_count,
        records: encode_records(&records),
    }
}

/// Verifies a reply. Only requested artifacts count, so a client with a read token cannot write through it.
fn verify_reply(
    store: &Store,
    references: &[Reference],
    body: Bytes,
) -> Result<VerifiedRecords, StoreError> {
    let requested: HashSet<&Reference> = references.iter().collect();
    let records = store.verify_body(body)?;
    let is_unexpected =
        |record: &&Record| record.base().is_some() || !requested.contains(&record.reference());
    match records.records().iter().find(is_unexpected) {
        Some(record) => {
            let reason = format!("{} is a delta, or was not requested", record.reference());
            Err(FormatError::malformed("reply to a fetch", reason).into())
        }
        None => Ok(records),
    }
}

impl Replica {
    pub(super) fn serve_fetch(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        references: Vec<Reference>,
    ) {
        let reference_count = references.len() as u64;
        if let Err(error) =
            FormatError::check_limit("fetch size", reference_count, MAX_FETCH_REFERENCE_COUNT)
        {
            return self.refuse(id, error.into());
        }
        let budget_bytes = self.tuning.bulk_threshold_bytes;
        let is_scoped = self
            .connections
            .get(&id)
            .is_some_and(|connection| connection.is_scoped);
        if !self.begin_reply(id) {
            return;
        }
        self.spawn_job(move |store| {
            let message = read_artifacts(store, request_id, &references, budget_bytes, is_scoped);
            if !is_scoped {
                return Output::ReplyRead {
                    connection: id,
                    message,
                };
            }
            let manifests = references
                .iter()
                .filter(|reference| reference.kind == Kind::Manifest);
            let infos = manifests
                .filter_map(|manifest| store.get_manifest_info(manifest.id).ok().flatten());
            let last_ordinal = infos.map(|info| info.ordinal).max().unwrap_or(0);
            Output::ScopedReplyRead {
                connection: id,
                message,
                last_ordinal,
            }
        });
    }

    /// Sends the message that `read` makes off this thread.
    pub(super) fn spawn_reply(
        &mut self,
        id: ConnectionId,
        read: impl FnOnce(&Store) -> Message + Send + 'static,
    ) {
        if self.begin_reply(id) {
            self.spawn_job(move |store| Output::ReplyRead {
                connection: id,
                message: read(store),
            });
        }
    }

    /// Counts a request that will be answered later. Returns false, and closes the connection, if it has too many.
    pub fn begin_reply(&mut self, id: ConnectionId) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else {
            return false;
        };
        connection.pending_reply_count += 1;
        // Listings need room beside the fetches.
        if connection.pending_reply_count > 2 * MAX_PENDING_FETCH_COUNT {
            let message = format!("more than {MAX_PENDING_FETCH_COUNT} fetches are unanswered");
            self.refuse(id, SyncError::new(ErrorCode::Overloaded, message));
        }
        self.connections.contains_key(&id)
    }

    pub fn cancel_reply(&mut self, id: ConnectionId) {
        self.connections
            .entry(id)
            .and_modify(|connection| connection.pending_reply_count -= 1);
    }

    pub fn finish_reply(&mut self, id: ConnectionId, message: &Message) {
        self.cancel_reply(id);
        self.send(id, message);
    }

    /// Whether the connection has room for another fetch that is made on a timer. The low limit keeps a slow or
    /// paused node from collecting requests for the same artifacts.
    pub(super) fn can_fetch(&self, id: ConnectionId) -> bool {
        const MAX_TIMED_FETCH_COUNT: usize = 3;
        self.connections.get(&id).is_some_and(|connection| {
            connection.role.is_established() && connection.fetches.len() < MAX_TIMED_FETCH_COUNT
        })
    }

    /// Requests as many of `references` as fit one message. Returns whether the connection took the request.
    pub fn fetch(
        &mut self,
        id: ConnectionId,
        mut references: Vec<Reference>,
        purpose: FetchPurpose,
    ) -> bool {
        let request_id = self.allocate_number();
        let Some(connection) = self.connections.get_mut(&id) else {
            return false;
        };
        if connection.fetches.len() >= MAX_PENDING_FETCH_COUNT {
            return false;
        }
        references.truncate(MAX_FETCH_REFERENCE_COUNT);
        self.counters.requested_reference_count += references.len() as u64;
        connection.fetches.insert(
            request_id,
            FetchRequest {
                references: references.clone(),
                purpose,
            },
        );
        self.send(
            id,
            &Message::Fetch {
                request_id,
                references,
            },
        );
        true
    }

    pub(super) fn receive_artifacts(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        searched_count: u64,
        body: Bytes,
    ) {
        let Some(request) = self
            .connections
            .get_mut(&id)
            .and_then(|connection| connection.fetches.remove(&request_id))
        else {
            return self.refuse_message(id);
        };
        if body.is_empty() {
            let searched_count = request.references.len();
            return self.finish_fetch(id, request, searched_count, Ok(VerifiedRecords::default()));
        }
        let searched_count = (searched_count as usize).clamp(1, request.references.len().max(1));
        self.spawn_job(move |store| {
            let result = verify_reply(store, &request.references, body);
            Output::FetchVerified {
                connection: id,
                request,
                searched_count,
                result,
            }
        });
    }

    pub(super) fn finish_fetch(
        &mut self,
        id: ConnectionId,
        mut request: FetchRequest,
        searched_count: usize,
        result: Result<VerifiedRecords, StoreError>,
    ) {
        let records = match result {
            Ok(records) => records,
            Err(error) => return self.refuse(id, error.into()),
        };
        if self.is_scoped {
            let reply = FetchReply {
                connection: id,
                purpose: request.purpose,
                searched_count,
                records,
            };
            return self.events.push_back(Event::Fetched(reply));
        }
        let has_progress = self.store_fetched(id, records);
        let mut remaining = request.references.split_off(searched_count);
        remaining.retain(|&reference| self.needs_artifact(reference));
        if has_progress && !remaining.is_empty() {
            self.fetch(id, remaining, request.purpose);
            return;
        }
        match request.purpose {
            FetchPurpose::Repair if has_progress => self.restart_repair(),
            FetchPurpose::Repair | FetchPurpose::Scope { .. } => {}
            FetchPurpose::MissingArtifacts {
                deferred,
                sweep_cursor,
            } => {
                self.continue_missing_fetches(id, &deferred, sweep_cursor, has_progress);
            }
            FetchPurpose::Reconciliation { next_cursor } => {
                self.request_visible_list(id, next_cursor)
            }
        }
    }

    /// Whether the artifact is absent or damaged.
    pub fn needs_artifact(&self, reference: Reference) -> bool {
        matches!(
            self.store.get_presence(reference),
            Ok(Presence::Absent | Presence::Damaged)
        )
    }

    /// Appends the fetched records that are still needed, and returns whether there were any.
    ///
    /// A hub appends new artifacts to its own stream, or they could outlive every stream that holds them. A repair
    /// stays local, because its artifact is already in a stream.
    pub fn store_fetched(&mut self, id: ConnectionId, records: VerifiedRecords) -> bool {
        let sender = self
            .connections
            .get(&id)
            .map_or_else(Arc::default, |connection| connection.name.clone());
        let lane = if records.body().len() > self.tuning.bulk_threshold_bytes {
            Lane::Bulk
        } else {
            Lane::Small
        };
        let new_origin = self
            .origins
            .map_or(Origin::LOCAL, |origins| origins[lane as usize]);
        let mut has_progress = false;
        let presences: Vec<_> = records
            .records()
            .iter()
            .map(|record| self.store.get_presence(record.reference()).ok())
            .collect();
        for (presence, origin) in [
            (Presence::Damaged, Origin::LOCAL),
            (Presence::Absent, new_origin),
        ] {
            if !presences.contains(&Some(presence)) {
                continue;
            }
            let (mut records, mut presences) = (records.clone(), presences.iter());
            records.retain(|_| presences.next() == Some(&Some(presence)));
            let record_count = records.records().len() as u64;
            if self.append(origin, records, sender.clone()).is_ok() {
                self.counters.fetched_artifact_count += record_count;
                if presence == Presence::Damaged {
                    self.counters.repaired_artifact_count += record_count;
                    self.log_info(format!(
                        "repaired {record_count} damaged artifacts with copies from {sender:?}"
                    ));
                }
                has_progress = true;
            }
        }
        has_progress
    }
}
