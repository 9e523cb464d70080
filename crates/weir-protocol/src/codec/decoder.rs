//! Reads the tag and the fields of each message.

use bytes::Bytes;
use weir_format::codec::Reader;
use weir_format::{Batch, FormatError, Pusher};

use super::fields::*;
use crate::{
    AdminChange, BranchMessage, DeltaFetch, Digest, Hello, Listing, ListingQuery, ManifestPatch,
    Message, PeerState, Progress, SyncError, Welcome,
};

pub(super) fn decode_message(body: &Bytes) -> Result<Message, SyncError> {
    let reader = &mut Reader::new(body);
    let read_rest = |reader: &mut Reader<'_>| {
        body.slice_ref(std::mem::replace(reader, Reader::new(&[])).get_remaining())
    };
    let message = match reader.read_byte("message tag")? {
        0 => Message::Hello(Hello::read_from(reader)?),
        1 => Message::Welcome(Welcome::read_from(reader)?),
        2 => Message::Refused(read_error(reader)?),
        3 => Message::Progress(Progress {
            state: read_state(reader)?,
            is_lagging: read_flag(reader)?,
            is_stalled: read_flag(reader)?,
            consumed_bytes: reader.read_varint("consumed bytes")?,
            durable_changes: read_vector(reader)?,
        }),
        4 => Message::Synchronize(PeerState {
            state: read_state(reader)?,
            origins: [read_origin(reader)?, read_origin(reader)?],
            durable: read_vector(reader)?,
            remembered: read_vector(reader)?,
        }),
        5 => Message::Subscribe {
            vector: read_vector(reader)?,
        },
        6 => Message::SubscribeOrigin {
            origin: read_origin(reader)?,
            after: read_sequence(reader)?,
        },
        7 => Message::UnsubscribeOrigin {
            origin: read_origin(reader)?,
        },
        8 => {
            let (origin, sequence) = (read_origin(reader)?, read_sequence(reader)?);
            let pusher = reader.read_text("pusher", Pusher::MAX_BYTES)?;
            if reader.is_empty() && pusher.is_empty() {
                return Err(FormatError::malformed("batch", "it has no record").into());
            }
            Message::Batch(Batch {
                origin,
                sequence,
                pushed_by: (!pusher.is_empty()).then(|| pusher.into()),
                body: read_rest(reader),
            })
        }
        9 => Message::Push {
            require_visible: read_flag(reader)?,
            request_id: read_request_id(reader)?,
            records: read_rest(reader),
        },
        10 => Message::Acknowledged {
            request_id: read_request_id(reader)?,
            hubs: [
                read_name(reader, "hub name")?,
                read_name(reader, "hub name")?,
            ],
        },
        11 => Message::Rejected {
            request_id: read_request_id(reader)?,
            error: read_error(reader)?,
        },
        12 => Message::Confirm(read_list(reader, |reader| {
            Ok((read_request_id(reader)?, read_condition(reader)?))
        })?),
        13 => Message::Confirmed(read_list(reader, read_request_id)?),
        14 => Message::Pull {
            request_id: read_request_id(reader)?,
        },
        15 => Message::Position {
            request_id: read_request_id(reader)?,
            vector: read_vector(reader)?,
        },
        16 => Message::Fetch {
            request_id: read_request_id(reader)?,
            references: read_references(reader)?,
        },
        17 => Message::Artifacts {
            request_id: read_request_id(reader)?,
            searched_count: reader.read_varint("searched count")?,
            records: read_rest(reader),
        },
        18 => Message::Digest(Digest {
            vector_hash: u64::from_le_bytes(reader.read_array("vector hash")?),
            visible_hash: u64::from_le_bytes(reader.read_array("visible hash")?),
        }),
        19 => Message::ListVisible {
            cursor: reader.read_varint("cursor")?,
        },
        20 => Message::VisibleList {
            next_cursor: reader.read_varint("cursor")?,
            ids: read_ids(reader)?,
        },
        21 => Message::Unsubscribe,
        22 => Message::HubChanges(read_list(reader, AdminChange::read_from)?),
        23 => Message::List {
            request_id: read_request_id(reader)?,
            query: ListingQuery::read_from(reader)?,
        },
        24 => Message::Listing {
            request_id: read_request_id(reader)?,
            listing: Listing::read_from(reader)?,
        },
        25 => Message::Pace {
            interval_milliseconds: reader.read_byte("feed interval")?,
        },
        26 => Message::FetchBatches(read_list(reader, |reader| {
            Ok((
                read_origin(reader)?,
                read_sequence(reader)?,
                read_sequence(reader)?,
            ))
        })?),
        27 => Message::Branch(BranchMessage::read_from(reader)?),
        28 => Message::Ordering(read_rest(reader)),
        29 => Message::LostBatch {
            origin: read_origin(reader)?,
            sequence: read_sequence(reader)?,
        },
        30 => Message::Ping {
            payload: reader.read_varint("payload")?,
        },
        31 => Message::Pong {
            payload: reader.read_varint("payload")?,
        },
        32 => Message::ProbeLag,
        33 => Message::LagPosition {
            vector: read_vector(reader)?,
        },
        34 => Message::RequestRecoveryTarget {
            request_id: read_request_id(reader)?,
        },
        35 => Message::RecoveryTarget {
            request_id: read_request_id(reader)?,
            vector: read_vector(reader)?,
        },
        36 => Message::BatchMismatch {
            origin: read_origin(reader)?,
            sequence: read_sequence(reader)?,
        },
        37 => Message::FindAbsent {
            request_id: read_request_id(reader)?,
            references: read_references(reader)?,
        },
        38 => Message::Absent {
            request_id: read_request_id(reader)?,
            references: read_references(reader)?,
        },
        39 => Message::RequestAdminRecords,
        40 => Message::AdminRecords(read_list(reader, |reader| {
            Ok(body.slice_ref(reader.read_bytes("admin record", body.len())?))
        })?),
        41 => Message::FetchDeltas {
            request_id: read_request_id(reader)?,
            fetch: DeltaFetch::read_from(reader)?,
        },
        42 => Message::PatchedArtifacts {
            request_id: read_request_id(reader)?,
            patches: read_list(reader, ManifestPatch::read_from)?,
            records: read_rest(reader),
        },
        43 => Message::PlanCatchUp {
            request_id: read_request_id(reader)?,
            vector: read_vector(reader)?,
        },
        44 => Message::CatchUpPlan {
            request_id: read_request_id(reader)?,
            slices: read_list(reader, read_vector)?,
            remaining_bytes: reader.read_varint("remaining bytes")?,
        },
        45 => Message::Unresolvable {
            request_ids: read_list(reader, read_request_id)?,
            references: read_references(reader)?,
        },
        46 => Message::AttributedArtifacts {
            request_id: read_request_id(reader)?,
            searched_count: reader.read_varint("searched count")?,
            pushers: read_list(reader, |reader| {
                let id = reader.read_id("manifest id")?;
                Ok((id, reader.read_text("pusher", Pusher::MAX_BYTES)?.into()))
            })?,
            records: read_rest(reader),
        },
        47 => Message::FindOptionalMergeBases {
            request_id: read_request_id(reader)?,
            heads: [reader.read_id("head")?, reader.read_id("head")?],
        },
        48 => Message::QueryRefused {
            request_id: read_request_id(reader)?,
        },
        49 => Message::CancelQuery {
            request_id: read_request_id(reader)?,
        },
        50 => Message::Busy,
        tag => {
            return Err(FormatError::malformed("message tag", format!("unknown tag {tag}")).into());
        }
    };
    reader.finish("message")?;
    Ok(message)
}
