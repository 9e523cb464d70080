//! What a client's frames count for in its share of a hub.

use std::time::Duration;

use weir_format::Lane;
use weir_protocol::{BranchMessage, BranchRequest};
use weir_sync::{Message, ParsedFrame};

use crate::fairness::{ENTRY_COST, LANDING_COST, PUSH_COST, REQUEST_COST};

/// The time to rebuild and hash a byte of content.
const NANOSECONDS_PER_DECODED_BYTE: u64 = 3;
/// A byte of the small lane shares its fsync with other clients' pushes, so one core's time stands for 20 MB/s.
const NANOSECONDS_PER_SMALL_LANE_BYTE: u64 = 50;
/// The time to encrypt and send a byte.
const NANOSECONDS_PER_SENT_BYTE: u64 = 2;
/// A shorter reply is part of [`REQUEST_COST`].
const MIN_CHARGED_REPLY_BYTES: usize = 16 << 10;

/// Returns the cost of `frame` on a connection of `lane`, or `None` if it requests nothing and so never waits.
pub(super) fn estimate_request_cost(frame: &ParsedFrame, lane: Lane) -> Option<Duration> {
    match frame.get_message()? {
        Message::Progress(_)
        | Message::Ping { .. }
        | Message::Pace { .. }
        | Message::CancelQuery { .. }
        | Message::Artifacts { .. }
        | Message::AttributedArtifacts { .. } => None,
        Message::Push { .. } => {
            let mut nanoseconds =
                frame.estimate_decoded_bytes() as u64 * NANOSECONDS_PER_DECODED_BYTE;
            if lane == Lane::Small {
                nanoseconds += frame.body_bytes() as u64 * NANOSECONDS_PER_SMALL_LANE_BYTE;
            }
            Some(PUSH_COST + Duration::from_nanos(nanoseconds))
        }
        Message::Branch(BranchMessage::Request { request, .. }) => Some(match request {
            _ if request.get_landing().is_some() => LANDING_COST,
            BranchRequest::ConfirmTips | BranchRequest::ListChecks(_) => REQUEST_COST,
            _ => ENTRY_COST,
        }),
        _ => Some(REQUEST_COST),
    }
}

/// Returns the cost of sending `byte_count` bytes, unless it is negligible.
pub(super) fn estimate_reply_cost(byte_count: usize) -> Option<Duration> {
    (byte_count >= MIN_CHARGED_REPLY_BYTES)
        .then(|| Duration::from_nanos(byte_count as u64 * NANOSECONDS_PER_SENT_BYTE))
}
