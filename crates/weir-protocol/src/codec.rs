//! The encoding of [`Message`]: a frame is a little-endian `u32` length, a tag byte and the fields.

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes, write_reference, write_varint};
use weir_format::limits::{MAX_ERROR_BYTES, MAX_MESSAGE_REFERENCE_COUNT, MAX_NAME_BYTES};
use weir_format::{Batch, FormatError, Id, Origin, Reference, VersionVector};

use crate::{
    AdminChange, BatchHash, BatchIdentity, BranchMessage, Condition, DeltaFetch, Digest, ErrorCode,
    Hello, Listing, ListingQuery, ManifestPatch, Message, NodeState, PeerState, Progress,
    SyncError, Welcome,
};

/// The size of the length that precedes each frame body.
pub const FRAME_HEADER_BYTES: usize = 4;

/// Returns the body length that `header` announces, or an error if it exceeds `max_body_bytes`.
pub fn parse_frame_header(
    header: [u8; FRAME_HEADER_BYTES],
    max_body_bytes: usize,
) -> Result<usize, SyncError> {
    Ok(FormatError::check_limit(
        "frame size",
        u32::from_le_bytes(header).into(),
        max_body_bytes,
    )?)
}

/// Appends the part of a batch's frame that precedes its body, so that the body need not be copied.
/// A log holds a lost batch as one without records, which is sent as [`Message::LostBatch`].
pub fn write_batch_header(output: &mut Vec<u8>, batch: &Batch) {
    let message = if batch.body.is_empty() {
        Message::LostBatch {
            origin: batch.origin,
            sequence: batch.sequence,
        }
    } else {
        Message::Batch(batch.clone())
    };
    message.write_header(output);
}

impl Message {
    /// Returns the whole frame: header and body.
    pub fn encode(&self) -> Bytes {
        let mut frame = Vec::with_capacity(64 + self.get_records().map_or(0, Bytes::len));
        self.write_frame(&mut frame);
        frame.into()
    }

    /// Appends the whole frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        self.write_header(output);
        output.extend_from_slice(self.get_records().map_or(&[], |records| records));
    }

    /// Appends the frame without its records, which come last and need no length of their own.
    fn write_header(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        self.write_fields(output);
        let body_length = (output.len() - start - FRAME_HEADER_BYTES
            + self.get_records().map_or(0, Bytes::len)) as u32;
        output[start..start + FRAME_HEADER_BYTES].copy_from_slice(&body_length.to_le_bytes());
    }

    /// Returns the concatenated records that the message carries, if it carries any.
    pub fn get_records(&self) -> Option<&Bytes> {
        match self {
            Self::Batch(Batch { body: records, .. })
            | Self::Push { records, .. }
            | Self::Artifacts { records, .. }
            | Self::PatchedArtifacts { records, .. } => Some(records),
            _ => None,
        }
    }

    fn write_fields(&self, output: &mut Vec<u8>) {
        match self {
            Self::Hello(hello) => {
                output.push(0);
                hello.write_to(output);
            }
            Self::Welcome(welcome) => {
                output.push(1);
                welcome.write_to(output);
            }
            Self::Refused(error) => {
                output.push(2);
                write_error(output, error);
            }
            Self::Progress(progress) => {
                output.extend_from_slice(&[3, progress.state as u8, progress.is_lagging.into()]);
                write_varint(output, progress.consumed_bytes);
                progress.durable_changes.write_to(output);
            }
            Self::Synchronize(peer) => {
                output.extend_from_slice(&[4, peer.state as u8]);
                for origin in peer.origins {
                    origin.write_to(output);
                }
                peer.durable.write_to(output);
                peer.remembered.write_to(output);
            }
            Self::Subscribe { vector } => {
                output.push(5);
                vector.write_to(output);
            }
            Self::SubscribeOrigin { origin, after } => {
                output.push(6);
                write_position(output, *origin, *after);
            }
            Self::UnsubscribeOrigin { origin } => {
                output.push(7);
                origin.write_to(output);
            }
            Self::Batch(batch) => {
                output.push(8);
                write_position(output, batch.origin, batch.sequence);
                write_bytes(
                    output,
                    batch.pushed_by.as_deref().unwrap_or_default().as_bytes(),
                );
            }
            Self::Push {
                request_id,
                require_visible,
                ..
            } => {
                output.extend_from_slice(&[9, (*require_visible).into()]);
                write_varint(output, *request_id);
            }
            Self::Acknowledged { request_id, hubs } => {
                output.push(10);
                write_varint(output, *request_id);
                for name in hubs {
                    write_bytes(output, name.as_bytes());
                }
            }
            Self::Rejected { request_id, error } => {
                output.push(11);
                write_varint(output, *request_id);
                write_error(output, error);
            }
            Self::Confirm(conditions) => {
                output.push(12);
                write_list(output, conditions, |output, (number, condition)| {
                    write_varint(output, *number);
                    write_condition(output, condition);
                });
            }
            Self::Confirmed(numbers) => {
                output.push(13);
                write_list(output, numbers, |output, number| {
                    write_varint(output, *number)
                });
            }
            Self::Pull { request_id } => {
                output.push(14);
                write_varint(output, *request_id);
            }
            Self::Position { request_id, vector } => {
                output.push(15);
                write_varint(output, *request_id);
                vector.write_to(output);
            }
            Self::Fetch {
                request_id,
                references,
            } => {
                output.push(16);
                write_varint(output, *request_id);
                write_references(output, references);
            }
            Self::Artifacts {
                request_id,
                searched_count,
                ..
            } => {
                output.push(17);
                write_varint(output, *request_id);
                write_varint(output, *searched_count);
            }
            Self::Digest(digest) => {
                output.push(18);
                output.extend_from_slice(&digest.vector_hash.to_le_bytes());
                output.extend_from_slice(&digest.visible_hash.to_le_bytes());
            }
            Self::ListVisible { cursor } => {
                output.push(19);
                write_varint(output, *cursor);
            }
            Self::VisibleList { next_cursor, ids } => {
                output.push(20);
                write_varint(output, *next_cursor);
                write_ids(output, ids);
            }
            Self::Unsubscribe => output.push(21),
            Self::Branch(message) => {
                output.push(27);
                message.write_to(output);
            }
            Self::Ordering(payload) => {
                output.push(28);
                output.extend_from_slice(payload);
            }
            Self::HubChanges(changes) => {
                output.push(22);
                write_list(output, changes, |output, change| change.write_to(output));
            }
            Self::List { request_id, query } => {
                output.push(23);
                write_varint(output, *request_id);
                query.write_to(output);
            }
            Self::Listing {
                request_id,
                listing,
            } => {
                output.push(24);
                write_varint(output, *request_id);
                listing.write_to(output);
            }
            Self::Pace {
                interval_milliseconds,
            } => output.extend_from_slice(&[25, *interval_milliseconds]),
            Self::FetchBatches(ranges) => {
                output.push(26);
                write_list(output, ranges, |output, &(origin, first, last)| {
                    write_position(output, origin, first);
                    write_varint(output, last);
                });
            }
            Self::LostBatch { origin, sequence } => {
                output.push(29);
                write_position(output, *origin, *sequence);
            }
            Self::Ping { payload } => {
                output.push(30);
                write_varint(output, *payload);
            }
            Self::Pong { payload } => {
                output.push(31);
                write_varint(output, *payload);
            }
            Self::ProbeLag => output.push(32),
            Self::LagPosition { vector } => {
                output.push(33);
                vector.write_to(output);
            }
            Self::RequestRecoveryTarget { request_id } => {
                output.push(34);
                write_varint(output, *request_id);
            }
            Self::RecoveryTarget { request_id, vector } => {
                output.push(35);
                write_varint(output, *request_id);
                vector.write_to(output);
            }
            Self::BatchMismatch { origin, sequence } => {
                output.push(36);
                write_position(output, *origin, *sequence);
            }
            Self::FindAbsent {
                request_id,
                references,
            } => {
                output.push(37);
                write_varint(output, *request_id);
                write_references(output, references);
            }
            Self::Absent {
                request_id,
                references,
            } => {
                output.push(38);
                write_varint(output, *request_id);
                write_references(output, references);
            }
            Self::FetchDeltas { request_id, fetch } => {
                output.push(41);
                write_varint(output, *request_id);
                fetch.write_to(output);
            }
            Self::PatchedArtifacts {
                request_id,
                patches,
                ..
            } => {
                output.push(42);
                write_varint(output, *request_id);
                write_list(output, patches, |output, patch| patch.write_to(output));
            }
            Self::RequestHubRecords => output.push(39),
            Self::HubRecords(records) => {
                output.push(40);
                write_list(output, records, |output, record| {
                    write_bytes(output, record)
                });
            }
        }
    }

    /// Decodes a frame body, without copying records. It does not parse or verify them.
    pub fn decode(body: &Bytes) -> Result<Self, SyncError> {
        let reader = &mut Reader::new(body);
        let read_rest = |reader: &mut Reader<'_>| {
            body.slice_ref(std::mem::replace(reader, Reader::new(&[])).get_remaining())
        };
        let message = match reader.read_byte("message tag")? {
            0 => Self::Hello(Hello::read_from(reader)?),
            1 => Self::Welcome(Welcome::read_from(reader)?),
            2 => Self::Refused(read_error(reader)?),
            3 => Self::Progress(Progress {
                state: read_state(reader)?,
                is_lagging: read_flag(reader)?,
                consumed_bytes: reader.read_varint("consumed bytes")?,
                durable_changes: read_vector(reader)?,
            }),
            4 => Self::Synchronize(PeerState {
                state: read_state(reader)?,
                origins: [read_origin(reader)?, read_origin(reader)?],
                durable: read_vector(reader)?,
                remembered: read_vector(reader)?,
            }),
            5 => Self::Subscribe {
                vector: read_vector(reader)?,
            },
            6 => Self::SubscribeOrigin {
                origin: read_origin(reader)?,
                after: read_sequence(reader)?,
            },
            7 => Self::UnsubscribeOrigin {
                origin: read_origin(reader)?,
            },
            8 => {
                let (origin, sequence) = (read_origin(reader)?, read_sequence(reader)?);
                let token_name = reader.read_text("token name", MAX_NAME_BYTES)?;
                if reader.is_empty() {
                    return Err(FormatError::malformed("batch", "it has no record").into());
                }
                Self::Batch(Batch {
                    origin,
                    sequence,
                    pushed_by: (!token_name.is_empty()).then(|| token_name.into()),
                    body: read_rest(reader),
                })
            }
            9 => Self::Push {
                require_visible: read_flag(reader)?,
                request_id: read_request_id(reader)?,
                records: read_rest(reader),
            },
            10 => Self::Acknowledged {
                request_id: read_request_id(reader)?,
                hubs: [
                    read_name(reader, "hub name")?,
                    read_name(reader, "hub name")?,
                ],
            },
            11 => Self::Rejected {
                request_id: read_request_id(reader)?,
                error: read_error(reader)?,
            },
            12 => Self::Confirm(read_list(reader, |reader| {
                Ok((read_request_id(reader)?, read_condition(reader)?))
            })?),
            13 => Self::Confirmed(read_list(reader, read_request_id)?),
            14 => Self::Pull {
                request_id: read_request_id(reader)?,
            },
            15 => Self::Position {
                request_id: read_request_id(reader)?,
                vector: read_vector(reader)?,
            },
            16 => Self::Fetch {
                request_id: read_request_id(reader)?,
                references: read_references(reader)?,
            },
            17 => Self::Artifacts {
                request_id: read_request_id(reader)?,
                searched_count: reader.read_varint("searched count")?,
                records: read_rest(reader),
            },
            18 => Self::Digest(Digest {
                vector_hash: u64::from_le_bytes(reader.read_array("vector hash")?),
                visible_hash: u64::from_le_bytes(reader.read_array("visible hash")?),
            }),
            19 => Self::ListVisible {
                cursor: reader.read_varint("cursor")?,
            },
            20 => Self::VisibleList {
                next_cursor: reader.read_varint("cursor")?,
                ids: read_ids(reader)?,
            },
            21 => Self::Unsubscribe,
            22 => Self::HubChanges(read_list(reader, AdminChange::read_from)?),
            23 => Self::List {
                request_id: read_request_id(reader)?,
                query: ListingQuery::read_from(reader)?,
            },
            24 => Self::Listing {
                request_id: read_request_id(reader)?,
                listing: Listing::read_from(reader)?,
            },
            25 => Self::Pace {
                interval_milliseconds: reader.read_byte("feed interval")?,
            },
            26 => Self::FetchBatches(read_list(reader, |reader| {
                Ok((
                    read_origin(reader)?,
                    read_sequence(reader)?,
                    read_sequence(reader)?,
                ))
            })?),
            27 => Self::Branch(BranchMessage::read_from(reader)?),
            28 => Self::Ordering(read_rest(reader)),
            29 => Self::LostBatch {
                origin: read_origin(reader)?,
                sequence: read_sequence(reader)?,
            },
            30 => Self::Ping {
                payload: reader.read_varint("payload")?,
            },
            31 => Self::Pong {
                payload: reader.read_varint("payload")?,
            },
            32 => Self::ProbeLag,
            33 => Self::LagPosition {
                vector: read_vector(reader)?,
            },
            34 => Self::RequestRecoveryTarget {
                request_id: read_request_id(reader)?,
            },
            35 => Self::RecoveryTarget {
                request_id: read_request_id(reader)?,
                vector: read_vector(reader)?,
            },
            36 => Self::BatchMismatch {
                origin: read_origin(reader)?,
                sequence: read_sequence(reader)?,
            },
            37 => Self::FindAbsent {
                request_id: read_request_id(reader)?,
                references: read_references(reader)?,
            },
            38 => Self::Absent {
                request_id: read_request_id(reader)?,
                references: read_references(reader)?,
            },
            39 => Self::RequestHubRecords,
            40 => Self::HubRecords(read_list(reader, |reader| {
                Ok(body.slice_ref(reader.read_bytes("admin record", body.len())?))
            })?),
            41 => Self::FetchDeltas {
                request_id: read_request_id(reader)?,
                fetch: DeltaFetch::read_from(reader)?,
            },
            42 => Self::PatchedArtifacts {
                request_id: read_request_id(reader)?,
                patches: read_list(reader, ManifestPatch::read_from)?,
                records: read_rest(reader),
            },
            tag => {
                return Err(
                    FormatError::malformed("message tag", format!("unknown tag {tag}")).into(),
                );
            }
        };
        reader.finish("message")?;
        Ok(message)
    }
}

pub(crate) type ReadResult<T> = Result<T, FormatError>;

pub(crate) fn read_choice<T: Copy>(
    reader: &mut Reader<'_>,
    field: &'static str,
    choices: &[T],
) -> ReadResult<T> {
    let tag = reader.read_byte(field)?;
    let choice = choices.get(usize::from(tag)).copied();
    choice.ok_or_else(|| FormatError::malformed(field, format!("unknown tag {tag}")))
}

pub(crate) fn read_flag(reader: &mut Reader<'_>) -> ReadResult<bool> {
    read_choice(reader, "flag", &[false, true])
}

pub(crate) fn read_state(reader: &mut Reader<'_>) -> ReadResult<NodeState> {
    use NodeState::*;
    read_choice(
        reader,
        "node state",
        &[
            Serving, Recovering, Isolated, DiskFull, Failed, Draining, Removed,
        ],
    )
}

pub(crate) fn read_name(reader: &mut Reader<'_>, field: &'static str) -> ReadResult<String> {
    reader.read_text(field, MAX_NAME_BYTES).map(str::to_owned)
}

fn read_request_id(reader: &mut Reader<'_>) -> ReadResult<u64> {
    reader.read_varint("request id")
}

/// Keeps sequence numbers below 2^63, so that adding to them cannot overflow.
fn check_sequence(sequence: u64) -> ReadResult<u64> {
    FormatError::check_limit("sequence number", sequence, usize::MAX >> 1).map(|_| sequence)
}

fn read_sequence(reader: &mut Reader<'_>) -> ReadResult<u64> {
    check_sequence(reader.read_varint("sequence number")?)
}

fn check_origin(origin: Origin) -> ReadResult<Origin> {
    if !origin.is_replicated() {
        return Err(FormatError::malformed(
            "origin",
            format!("{origin} is not a hub's stream"),
        ));
    }
    Ok(origin)
}

fn read_origin(reader: &mut Reader<'_>) -> ReadResult<Origin> {
    check_origin(Origin::read_from(reader)?)
}

fn read_vector(reader: &mut Reader<'_>) -> ReadResult<VersionVector> {
    let vector = VersionVector::read_from(reader)?;
    vector.iter().try_for_each(|(origin, sequence)| {
        check_origin(origin).and(check_sequence(sequence)).map(drop)
    })?;
    Ok(vector)
}

fn write_position(output: &mut Vec<u8>, origin: Origin, sequence: u64) {
    origin.write_to(output);
    write_varint(output, sequence);
}

pub(crate) fn write_error(output: &mut Vec<u8>, error: &SyncError) {
    output.push(error.code as u8);
    write_bytes(
        output,
        &error.message.as_bytes()[..error.message.floor_char_boundary(MAX_ERROR_BYTES)],
    );
}

pub(crate) fn read_error(reader: &mut Reader<'_>) -> ReadResult<SyncError> {
    let code = read_choice(reader, "error code", &ErrorCode::ALL)?;
    Ok(SyncError::new(
        code,
        reader.read_text("error message", MAX_ERROR_BYTES)?,
    ))
}

pub(crate) fn write_list<T>(
    output: &mut Vec<u8>,
    items: &[T],
    write_item: impl Fn(&mut Vec<u8>, &T),
) {
    write_varint(output, items.len() as u64);
    for item in items {
        write_item(output, item);
    }
}

pub(crate) fn read_list<T>(
    reader: &mut Reader<'_>,
    read_item: impl Fn(&mut Reader<'_>) -> ReadResult<T>,
) -> ReadResult<Vec<T>> {
    (0..reader.read_count("list length", MAX_MESSAGE_REFERENCE_COUNT)?)
        .map(|_| read_item(reader))
        .collect()
}

fn write_references(output: &mut Vec<u8>, references: &[Reference]) {
    write_list(output, references, |output, reference| {
        write_reference(output, *reference)
    });
}

fn read_references(reader: &mut Reader<'_>) -> ReadResult<Vec<Reference>> {
    read_list(reader, |reader| reader.read_reference("reference"))
}

fn write_ids(output: &mut Vec<u8>, ids: &[Id]) {
    write_list(output, ids, |output, id| output.extend_from_slice(&id.0));
}

fn read_ids(reader: &mut Reader<'_>) -> ReadResult<Vec<Id>> {
    read_list(reader, |reader| reader.read_id("id"))
}

fn write_condition(output: &mut Vec<u8>, condition: &Condition) {
    output.push(condition.batch.is_some().into());
    if let Some(batch) = condition.batch {
        write_position(output, batch.origin, batch.sequence);
        output.extend_from_slice(&batch.hash.0);
    }
    write_references(output, &condition.durable);
    write_ids(output, &condition.visible);
}

fn read_condition(reader: &mut Reader<'_>) -> ReadResult<Condition> {
    let batch = if read_flag(reader)? {
        Some(BatchIdentity {
            origin: read_origin(reader)?,
            sequence: read_sequence(reader)?,
            hash: BatchHash(reader.read_array("batch hash")?),
        })
    } else {
        None
    };
    Ok(Condition {
        batch,
        durable: read_references(reader)?,
        visible: read_ids(reader)?,
    })
}
