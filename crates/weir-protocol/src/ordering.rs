//! What hubs exchange to order the tips of protected branches: the body of [`crate::Message::Ordering`].

use std::time::Duration;

use bytes::Bytes;
use weir_format::codec::{Reader, write_varint};
use weir_format::{FormatError, Id, VersionVector};

use crate::branch::{read_branch_records, write_branch_records};
use crate::codec::{read_error, read_names, write_error, write_list, write_names};
use crate::{
    BranchRecord, BranchRequest, BranchResponse, DeferredLandingMessage, SyncError, TipPosition,
};

/// A message between two hubs about the tip log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OrderingMessage {
    /// A message of the consensus group, which encodes it.
    Consensus(Bytes),
    /// Passes a client's request to the leader.
    Forward {
        /// The sender's number for the request. It does not repeat after a restart.
        request_id: u64,
        /// The request.
        request: BranchRequest,
        /// Whether the request is a landing whose source is visible on the sender.
        is_source_visible: bool,
        /// How many tokens with the name of the request's token were revoked when the sender authorized it.
        revocation_count: u64,
    },
    /// Answers a [`Self::Forward`].
    Answer {
        /// The number of the request.
        request_id: u64,
        /// The response, or a retryable error.
        result: Result<BranchResponse, SyncError>,
    },
    /// Answers a [`Self::Forward`] of a landing whose source was already landed, and has been closed.
    ClosedAnswer {
        /// The number of the request.
        request_id: u64,
        /// The response.
        response: BranchResponse,
        /// The closing manifest, which the receiver shows before it passes the response on.
        closing_id: Id,
    },
    /// Answers a [`Self::Forward`] to a hub that does not lead, or has ceased to. A landing may still commit.
    NotLeader {
        /// The number of the request.
        request_id: u64,
    },
    /// Asks a voter to send the leader a [`Self::Visible`] as soon as each of these manifests is visible there.
    WatchVisible(Vec<Id>),
    /// These manifests are visible on the sender.
    Visible(Vec<Id>),
    /// Asks for a [`Self::DurableVector`]. A hub that is recovering does not answer.
    QueryVector {
        /// A random number that the answer repeats.
        nonce: u64,
    },
    /// As [`Self::QueryVector`], but a hub that has no open head in any of `branches` leaves out the bulk lane.
    QueryBranchVector {
        /// A random number that the answer repeats.
        nonce: u64,
        /// The names of the branches.
        branches: Vec<String>,
    },
    /// Answers a [`Self::QueryVector`].
    DurableVector {
        /// The number in the query.
        nonce: u64,
        /// What the sender holds durably, in both lanes.
        vector: VersionVector,
    },
    /// Committed records that the sender has stored durably: all on a new connection, and then those that change.
    StoredRecords(Vec<BranchRecord>),
    /// What the sender's records descend from. It precedes the sender's first message of any group.
    Lineage {
        /// The greatest known position of each group, oldest first.
        positions: Vec<TipPosition>,
        /// What the sender holds durably.
        vector: VersionVector,
    },
    /// A message about the landings of deferred HTTP writes.
    DeferredLandings(DeferredLandingMessage),
    /// Measures a round trip.
    LinkProbe {
        /// The sender's monotonic time, which the answer repeats.
        send_time: Duration,
        /// Whether the sender leads, and is looking for a voter with better links.
        needs_report: bool,
    },
    /// Answers a [`Self::LinkProbe`].
    LinkAnswer {
        /// The time in the probe.
        send_time: Duration,
        /// The report, once the sender has measured a majority of the voters.
        quality: Option<LinkQuality>,
    },
}

/// How well a voter reaches the other hubs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkQuality {
    /// The members besides the leader that have answered all its recent probes.
    pub reached_count: u64,
    /// The time within which enough voters answer it for a majority.
    pub round_trip: Duration,
}

impl OrderingMessage {
    /// Returns the wire encoding.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        let write_id = |output: &mut Vec<u8>, id: &Id| output.extend_from_slice(&id.0);
        match self {
            Self::Consensus(payload) => {
                output.push(0);
                output.extend_from_slice(payload);
            }
            Self::Forward {
                request_id,
                request,
                is_source_visible,
                revocation_count,
            } => {
                output.push(1);
                write_varint(&mut output, *request_id);
                request.write_to(&mut output);
                output.push(u8::from(*is_source_visible));
                write_varint(&mut output, *revocation_count);
            }
            Self::Answer {
                request_id,
                result: Ok(response),
            } => {
                output.push(2);
                write_varint(&mut output, *request_id);
                response.write_to(&mut output);
            }
            Self::Answer {
                request_id,
                result: Err(error),
            } => {
                output.push(3);
                write_varint(&mut output, *request_id);
                write_error(&mut output, error);
            }
            Self::ClosedAnswer {
                request_id,
                response,
                closing_id,
            } => {
                output.push(12);
                write_varint(&mut output, *request_id);
                response.write_to(&mut output);
                output.extend_from_slice(&closing_id.0);
            }
            Self::NotLeader { request_id } => {
                output.push(4);
                write_varint(&mut output, *request_id);
            }
            Self::WatchVisible(ids) => {
                output.push(5);
                write_list(&mut output, ids, write_id);
            }
            Self::Visible(ids) => {
                output.push(6);
                write_list(&mut output, ids, write_id);
            }
            Self::QueryVector { nonce } => {
                output.push(7);
                write_varint(&mut output, *nonce);
            }
            Self::QueryBranchVector { nonce, branches } => {
                output.push(15);
                write_varint(&mut output, *nonce);
                write_names(&mut output, branches);
            }
            Self::DurableVector { nonce, vector } => {
                output.push(8);
                write_varint(&mut output, *nonce);
                vector.write_to(&mut output);
            }
            Self::StoredRecords(records) => {
                output.push(9);
                write_branch_records(&mut output, records);
            }
            Self::Lineage { positions, vector } => {
                output.push(10);
                TipPosition::write_list(&mut output, positions);
                vector.write_to(&mut output);
            }
            Self::DeferredLandings(message) => {
                output.push(11);
                message.write_to(&mut output);
            }
            Self::LinkProbe {
                send_time,
                needs_report,
            } => {
                output.push(13);
                write_varint(&mut output, send_time.as_nanos() as u64);
                output.push(u8::from(*needs_report));
            }
            Self::LinkAnswer { send_time, quality } => {
                output.push(14);
                write_varint(&mut output, send_time.as_nanos() as u64);
                output.push(u8::from(quality.is_some()));
                if let Some(quality) = quality {
                    write_varint(&mut output, quality.reached_count);
                    write_varint(&mut output, quality.round_trip.as_nanos() as u64);
                }
            }
        }
        output.into()
    }

    /// Reads what [`Self::encode`] returned.
    pub fn decode(body: &Bytes) -> Result<Self, FormatError> {
        let mut reader = Reader::new(body);
        let message = match reader.read_byte("ordering message")? {
            0 => return Ok(Self::Consensus(body.slice(1..))),
            1 => Self::Forward {
                request_id: reader.read_varint("request id")?,
                request: BranchRequest::read_from(&mut reader)?,
                is_source_visible: reader.read_byte("source visibility")? == 1,
                revocation_count: reader.read_varint("revocation count")?,
            },
            2 => Self::Answer {
                request_id: reader.read_varint("request id")?,
                result: Ok(BranchResponse::read_from(&mut reader)?),
            },
            3 => Self::Answer {
                request_id: reader.read_varint("request id")?,
                result: Err(read_error(&mut reader)?),
            },
            12 => Self::ClosedAnswer {
                request_id: reader.read_varint("request id")?,
                response: BranchResponse::read_from(&mut reader)?,
                closing_id: reader.read_id("closing manifest")?,
            },
            4 => Self::NotLeader {
                request_id: reader.read_varint("request id")?,
            },
            5 => Self::WatchVisible(read_ids(&mut reader)?),
            6 => Self::Visible(read_ids(&mut reader)?),
            7 => Self::QueryVector {
                nonce: reader.read_varint("nonce")?,
            },
            8 => Self::DurableVector {
                nonce: reader.read_varint("nonce")?,
                vector: VersionVector::read_from(&mut reader)?,
            },
            9 => Self::StoredRecords(read_branch_records(&mut reader)?),
            10 => Self::Lineage {
                positions: TipPosition::read_list(&mut reader)?,
                vector: VersionVector::read_from(&mut reader)?,
            },
            11 => Self::DeferredLandings(DeferredLandingMessage::read_from(&mut reader)?),
            13 => Self::LinkProbe {
                send_time: Duration::from_nanos(reader.read_varint("send time")?),
                needs_report: reader.read_byte("report flag")? == 1,
            },
            14 => Self::LinkAnswer {
                send_time: Duration::from_nanos(reader.read_varint("send time")?),
                quality: match reader.read_byte("report flag")? {
                    1 => Some(LinkQuality {
                        reached_count: reader.read_varint("hub count")?,
                        round_trip: Duration::from_nanos(reader.read_varint("round trip")?),
                    }),
                    _ => None,
                },
            },
            15 => Self::QueryBranchVector {
                nonce: reader.read_varint("nonce")?,
                branches: read_names(&mut reader, "branch")?,
            },
            tag => {
                let reason = format!("unknown value {tag}");
                return Err(FormatError::malformed("ordering message", reason));
            }
        };
        reader.finish("ordering message")?;
        Ok(message)
    }
}

fn read_ids(reader: &mut Reader<'_>) -> Result<Vec<Id>, FormatError> {
    (0..reader.read_varint("id count")?)
        .map(|_| reader.read_id("source"))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorCode;

    #[test]
    fn messages_round_trip_and_their_prefixes_are_refused() {
        let request_id = u64::MAX;
        let messages = [
            OrderingMessage::Consensus(Bytes::new()),
            OrderingMessage::Forward {
                request_id,
                request: BranchRequest::ConfirmTips,
                is_source_visible: true,
                revocation_count: 1,
            },
            OrderingMessage::Answer {
                request_id,
                result: Ok(BranchResponse::ConfirmedTips(Vec::new())),
            },
            OrderingMessage::Answer {
                request_id,
                result: Err(SyncError::new(ErrorCode::Unavailable, "no leader")),
            },
            OrderingMessage::ClosedAnswer {
                request_id,
                response: BranchResponse::ConfirmedTips(Vec::new()),
                closing_id: Id([1; 32]),
            },
            OrderingMessage::NotLeader { request_id },
            OrderingMessage::WatchVisible(vec![Id([1; 32]), Id([2; 32])]),
            OrderingMessage::Visible(vec![Id([3; 32])]),
            OrderingMessage::StoredRecords(Vec::new()),
            OrderingMessage::DeferredLandings(DeferredLandingMessage::Store {
                nonce: u64::MAX,
                entries: vec![[Id([1; 32]), Id([2; 32])]],
            }),
            OrderingMessage::DeferredLandings(DeferredLandingMessage::Stored { nonce: 1 }),
            OrderingMessage::DeferredLandings(DeferredLandingMessage::Refused(Vec::new())),
            OrderingMessage::Lineage {
                positions: vec![TipPosition { epoch: 2, index: 3 }],
                vector: VersionVector::default(),
            },
            OrderingMessage::QueryVector { nonce: u64::MAX },
            OrderingMessage::DurableVector {
                nonce: u64::MAX,
                vector: VersionVector::default(),
            },
        ];
        for message in messages {
            let body = message.encode();
            assert_eq!(OrderingMessage::decode(&body), Ok(message));
            for length in 0..body.len() {
                assert!(OrderingMessage::decode(&body.slice(..length)).is_err());
            }
        }
    }
}
