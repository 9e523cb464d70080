//! The part of receiving a frame that runs off the state machine's thread: decoding, hashing and deduplication.

use bytes::Bytes;
use weir_consensus::MessageKind;
use weir_format::limits::{MAX_FRAME_BYTES, MAX_MESSAGE_REFERENCE_COUNT};
use weir_format::{Artifact, Batch, FormatError, Kind, Record, Reference};
use weir_protocol::OrderingMessage;
use weir_store::gate::Lookup;
use weir_store::{
    Presence, Priority, Store, StoreError, UnverifiedRecords, VerifiedRecords, try_without_waiting,
};

use crate::replica::preload_message;
use crate::{Condition, FRAME_HEADER_BYTES, Message, SyncError};

/// A decoded frame whose records have been verified.
#[derive(Debug)]
pub struct Inbound {
    pub(crate) frame_bytes: usize,
    pub(crate) content: Result<Content, SyncError>,
}

#[derive(Debug)]
pub(crate) enum Content {
    /// A duplicate of a durable batch is not verified.
    Batch(Batch, Option<Result<VerifiedRecords, StoreError>>),
    Push(WirePush, Result<PreparedPush, StoreError>),
    /// A push of a backlogged connection, which has not been verified.
    RefusedPush {
        request_id: u64,
    },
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

/// A decoded frame whose records have not been verified.
#[derive(Debug)]
pub struct ParsedFrame {
    body: Bytes,
    message: Result<Message, SyncError>,
    records: Option<UnverifiedRecords>,
}

impl ParsedFrame {
    /// Decodes a frame `body`. It hashes and decompresses nothing.
    pub fn parse(body: Bytes) -> Self {
        let message = Message::decode(&body);
        let records = match &message {
            Ok(Message::Batch(Batch { body: records, .. }) | Message::Push { records, .. }) => {
                Some(UnverifiedRecords::parse(records.clone()))
            }
            _ => None,
        };
        Self {
            body,
            message,
            records,
        }
    }

    /// Returns the message, unless the frame is malformed.
    pub fn get_message(&self) -> Option<&Message> {
        self.message.as_ref().ok()
    }

    /// The size of the frame, without its header.
    pub fn body_bytes(&self) -> usize {
        self.body.len()
    }

    /// Returns about how many bytes its verification hashes. A short frame of deltas can stand for megabytes.
    pub fn estimate_decoded_bytes(&self) -> usize {
        self.list_records()
            .map(|record| record.content_length as usize)
            .sum::<usize>()
            .max(self.body.len())
    }

    /// Whether it is a batch whose delta bases may be in the batches just before it.
    pub fn is_delta_batch(&self) -> bool {
        matches!(self.message, Ok(Message::Batch(_))) && self.has_deltas()
    }

    /// Whether it may overtake the earlier frames of a peer's connection, after that peer's [`Message::Synchronize`].
    /// These are the messages by which hubs judge that others are alive. Raft's appends wait for their manifests anyway.
    pub fn is_liveness_message(&self) -> bool {
        let Ok(Message::Ordering(body)) = &self.message else {
            return false;
        };
        match OrderingMessage::decode(body) {
            Ok(OrderingMessage::LinkProbe { .. } | OrderingMessage::LinkAnswer { .. }) => true,
            Ok(OrderingMessage::Consensus(payload)) => matches!(
                weir_consensus::get_message_kind(&payload),
                Ok(MessageKind::Heartbeat
                    | MessageKind::HeartbeatResponse
                    | MessageKind::AppendResponse
                    | MessageKind::PreVoteRequest
                    | MessageKind::PreVoteResponse
                    | MessageKind::VoteRequest
                    | MessageKind::VoteResponse
                    | MessageKind::TimeoutNow)
            ),
            _ => false,
        }
    }

    /// Whether its verification may read delta bases from the log.
    fn has_deltas(&self) -> bool {
        self.list_records().any(|record| record.base().is_some())
    }

    fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.records.iter().flat_map(UnverifiedRecords::records)
    }

    /// Takes the records of a batch, unless it is a duplicate that `store` has no use for.
    fn take_new_batch(&mut self, store: &Store) -> Option<UnverifiedRecords> {
        let Ok(Message::Batch(batch)) = &self.message else {
            return None;
        };
        let Batch {
            origin, sequence, ..
        } = *batch;
        self.records.take_if(|_| {
            sequence > store.get_durable_sequence(origin) || store.is_batch_lost(origin, sequence)
        })
    }
}

impl Inbound {
    /// Verifies consecutive frames of one connection. Their batches are verified together, so that one may hold the
    /// delta bases of the next, and so that they can share several threads. Call it off the state machine's thread.
    pub fn verify_frames(store: &Store, frames: Vec<ParsedFrame>) -> Vec<Self> {
        // A peer's later pushes wait behind its batch.
        let is_urgent = |frame: &ParsedFrame| matches!(&frame.message, Ok(Message::Batch(batch)) if batch.origin.lane() == weir_format::Lane::Small);
        let priority = if frames.iter().any(is_urgent) {
            Priority::Urgent
        } else {
            Priority::Interactive
        };
        store.with_priority(priority, || Self::convert_frames(store, frames))
    }

    /// Like [`Inbound::verify_frames`], but gives the frames back if a hub would have to wait for its disk (I13).
    pub fn verify_cached_frames(
        store: &Store,
        frames: Vec<ParsedFrame>,
    ) -> Result<Vec<Self>, Vec<ParsedFrame>> {
        if !store.expects_cold_reads() {
            return Ok(Self::convert_frames(store, frames));
        }
        let bodies: Vec<Bytes> = frames.iter().map(|frame| frame.body.clone()).collect();
        try_without_waiting(|| Self::convert_frames(store, frames))
            .ok_or_else(|| bodies.into_iter().map(ParsedFrame::parse).collect())
    }

    fn convert_frames(store: &Store, mut frames: Vec<ParsedFrame>) -> Vec<Self> {
        let new_batches = frames
            .iter_mut()
            .filter_map(|frame| frame.take_new_batch(store))
            .collect();
        let mut results = store.verify_bodies(new_batches).into_iter();
        let convert_frame = |frame: ParsedFrame| {
            let ParsedFrame {
                body,
                message,
                records,
            } = frame;
            let frame_bytes = FRAME_HEADER_BYTES + body.len();
            let content = message.map(|message| match (message, records) {
                (Message::Batch(batch), None) => Content::Batch(batch, results.next()),
                (Message::Batch(batch), Some(_)) => Content::Batch(batch, None),
                (
                    Message::Push {
                        request_id,
                        require_visible,
                        records: body,
                    },
                    Some(records),
                ) => {
                    let push = WirePush {
                        request_id,
                        require_visible,
                        body,
                    };
                    let prepared = push.prepare_records(store, records);
                    Content::Push(push, prepared)
                }
                (message, _) => {
                    preload_message(store, &message);
                    Content::Other(message)
                }
            });
            Self {
                frame_bytes,
                content,
            }
        };
        frames.into_iter().map(convert_frame).collect()
    }

    /// Returns the refusal of `frame` if it is a push with a record that `store` lacks, for a connection that
    /// [is backlogged](crate::SharedState::is_backlogged). It neither verifies the push nor waits for the disk.
    pub fn refuse_new_push(store: &Store, frame: &ParsedFrame) -> Option<Self> {
        let Ok(Message::Push { request_id, .. }) = frame.message else {
            return None;
        };
        let reference = frame.list_records().last()?.reference();
        let presence = try_without_waiting(|| store.get_presence(reference))?.ok()?;
        (presence == Presence::Absent).then_some(Self {
            frame_bytes: FRAME_HEADER_BYTES + frame.body.len(),
            content: Ok(Content::RefusedPush { request_id }),
        })
    }

    /// The size of the frame, with its header.
    pub fn frame_bytes(&self) -> usize {
        self.frame_bytes
    }

    /// Reports a frame that could not be read, such as an oversized one. The sender is told, and disconnected.
    pub fn from_error(error: SyncError) -> Self {
        Self {
            frame_bytes: 0,
            content: Err(error),
        }
    }
}

impl WirePush {
    pub(crate) fn prepare(&self, store: &Store) -> Result<PreparedPush, StoreError> {
        self.prepare_records(store, UnverifiedRecords::parse(self.body.clone()))
    }

    fn prepare_records(
        &self,
        store: &Store,
        records: UnverifiedRecords,
    ) -> Result<PreparedPush, StoreError> {
        let mut prepared = PreparedPush::new(
            store,
            store.verify_parsed_body(records)?,
            self.require_visible,
        )?;
        prepared.is_complete = prepared.is_complete || is_complete(store, &prepared.new_records);
        Ok(prepared)
    }
}

impl PreparedPush {
    /// Drops the records that `store` has. They go into the condition, because an earlier push that was never
    /// acknowledged may have left the only copy (I7).
    pub(crate) fn new(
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
        let is_complete = records.artifacts().is_empty();
        Ok(Self {
            new_records: records,
            condition,
            is_complete,
        })
    }

    /// Whether the push holds admin records and nothing else.
    pub(crate) fn is_administrative(&self) -> bool {
        let new_kinds = self.new_records.records().iter().map(|record| record.kind);
        let mut kinds = new_kinds
            .chain(
                self.condition
                    .durable
                    .iter()
                    .map(|reference| reference.kind),
            )
            .peekable();
        kinds.peek().is_some() && kinds.all(|kind| kind == Kind::Admin)
    }
}

/// Whether every reference of the manifests and chunk lists in `records` is among them or closed in `store`.
fn is_complete(store: &Store, records: &VerifiedRecords) -> bool {
    /// A larger push fills a batch by itself, so the answer would not matter.
    const MAX_CHECKED_COUNT: usize = 64;
    let is_closed = |reference: Reference| {
        records.records().iter().any(|record| record.reference() == reference)
            // Neither takes the gate's lock, which the writer holds while it publishes.
            || if reference.kind == Kind::Blob { store.is_durable(reference) } else { store.is_complete(reference) }
    };
    let list_references = || records.artifacts().iter().flat_map(Artifact::references);
    records.records().len() <= MAX_CHECKED_COUNT
        && list_references().nth(MAX_CHECKED_COUNT).is_none()
        && list_references().all(is_closed)
}

/// Returns the answer of the hub `hub_name` to a new push on a backlogged connection.
pub(crate) fn make_backlog_error(hub_name: &str) -> SyncError {
    let message = format!(
        "{hub_name} is overloaded: too many pushes or landings of this connection are unanswered"
    );
    SyncError::new(crate::ErrorCode::Overloaded, message)
}

/// Checks that `records` fit every message that will carry or name them.
pub(crate) fn check_push_size(records: &VerifiedRecords) -> Result<(), FormatError> {
    /// Room for a message's other fields.
    const HEADER_ALLOWANCE_BYTES: usize = 64;
    let record_count = records.records().len() as u64;
    FormatError::check_limit(
        "record count of a push",
        record_count,
        MAX_MESSAGE_REFERENCE_COUNT,
    )?;
    FormatError::check_limit(
        "push size",
        records.body().len() as u64,
        MAX_FRAME_BYTES - HEADER_ALLOWANCE_BYTES,
    )?;
    Ok(())
}
