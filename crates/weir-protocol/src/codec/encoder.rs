//! Writes the tag and the fields of each message.

use weir_format::codec::{write_bytes, write_varint};

use super::fields::*;
use crate::Message;

pub(super) fn write_fields(message: &Message, output: &mut Vec<u8>) {
    match message {
        Message::Hello(hello) => {
            output.push(0);
            hello.write_to(output);
        }
        Message::Welcome(welcome) => {
            output.push(1);
            welcome.write_to(output);
        }
        Message::Refused(error) => {
            output.push(2);
            write_error(output, error);
        }
        Message::Progress(progress) => {
            output.extend_from_slice(&[3, progress.state as u8, progress.is_lagging.into()]);
            output.push(progress.is_stalled.into());
            write_varint(output, progress.consumed_bytes);
            progress.durable_changes.write_to(output);
        }
        Message::Synchronize(peer) => {
            output.extend_from_slice(&[4, peer.state as u8]);
            for origin in peer.origins {
                origin.write_to(output);
            }
            peer.durable.write_to(output);
            peer.remembered.write_to(output);
        }
        Message::Subscribe { vector } => {
            output.push(5);
            vector.write_to(output);
        }
        Message::SubscribeOrigin { origin, after } => {
            output.push(6);
            write_position(output, *origin, *after);
        }
        Message::UnsubscribeOrigin { origin } => {
            output.push(7);
            origin.write_to(output);
        }
        Message::Batch(batch) => {
            output.push(8);
            write_position(output, batch.origin, batch.sequence);
            write_bytes(
                output,
                batch.pushed_by.as_deref().unwrap_or_default().as_bytes(),
            );
        }
        Message::Push {
            request_id,
            require_visible,
            ..
        } => {
            output.extend_from_slice(&[9, (*require_visible).into()]);
            write_varint(output, *request_id);
        }
        Message::Acknowledged { request_id, hubs } => {
            output.push(10);
            write_varint(output, *request_id);
            for name in hubs {
                write_bytes(output, name.as_bytes());
            }
        }
        Message::Rejected { request_id, error } => {
            output.push(11);
            write_varint(output, *request_id);
            write_error(output, error);
        }
        Message::Confirm(conditions) => {
            output.push(12);
            write_list(output, conditions, |output, (number, condition)| {
                write_varint(output, *number);
                write_condition(output, condition);
            });
        }
        Message::Confirmed(numbers) => {
            output.push(13);
            write_list(output, numbers, |output, number| {
                write_varint(output, *number)
            });
        }
        Message::Pull { request_id } => {
            output.push(14);
            write_varint(output, *request_id);
        }
        Message::Position { request_id, vector } => {
            output.push(15);
            write_varint(output, *request_id);
            vector.write_to(output);
        }
        Message::Fetch {
            request_id,
            references,
        } => {
            output.push(16);
            write_varint(output, *request_id);
            write_references(output, references);
        }
        Message::Artifacts {
            request_id,
            searched_count,
            ..
        } => {
            output.push(17);
            write_varint(output, *request_id);
            write_varint(output, *searched_count);
        }
        Message::Digest(digest) => {
            output.push(18);
            output.extend_from_slice(&digest.vector_hash.to_le_bytes());
            output.extend_from_slice(&digest.visible_hash.to_le_bytes());
        }
        Message::ListVisible { cursor } => {
            output.push(19);
            write_varint(output, *cursor);
        }
        Message::VisibleList { next_cursor, ids } => {
            output.push(20);
            write_varint(output, *next_cursor);
            write_ids(output, ids);
        }
        Message::Unsubscribe => output.push(21),
        Message::Branch(message) => {
            output.push(27);
            message.write_to(output);
        }
        Message::Ordering(payload) => {
            output.push(28);
            output.extend_from_slice(payload);
        }
        Message::HubChanges(changes) => {
            output.push(22);
            write_list(output, changes, |output, change| change.write_to(output));
        }
        Message::List { request_id, query } => {
            output.push(23);
            write_varint(output, *request_id);
            query.write_to(output);
        }
        Message::Listing {
            request_id,
            listing,
        } => {
            output.push(24);
            write_varint(output, *request_id);
            listing.write_to(output);
        }
        Message::Pace {
            interval_milliseconds,
        } => output.extend_from_slice(&[25, *interval_milliseconds]),
        Message::PlanCatchUp { request_id, vector } => {
            output.push(43);
            write_varint(output, *request_id);
            vector.write_to(output);
        }
        Message::CatchUpPlan {
            request_id,
            slices,
            remaining_bytes,
        } => {
            output.push(44);
            write_varint(output, *request_id);
            write_list(output, slices, |output, slice| slice.write_to(output));
            write_varint(output, *remaining_bytes);
        }
        Message::FetchBatches(ranges) => {
            output.push(26);
            write_list(output, ranges, |output, &(origin, first, last)| {
                write_position(output, origin, first);
                write_varint(output, last);
            });
        }
        Message::LostBatch { origin, sequence } => {
            output.push(29);
            write_position(output, *origin, *sequence);
        }
        Message::Ping { payload } => {
            output.push(30);
            write_varint(output, *payload);
        }
        Message::Pong { payload } => {
            output.push(31);
            write_varint(output, *payload);
        }
        Message::ProbeLag => output.push(32),
        Message::LagPosition { vector } => {
            output.push(33);
            vector.write_to(output);
        }
        Message::RequestRecoveryTarget { request_id } => {
            output.push(34);
            write_varint(output, *request_id);
        }
        Message::RecoveryTarget { request_id, vector } => {
            output.push(35);
            write_varint(output, *request_id);
            vector.write_to(output);
        }
        Message::BatchMismatch { origin, sequence } => {
            output.push(36);
            write_position(output, *origin, *sequence);
        }
        Message::FindAbsent {
            request_id,
            references,
        } => {
            output.push(37);
            write_varint(output, *request_id);
            write_references(output, references);
        }
        Message::Absent {
            request_id,
            references,
        } => {
            output.push(38);
            write_varint(output, *request_id);
            write_references(output, references);
        }
        Message::Unresolvable {
            request_ids,
            references,
        } => {
            output.push(45);
            write_list(output, request_ids, |output, request_id| {
                write_varint(output, *request_id)
            });
            write_references(output, references);
        }
        Message::FetchDeltas { request_id, fetch } => {
            output.push(41);
            write_varint(output, *request_id);
            fetch.write_to(output);
        }
        Message::PatchedArtifacts {
            request_id,
            patches,
            ..
        } => {
            output.push(42);
            write_varint(output, *request_id);
            write_list(output, patches, |output, patch| patch.write_to(output));
        }
        Message::AttributedArtifacts {
            request_id,
            searched_count,
            pushers,
            ..
        } => {
            output.push(46);
            write_varint(output, *request_id);
            write_varint(output, *searched_count);
            write_list(output, pushers, |output, (id, text)| {
                output.extend_from_slice(&id.0);
                write_bytes(output, text.as_bytes());
            });
        }
        Message::FindOptionalMergeBases { request_id, heads } => {
            output.push(47);
            write_varint(output, *request_id);
            output.extend(heads.iter().flat_map(|id| id.0));
        }
        Message::QueryRefused { request_id } => {
            output.push(48);
            write_varint(output, *request_id);
        }
        Message::CancelQuery { request_id } => {
            output.push(49);
            write_varint(output, *request_id);
        }
        Message::Busy => output.push(50),
        Message::RequestAdminRecords => output.push(39),
        Message::AdminRecords(records) => {
            output.push(40);
            write_list(output, records, |output, record| {
                write_bytes(output, record)
            });
        }
    }
}
