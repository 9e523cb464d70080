//! Holds each of the leader's responses until its caller may see the records in it.

use std::time::Duration;

use weir_format::{Id, Reference};
use weir_protocol::{BranchMessage, BranchResponse, LandingOutcome};

use super::feed::send_to_clients;
use super::records::StoredBranchRecords;
use crate::replica::Replica;
use crate::{ConnectionId, ErrorCode, Response, SyncError, Time};

/// A response whose records have no second copy after this time becomes a retryable error.
const REPLICATION_TIMEOUT: Duration = Duration::from_millis(1700);

/// Who gets the answer, with the caller's own number for the request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    Client(ConnectionId, u64),
    Local(u64),
}

impl Caller {
    pub(super) fn reply(self, replica: &mut Replica, result: Result<BranchResponse, SyncError>) {
        match self {
            Self::Local(request_id) => replica.reply(request_id, result.map(Response::Branch)),
            Self::Client(id, request_id) => {
                let message = match result {
                    Ok(response) => BranchMessage::Response {
                        request_id,
                        response,
                    },
                    Err(error) => BranchMessage::Rejected { request_id, error },
                };
                send_to_clients(replica, [id], message);
            }
        }
    }
}

struct HeldReply {
    caller: Caller,
    response: BranchResponse,
    /// The manifest that closes a landing's source, until it is visible here.
    closing_id: Option<Id>,
    start_time: Time,
}

#[derive(Default)]
pub(super) struct HeldReplies {
    replies: Vec<HeldReply>,
}

impl HeldReplies {
    /// Takes a response, whose records the tip log may bring only later.
    pub(super) fn hold(
        &mut self,
        now: Time,
        records: &mut StoredBranchRecords,
        caller: Caller,
        response: BranchResponse,
        closing_id: Option<Id>,
    ) {
        for record in response.list_records() {
            records.add_committed(record.clone());
        }
        self.replies.push(HeldReply {
            caller,
            response,
            closing_id,
            start_time: now,
        });
    }

    pub(super) fn cancel_connection(&mut self, id: ConnectionId) {
        self.replies
            .retain(|reply| !matches!(reply.caller, Caller::Client(other, _) if other == id));
    }

    pub(super) fn cancel_local_request(&mut self, request_id: u64) {
        self.replies
            .retain(|reply| reply.caller != Caller::Local(request_id));
    }

    /// Sends the responses whose records two hubs have stored. A caller in this process reads the store next, so its
    /// response also waits until the hub shows them.
    pub(super) fn poll(&mut self, replica: &mut Replica, records: &StoredBranchRecords) {
        for mut reply in std::mem::take(&mut self.replies) {
            // After an error, the next poll repeats the lookup.
            reply.closing_id.take_if(|id| {
                matches!(
                    replica.closures.is_known_closed(Reference::manifest(*id)),
                    Ok(true)
                )
            });
            let required = reply.response.list_records();
            let is_replicated = required.iter().all(|record| records.is_replicated(record));
            let is_ready = match reply.caller {
                Caller::Client(..) => is_replicated,
                Caller::Local(_) => required
                    .iter()
                    .all(|record| records.shown().includes(record)),
            };
            if is_ready && reply.closing_id.is_none() {
                if let BranchResponse::Landing(LandingOutcome::Landed {
                    record, stored_by, ..
                }) = &mut reply.response
                {
                    *stored_by = records.list_holders(record, &replica.name);
                }
                reply.caller.reply(replica, Ok(reply.response));
            } else if replica.get_age(reply.start_time) >= REPLICATION_TIMEOUT
                && let Some(cause) = describe_failure(replica, is_replicated)
            {
                let message = format!("{} {cause}", replica.name);
                reply.caller.reply(
                    replica,
                    Err(SyncError::new(ErrorCode::Unavailable, message)),
                );
            } else if let Some(id) = reply.closing_id
                && replica.get_age(reply.start_time) >= replica.tuning.connection_timeout
            {
                let message = format!("the manifest {id} is not visible on {} yet", replica.name);
                let error = SyncError::new(ErrorCode::Unavailable, message);
                reply.caller.reply(replica, Err(error));
            } else {
                self.replies.push(reply);
            }
        }
    }
}

/// Says why a response that is still held should fail, unless this hub is only behind.
fn describe_failure(replica: &Replica, is_replicated: bool) -> Option<String> {
    if !is_replicated {
        return Some("knows of no two hubs that have stored the newest tip".to_owned());
    }
    let stall = replica
        .is_flush_stalled()
        .then(|| "its disk is stalled".to_owned());
    let fault = replica.storage.describe_fault().or(stall)?;
    Some(format!(
        "cannot store the newest tip: {fault}; repeat the request at another hub"
    ))
}
