//! The part of receiving a frame that runs off the state machine's thread: decoding, hashing and deduplication.

use bytes::Bytes;
use weir_format::limits::{MAX_FRAME_BYTES, MAX_MESSAGE_REFERENCE_COUNT};
use weir_format::{Artifact, Batch, FormatError, Kind, Record, Reference};
use weir_store::gate::Lookup;
use weir_store::{Presence, Store, StoreError, VerifiedRecords};

use crate::{Condition, FRAME_HEADER_BYTES, Message, SyncError};

/// A decoded frame whose records have been verified.
#[derive(Debug)]
pub struct Inbound {
    pub(crate) frame_bytes: usize,
    pub(crate) content: Result<Content, SyncError>,
}

#[derive(Debug)]
pub(crate) enum Content {
    Batch(Batch, Result<VerifiedRecords, StoreError>),
    Push(WirePush, Result<PreparedPush, StoreError>),
    Other(Message),
}

/// The fields of a [`Message::Push`].
#[derive(Debug)]
pub(crate) struct WirePush {
    pub request_id: u64,
    pub require_visible: bool,
    pub body: Bytes,
}

/// A push, split into what the hub lacks and what it must check by id.
#[derive(Debug)]
pub(crate) struct PreparedPush {
    pub new_records: VerifiedRecords,
    /// Its position is set when `new_records` join a batch.
    pub condition: Condition,
    /// Whether nothing in it is expected to stay deferred, so that its sender will never be reported.
    pub is_complete: bool,
}

impl Inbound {
    /// Decodes a frame `body` and verifies its records. Call it off the state machine's thread.
    pub fn decode(store: &Store, body: Bytes) -> Self {
        let content = Message::decode(&body).map(|message| match message {
            Message::Batch(batch) => {
                let records = store.verify_body(batch.body.clone());
                Content::Batch(batch, records)
            }
            Message::Push { request_id, require_visible, records } => {
                let push = WirePush { request_id, require_visible, body: records };
                let prepared = push.prepare(store);
                Content::Push(push, prepared)
            }
            message => Content::Other(message),
        });
        Self { frame_bytes: FRAME_HEADER_BYTES + body.len(), content }
    }

    /// Returns about how many bytes [`Inbound::decode`] would hash. A short frame of deltas can stand for megabytes.
    pub fn estimate_decoded_bytes(body: &Bytes) -> usize {
        let (Ok(Message::Batch(Batch { body: mut records, .. })) | Ok(Message::Push { mut records, .. })) =
            Message::decode(body)
        else {
            return body.len();
        };
        let read_record = || (!records.is_empty()).then(|| Record::read_from(&mut records).ok())?;
        std::iter::from_fn(read_record).map(|record| record.content_length as usize).sum()
    }

    /// Reports a frame that could not be read, such as an oversized one. The sender is told, and disconnected.
    pub fn from_error(error: SyncError) -> Self {
        Self { frame_bytes: 0, content: Err(error) }
    }
}

impl WirePush {
    pub fn prepare(&self, store: &Store) -> Result<PreparedPush, StoreError> {
        PreparedPush::new(store, store.verify_body(self.body.clone())?, self.require_visible)
    }
}

impl PreparedPush {
    /// Drops the records that `store` has. They go into the condition, because an earlier push that was never
    /// acknowledged may have left the only copy (I7).
    pub fn new(
        store: &Store,
        mut records: VerifiedRecords,
        require_visible: bool,
    ) -> Result<Self, StoreError> {
        check_push_size(&records)?;
        let mut condition = Condition::default();
        let mut is_new = Vec::with_capacity(records.records().len());
        for record in records.records() {
            let presence = store.get_presence(record.reference())?;
            is_new.push(matches!(presence, Presence::Absent | Presence::Damaged));
            if presence != Presence::Absent {
                condition.durable.push(record.reference());
            }
            if require_visible && record.kind == Kind::Manifest {
                condition.visible.push(record.id);
            }
        }
        if is_new.contains(&false) {
            let mut is_new = is_new.into_iter();
            records.retain(|_| is_new.next().unwrap_or(true));
        }
        let is_complete = records.artifacts().is_empty() || is_complete(store, &records);
        Ok(Self { new_records: records, condition, is_complete })
    }

    /// Whether the push holds admin records and nothing else.
    pub fn is_administrative(&self) -> bool {
        let new_kinds = self.new_records.records().iter().map(|record| record.kind);
        let mut kinds =
            new_kinds.chain(self.condition.durable.iter().map(|reference| reference.kind)).peekable();
        kinds.peek().is_some() && kinds.all(|kind| kind == Kind::Admin)
    }
}

/// Whether every reference of the manifests and chunk lists in `records` is among them or closed in `store`.
fn is_complete(store: &Store, records: &VerifiedRecords) -> bool {
    /// A larger push fills a batch by itself, so the answer would not matter.
    const MAX_CHECKED_COUNT: usize = 64;
    let is_closed = |reference: Reference| {
        records.records().iter().any(|record| record.reference() == reference)
            || (store.is_durable(reference) && store.get_deferred(reference).is_none())
    };
    let mut references = records.artifacts().iter().flat_map(Artifact::references);
    records.records().len() <= MAX_CHECKED_COUNT
        && references.by_ref().take(MAX_CHECKED_COUNT).all(is_closed)
        && references.next().is_none()
}

/// Checks that `records` fit every message that will carry or name them.
pub(crate) fn check_push_size(records: &VerifiedRecords) -> Result<(), FormatError> {
    /// Room for a message's other fields.
    const HEADER_ALLOWANCE_BYTES: usize = 64;
    let record_count = records.records().len() as u64;
    FormatError::check_limit("record count of a push", record_count, MAX_MESSAGE_REFERENCE_COUNT)?;
    FormatError::check_limit(
        "push size",
        records.body().len() as u64,
        MAX_FRAME_BYTES - HEADER_ALLOWANCE_BYTES,
    )?;
    Ok(())
}
