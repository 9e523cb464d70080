//! A client's requests about protected branches, tags and checks, and their answers.

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::MAX_FRAME_BYTES;
use weir_format::{FormatError, Id, LedgerHead};

use crate::branch::{
    make_tag_error, read_branch, read_branch_records, read_message, read_record_name,
    write_branch_records,
};
use crate::codec::{read_error, read_list, read_option, write_error, write_list, write_option};
use crate::tag::read_requested_tags;
use crate::{
    Action, BranchRecord, CheckResult, Controls, LandingKind, LandingOutcome, LandingRequest,
    Limits, LockOutcome, LockRequest, PauseRequest, Policy, SyncError, Tag, TagOutcome, Token,
};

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
        /// The policy that replaces the present one, or `None` to end the protection.
        policy: Option<Policy>,
    },
    /// Answered by [`BranchResponse::Tags`]. [`crate::split_tag_requests`] keeps a request within its size limit.
    CreateTags(Vec<Tag>),
    /// Records a result on a manifest. Answered by [`BranchResponse::Checks`].
    SetCheck(Id, CheckResult),
    /// Asks for the results on a manifest. Answered by [`BranchResponse::Checks`].
    ListChecks(Id),
    /// Answered by [`BranchResponse::Lock`].
    Lock(LockRequest),
    /// Like `CreateTags`, and also refused the name of a branch with an open head, which an import may keep.
    CreateTag(Tag),
    /// Answered like `ConfirmTips`, or by a refusal in a [`BranchResponse::Landing`].
    SetPause(PauseRequest),
    /// A `SetProtection`, a `SetPause`, a `SetCheck` or a `Land`, with the fence of a [`BranchResponse::Fence`].
    Fenced(Fence, Box<BranchRequest>),
}

/// A moment in the order in which one leader accepts requests.
/// The default one admits no request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fence {
    /// The epoch of the leadership.
    pub epoch: u64,
    /// Its term.
    pub term: u64,
    /// How many fenced requests it had accepted.
    pub number: u64,
    /// A lower bound of the time since a leader last accepted a request for the same value.
    pub value_age_milliseconds: u64,
}

impl Fence {
    fn write_to(&self, output: &mut Vec<u8>) {
        for value in [
            self.epoch,
            self.term,
            self.number,
            self.value_age_milliseconds,
        ] {
            write_varint(output, value);
        }
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            epoch: reader.read_varint("fence epoch")?,
            term: reader.read_varint("fence term")?,
            number: reader.read_varint("fence number")?,
            value_age_milliseconds: reader.read_varint("fence value age")?,
        })
    }
}

/// The answer to a [`BranchRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BranchResponse {
    /// The outcome of a landing.
    Landing(LandingOutcome),
    /// The record of every branch and ledger, with each landing that was acknowledged before the request.
    ConfirmedTips(Vec<BranchRecord>),
    /// The outcome of a request for tags.
    Tags {
        /// One for each requested tag, in order.
        outcomes: Vec<TagOutcome>,
        /// A committed record of the ledger that has those tags, unless it is empty.
        record: Option<BranchRecord>,
    },
    /// The check results on a manifest.
    Checks {
        /// The latest result of each check, sorted by name.
        results: Vec<CheckResult>,
        /// A committed record of the ledger that has those results, unless it is empty. Those of the passed tips follow.
        records: Vec<BranchRecord>,
    },
    /// The outcome of a request for locks.
    Lock(LockOutcome),
    /// The request replaces a value, and has not run. A sender that still waits for it calls
    /// [`BranchRequest::set_fence`], and sends it again.
    Fence(Fence),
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
    /// From a scoped leaf, which has no feed. The hub answers with `Pages`.
    FetchPages {
        /// A head that a hub has announced.
        head: LedgerHead,
        /// The newest page whose chain the leaf has.
        known: Option<LedgerHead>,
    },
    /// From a hub: the records of the next pages of the requested chain, oldest first. It has none if the hub cannot
    /// read them.
    Pages(Bytes),
    /// From a hub, after the handshake and for each new group. A record of an earlier group is lost unless it has
    /// one of `names`.
    Epoch {
        /// The group's epoch.
        epoch: u64,
        /// The branches and ledgers of which the group has records.
        names: Vec<String>,
    },
    /// From a hub, before its first `Records`: committed records of ledgers whose pages it could get from no peer.
    MissingLedgers(Vec<BranchRecord>),
}

impl BranchRequest {
    /// Fails unless `token` may send the request, and otherwise records it as the requester.
    pub fn authorize(&mut self, token: &Token) -> Result<(), SyncError> {
        match self {
            Self::ConfirmTips | Self::ListChecks(_) => {}
            Self::Fenced(_, request) => request.authorize(token)?,
            Self::SetCheck(_, result) => {
                token.authorize(Action::SetCheck(&result.name))?;
                result.set_by.clone_from(&token.name)
            }
            // The leader compares these with the branch's tip checks.
            Self::SetPause(request) => {
                request.requested_by.clone_from(&token.name);
                request.token_checks.clone_from(&token.checks);
            }
            Self::SetProtection { .. } => token.authorize(Action::SetPolicy)?,
            Self::Lock(request) => request.authorize(token)?,
            Self::Land(request) => request.authorize(token)?,
            Self::CreateTag(tag) => {
                token.authorize(Action::CreateTag)?;
                tag.created_by.clone_from(&token.name)
            }
            Self::CreateTags(tags) => {
                token.authorize(Action::CreateTag)?;
                for tag in tags {
                    tag.created_by.clone_from(&token.name);
                }
            }
        }
        Ok(())
    }

    /// Returns the name that [`Self::authorize`] has recorded, if the request has one.
    pub fn get_token_name(&self) -> Option<&str> {
        match self {
            Self::Fenced(_, request) => request.get_token_name(),
            Self::Land(request) => request.requested_by.as_deref(),
            Self::CreateTag(tag) => Some(&tag.created_by),
            Self::CreateTags(tags) => Some(&tags.first()?.created_by),
            Self::SetCheck(_, result) => Some(&result.set_by),
            Self::SetPause(request) => Some(&request.requested_by),
            Self::ConfirmTips
            | Self::ListChecks(_)
            | Self::SetProtection { .. }
            | Self::Lock(_) => None,
        }
    }

    /// Whether a client repeats the request after a retryable error, until its timeout. A repeated change of
    /// protection could undo a concurrent one, and a `pull` goes on without confirmed tips.
    pub fn is_retried(&self) -> bool {
        match self {
            Self::Fenced(_, request) => request.is_retried(),
            _ => !matches!(self, Self::ConfirmTips | Self::SetProtection { .. }),
        }
    }

    /// Returns the landing that this requests, with or without a fence.
    pub fn get_landing(&self) -> Option<&LandingRequest> {
        match self {
            Self::Fenced(_, request) => request.get_landing(),
            Self::Land(request) => Some(request),
            _ => None,
        }
    }

    /// Adds `fence`, in place of any earlier one.
    pub fn set_fence(&mut self, fence: Fence) {
        match self {
            Self::Fenced(earlier, _) => *earlier = fence,
            _ => *self = Self::Fenced(fence, Box::new(self.clone())),
        }
    }

    /// Appends the wire encoding to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Land(request) => {
                let has_limits = !request.limits.is_empty();
                output.push(if has_limits { 11 } else { 0 });
                output.extend_from_slice(&request.source.0);
                write_bytes(output, request.branch.as_bytes());
                output.push(u8::from(request.message.is_some()));
                if let Some(message) = &request.message {
                    write_bytes(output, message.as_bytes());
                }
                let token_name = request.requested_by.as_deref().unwrap_or_default();
                write_bytes(output, token_name.as_bytes());
                output.push(request.kind as u8);
                if has_limits {
                    request.limits.write_to(output);
                }
            }
            Self::ConfirmTips => output.push(1),
            Self::SetProtection { branch, policy } => {
                let controls = policy.as_ref().filter(|policy| policy.has_controls());
                output.push(if controls.is_some() { 9 } else { 2 });
                write_bytes(output, branch.as_bytes());
                write_option(output, policy.as_ref(), Policy::write_to);
                if let Some(policy) = controls {
                    policy.controls().write_to(output);
                }
            }
            Self::SetPause(request) => {
                output.push(10);
                request.write_to(output);
            }
            Self::CreateTags(tags) => {
                output.push(3);
                write_list(output, tags, |output, tag| tag.write_to(output));
            }
            Self::SetCheck(id, result) => {
                output.push(4);
                output.extend_from_slice(&id.0);
                result.write_to(output);
            }
            Self::ListChecks(id) => {
                output.push(5);
                output.extend_from_slice(&id.0);
            }
            Self::Lock(request) => {
                output.push(6);
                request.write_to(output);
            }
            Self::CreateTag(tag) => {
                output.push(7);
                write_list(output, std::slice::from_ref(tag), |output, tag| {
                    tag.write_to(output)
                });
            }
            Self::Fenced(fence, request) => {
                output.push(8);
                fence.write_to(output);
                request.write_to(output);
            }
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let tag = reader.read_byte("branch request")?;
        Self::read_fields(tag, reader)
    }

    fn read_fields(tag: u8, reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match tag {
            0 | 11 => {
                let source = reader.read_id("source")?;
                let branch = read_branch(reader)?;
                let message = read_option(reader, read_message)?;
                let token_name =
                    reader.read_text("token name", weir_format::limits::MAX_NAME_BYTES)?;
                Ok(Self::Land(LandingRequest {
                    source,
                    branch,
                    message,
                    requested_by: (!token_name.is_empty()).then(|| token_name.to_owned()),
                    kind: LandingKind::read_from(reader)?,
                    limits: match tag {
                        0 => Limits::default(),
                        _ => Limits::read_from(reader)?,
                    },
                }))
            }
            1 => Ok(Self::ConfirmTips),
            2 => Ok(Self::SetProtection {
                branch: read_branch(reader)?,
                policy: read_option(reader, Policy::read_from)?,
            }),
            3 => Ok(Self::CreateTags(read_requested_tags(reader)?)),
            4 => Ok(Self::SetCheck(
                reader.read_id("manifest id")?,
                CheckResult::read_from(reader)?,
            )),
            5 => Ok(Self::ListChecks(reader.read_id("manifest id")?)),
            6 => Ok(Self::Lock(LockRequest::read_from(reader)?)),
            7 => match <[Tag; 1]>::try_from(read_requested_tags(reader)?) {
                Ok([tag]) => Ok(Self::CreateTag(tag)),
                Err(_) => Err(FormatError::malformed("tag count", "it is not 1")),
            },
            8 => {
                let fence = Fence::read_from(reader)?;
                match reader.read_byte("fenced request")? {
                    tag @ (0 | 2 | 4 | 9 | 10 | 11) => {
                        Ok(Self::Fenced(fence, Self::read_fields(tag, reader)?.into()))
                    }
                    tag => Err(make_tag_error("fenced request", tag)),
                }
            }
            9 => {
                let branch = read_branch(reader)?;
                let policy = read_option(reader, Policy::read_from)?;
                let controls = Controls::read_from(reader)?;
                let policy = policy.map(|policy| policy.with_controls(controls));
                Ok(Self::SetProtection { branch, policy })
            }
            10 => Ok(Self::SetPause(PauseRequest::read_from(reader)?)),
            tag => Err(make_tag_error("branch request", tag)),
        }
    }
}

impl LandingRequest {
    /// Fails unless `token` may send the request, and otherwise records its name and limits for the leader.
    pub fn authorize(&mut self, token: &Token) -> Result<(), SyncError> {
        token.authorize(match self.kind {
            LandingKind::Cancellation => Action::Close(&self.branch),
            _ => Action::Write,
        })?;
        self.requested_by = Some(token.name.clone());
        self.limits.clone_from(&token.limits);
        Ok(())
    }
}

impl BranchResponse {
    /// Returns the committed records that the response carries.
    pub fn list_records(&self) -> &[BranchRecord] {
        match self {
            Self::ConfirmedTips(records) | Self::Checks { records, .. } => records,
            Self::Landing(
                LandingOutcome::Landed { record, .. } | LandingOutcome::Conflicted { record, .. },
            ) => std::slice::from_ref(record),
            Self::Tags { record, .. } => record.as_slice(),
            Self::Landing(LandingOutcome::Refused { .. }) | Self::Lock(_) | Self::Fence(_) => &[],
        }
    }

    /// Appends the wire encoding to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Landing(outcome) => {
                output.push(0);
                outcome.write_to(output);
            }
            Self::ConfirmedTips(records) => {
                output.push(1);
                write_branch_records(output, records);
            }
            Self::Tags { outcomes, record } => {
                output.push(2);
                write_list(output, outcomes, |output, outcome| outcome.write_to(output));
                write_option(output, record.as_ref(), BranchRecord::write_to);
            }
            // A list of at most one record has the encoding of the option that 0.5.0 reads.
            Self::Checks { results, records } => {
                output.push(3);
                write_list(output, results, |output, result| result.write_to(output));
                write_branch_records(output, records);
            }
            Self::Lock(outcome) => {
                output.push(4);
                outcome.write_to(output);
            }
            Self::Fence(fence) => {
                output.push(5);
                fence.write_to(output);
            }
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("branch response")? {
            0 => Ok(Self::Landing(LandingOutcome::read_from(reader)?)),
            1 => Ok(Self::ConfirmedTips(read_branch_records(reader)?)),
            2 => Ok(Self::Tags {
                outcomes: read_list(reader, TagOutcome::read_from)?,
                record: read_option(reader, BranchRecord::read_from)?,
            }),
            3 => Ok(Self::Checks {
                results: read_list(reader, CheckResult::read_from)?,
                records: read_branch_records(reader)?,
            }),
            4 => Ok(Self::Lock(LockOutcome::read_from(reader)?)),
            5 => Ok(Self::Fence(Fence::read_from(reader)?)),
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
                write_branch_records(output, records);
            }
            Self::FetchPages { head, known } => {
                output.push(4);
                head.write_to(output);
                write_option(output, *known, LedgerHead::write_to);
            }
            Self::Pages(records) => {
                output.push(5);
                write_bytes(output, records);
            }
            Self::Epoch { epoch, names } => {
                output.push(6);
                write_varint(output, *epoch);
                write_list(output, names, |output, name| {
                    write_bytes(output, name.as_bytes())
                });
            }
            Self::MissingLedgers(records) => {
                output.push(7);
                write_branch_records(output, records);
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
            2 => Ok(Self::Records(read_branch_records(reader)?)),
            3 => Ok(Self::Rejected {
                request_id: reader.read_varint("request id")?,
                error: read_error(reader)?,
            }),
            4 => Ok(Self::FetchPages {
                head: LedgerHead::read_from(reader)?,
                known: read_option(reader, LedgerHead::read_from)?,
            }),
            5 => Ok(Self::Pages(Bytes::copy_from_slice(
                reader.read_bytes("records", MAX_FRAME_BYTES)?,
            ))),
            6 => Ok(Self::Epoch {
                epoch: reader.read_varint("epoch")?,
                names: read_list(reader, read_record_name)?,
            }),
            7 => Ok(Self::MissingLedgers(read_branch_records(reader)?)),
            tag => Err(make_tag_error("branch message", tag)),
        }
    }
}
