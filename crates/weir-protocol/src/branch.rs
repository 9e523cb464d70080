//! What a client and a hub exchange about protected branches: tips, landings and their outcomes.

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_BRANCH_BYTES, MAX_MESSAGE_BYTES, MAX_PATH_BYTES};
use weir_format::{FormatError, Id, validate_branch};

use crate::SyncError;
use crate::codec::{read_error, write_error};

/// The position of an entry in the tip log. Positions compare by epoch, then by index (I11).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TipPosition {
    /// The consensus group. A rebuilt group has a greater epoch.
    pub epoch: u64,
    /// The index in that group's log.
    pub index: u64,
}

/// The state of a branch in the tip log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BranchState {
    /// The branch was protected earlier, and its name means its newest head again.
    Unprotected,
    /// The branch is protected, and nothing has landed on it.
    AwaitingFirstTip,
    /// The branch is protected, and its name means this manifest.
    Tip(Id),
}

/// The committed state of one branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchRecord {
    /// The name of the branch.
    pub branch: String,
    /// The entry that set `state`. Of two records of a branch, the greater position wins.
    pub position: TipPosition,
    /// The state from `position` on.
    pub state: BranchState,
}

/// Asks the leader to merge a pushed commit into a branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LandingRequest {
    /// The commit to land.
    pub source: Id,
    /// The target branch.
    pub branch: String,
    /// The message of the landing manifest. Without one, the leader writes its own.
    pub message: Option<String>,
    /// The name of the token that asks. A hub sets it, whatever its client has sent.
    pub requested_by: Option<String>,
}

/// A path on which a source conflicts with a tip.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LandingConflict {
    /// The path in the merged tree.
    pub path: Vec<u8>,
    /// The name of the conflict's kind, as in JSON output.
    pub kind: String,
}

/// Why the leader refused a landing. The discriminants are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum RefusalReason {
    /// The target branch does not exist.
    UnknownBranch = 0,
    /// The source and the tip have no common ancestor.
    UnrelatedHistories = 1,
    /// The source is a closing manifest.
    ClosingManifest = 2,
    /// The result is invalid, or changes a path that neither the source nor a rename explains.
    InvalidResult = 3,
    /// The source continues work that has landed, and of which the tip has no change.
    RevertedWork = 4,
}

/// The final answer to a [`LandingRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LandingOutcome {
    /// The source is in the branch (P6).
    Landed {
        /// The first tip that contained the source.
        id: Id,
        /// Whether an earlier request made that tip.
        already_landed: bool,
        /// A committed record whose tip is `id` or descends from it.
        record: BranchRecord,
    },
    /// The source conflicts with a committed tip, and the branch is unchanged.
    Conflicted {
        /// The conflicts, in path order.
        conflicts: Vec<LandingConflict>,
        /// The committed record against whose tip they were found.
        record: BranchRecord,
    },
    /// The request is invalid, and the branch is unchanged.
    Refused {
        /// The cause.
        reason: RefusalReason,
        /// A description for the user.
        message: String,
    },
}

/// A request that needs a majority of the voters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BranchRequest {
    /// Answered by [`BranchResponse::Landing`].
    Land(LandingRequest),
    /// Answered by [`BranchResponse::ConfirmedTips`].
    ConfirmTips,
    /// Protects a branch or ends its protection. It needs the administrator's token, and is answered like `ConfirmTips`.
    SetProtection {
        /// The name of the branch.
        branch: String,
        /// Whether it is to be protected.
        is_protected: bool,
    },
}

/// The answer to a [`BranchRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BranchResponse {
    /// The outcome of a landing.
    Landing(LandingOutcome),
    /// The record of every branch, with each landing that was acknowledged before the request.
    ConfirmedTips(Vec<BranchRecord>),
}

/// A message about protected branches between a client and its hub.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BranchMessage {
    /// From a client. The hub answers with `Response` or `Rejected`.
    Request {
        /// The client's number for the request.
        request_id: u64,
        /// The request.
        request: BranchRequest,
    },
    /// From a hub.
    Response {
        /// The number of the request.
        request_id: u64,
        /// The answer.
        response: BranchResponse,
    },
    /// From a hub. After a retryable error, the outcome of a landing is unknown.
    Rejected {
        /// The number of the request.
        request_id: u64,
        /// The cause.
        error: SyncError,
    },
    /// From a hub: all its committed records after the handshake, then those that change.
    /// Each tip is visible on the sender.
    Records(Vec<BranchRecord>),
}

impl BranchRecord {
    /// Whether the branch is protected.
    pub fn is_protected(&self) -> bool {
        self.state != BranchState::Unprotected
    }

    /// Returns the tip, if the branch is protected and has one.
    pub fn get_tip(&self) -> Option<Id> {
        match self.state {
            BranchState::Tip(id) => Some(id),
            BranchState::Unprotected | BranchState::AwaitingFirstTip => None,
        }
    }

    /// Appends the wire encoding to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.branch.as_bytes());
        write_varint(output, self.position.epoch);
        write_varint(output, self.position.index);
        match self.state {
            BranchState::Unprotected => output.push(0),
            BranchState::AwaitingFirstTip => output.push(1),
            BranchState::Tip(id) => {
                output.push(2);
                output.extend_from_slice(&id.0);
            }
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let branch = read_branch(reader)?;
        let position = TipPosition {
            epoch: reader.read_varint("epoch")?,
            index: reader.read_varint("log index")?,
        };
        let state = match reader.read_byte("branch state")? {
            0 => BranchState::Unprotected,
            1 => BranchState::AwaitingFirstTip,
            2 => BranchState::Tip(reader.read_id("tip")?),
            tag => return Err(make_tag_error("branch state", tag)),
        };
        Ok(Self {
            branch,
            position,
            state,
        })
    }
}

impl LandingOutcome {
    fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Landed {
                id,
                already_landed,
                record,
            } => {
                output.push(0);
                output.extend_from_slice(&id.0);
                output.push(u8::from(*already_landed));
                record.write_to(output);
            }
            Self::Conflicted { conflicts, record } => {
                output.push(1);
                write_varint(output, conflicts.len() as u64);
                for conflict in conflicts {
                    write_bytes(output, &conflict.path);
                    write_bytes(output, conflict.kind.as_bytes());
                }
                record.write_to(output);
            }
            Self::Refused { reason, message } => {
                output.extend([2, *reason as u8]);
                write_bytes(output, message.as_bytes());
            }
        }
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("landing outcome")? {
            0 => Ok(Self::Landed {
                id: reader.read_id("landing id")?,
                already_landed: read_flag(reader, "already landed")?,
                record: BranchRecord::read_from(reader)?,
            }),
            1 => {
                let mut conflicts = Vec::new();
                for _ in 0..reader.read_varint("conflict count")? {
                    conflicts.push(LandingConflict {
                        path: reader.read_bytes("conflict path", MAX_PATH_BYTES)?.to_vec(),
                        kind: read_message(reader)?,
                    });
                }
                Ok(Self::Conflicted {
                    conflicts,
                    record: BranchRecord::read_from(reader)?,
                })
            }
            2 => {
                let reason = match reader.read_byte("refusal reason")? {
                    0 => RefusalReason::UnknownBranch,
                    1 => RefusalReason::UnrelatedHistories,
                    2 => RefusalReason::ClosingManifest,
                    3 => RefusalReason::InvalidResult,
                    4 => RefusalReason::RevertedWork,
                    tag => return Err(make_tag_error("refusal reason", tag)),
                };
                Ok(Self::Refused {
                    reason,
                    message: read_message(reader)?,
                })
            }
            tag => Err(make_tag_error("landing outcome", tag)),
        }
    }
}

impl BranchRequest {
    /// Appends the wire encoding to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Land(request) => {
                output.push(0);
                output.extend_from_slice(&request.source.0);
                write_bytes(output, request.branch.as_bytes());
                output.push(u8::from(request.message.is_some()));
                if let Some(message) = &request.message {
                    write_bytes(output, message.as_bytes());
                }
                let token_name = request.requested_by.as_deref().unwrap_or_default();
                write_bytes(output, token_name.as_bytes());
            }
            Self::ConfirmTips => output.push(1),
            Self::SetProtection {
                branch,
                is_protected,
            } => {
                output.push(2);
                write_bytes(output, branch.as_bytes());
                output.push(u8::from(*is_protected));
            }
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("branch request")? {
            0 => {
                let source = reader.read_id("source")?;
                let branch = read_branch(reader)?;
                let message = if read_flag(reader, "has message")? {
                    Some(read_message(reader)?)
                } else {
                    None
                };
                let token_name =
                    reader.read_text("token name", weir_format::limits::MAX_NAME_BYTES)?;
                Ok(Self::Land(LandingRequest {
                    source,
                    branch,
                    message,
                    requested_by: (!token_name.is_empty()).then(|| token_name.to_owned()),
                }))
            }
            1 => Ok(Self::ConfirmTips),
            2 => Ok(Self::SetProtection {
                branch: read_branch(reader)?,
                is_protected: read_flag(reader, "is protected")?,
            }),
            tag => Err(make_tag_error("branch request", tag)),
        }
    }
}

impl BranchResponse {
    /// Appends the wire encoding to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Landing(outcome) => {
                output.push(0);
                outcome.write_to(output);
            }
            Self::ConfirmedTips(records) => {
                output.push(1);
                write_records(output, records);
            }
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("branch response")? {
            0 => Ok(Self::Landing(LandingOutcome::read_from(reader)?)),
            1 => Ok(Self::ConfirmedTips(read_records(reader)?)),
            tag => Err(make_tag_error("branch response", tag)),
        }
    }
}

impl BranchMessage {
    /// Appends the wire encoding to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Request {
                request_id,
                request,
            } => {
                output.push(0);
                write_varint(output, *request_id);
                request.write_to(output);
            }
            Self::Response {
                request_id,
                response,
            } => {
                output.push(1);
                write_varint(output, *request_id);
                response.write_to(output);
            }
            Self::Rejected { request_id, error } => {
                output.push(3);
                write_varint(output, *request_id);
                write_error(output, error);
            }
            Self::Records(records) => {
                output.push(2);
                write_records(output, records);
            }
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("branch message")? {
            0 => Ok(Self::Request {
                request_id: reader.read_varint("request id")?,
                request: BranchRequest::read_from(reader)?,
            }),
            1 => Ok(Self::Response {
                request_id: reader.read_varint("request id")?,
                response: BranchResponse::read_from(reader)?,
            }),
            2 => Ok(Self::Records(read_records(reader)?)),
            3 => Ok(Self::Rejected {
                request_id: reader.read_varint("request id")?,
                error: read_error(reader)?,
            }),
            tag => Err(make_tag_error("branch message", tag)),
        }
    }
}

pub(crate) fn write_records(output: &mut Vec<u8>, records: &[BranchRecord]) {
    write_varint(output, records.len() as u64);
    for record in records {
        record.write_to(output);
    }
}

pub(crate) fn read_records(reader: &mut Reader<'_>) -> Result<Vec<BranchRecord>, FormatError> {
    let mut records = Vec::new();
    for _ in 0..reader.read_varint("branch count")? {
        records.push(BranchRecord::read_from(reader)?);
    }
    Ok(records)
}

fn read_branch(reader: &mut Reader<'_>) -> Result<String, FormatError> {
    let branch = reader.read_text("branch name length", MAX_BRANCH_BYTES)?;
    validate_branch(branch)?;
    Ok(branch.to_owned())
}

fn read_message(reader: &mut Reader<'_>) -> Result<String, FormatError> {
    Ok(reader
        .read_text("text length", MAX_MESSAGE_BYTES)?
        .to_owned())
}

fn read_flag(reader: &mut Reader<'_>, field: &'static str) -> Result<bool, FormatError> {
    match reader.read_byte(field)? {
        0 => Ok(false),
        1 => Ok(true),
        tag => Err(make_tag_error(field, tag)),
    }
}

fn make_tag_error(field: &'static str, tag: u8) -> FormatError {
    FormatError::malformed(field, format!("unknown value {tag}"))
}
