//! What a client and a hub exchange about protected branches: tips, landings and their outcomes.

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_BRANCH_BYTES, MAX_MESSAGE_BYTES, MAX_PATH_BYTES};
use weir_format::{FormatError, Id, Ledger, LedgerHead, Reference, validate_branch};

use crate::codec::{read_flag, read_list, write_list};
use crate::{Companion, Controls, Policy};

/// Is added to the state byte of a record that ends with a policy.
const POLICY_FLAG: u8 = 0x80;
/// Is added to the state byte for [`BranchRecord::is_adopting`].
const ADOPTING_FLAG: u8 = 0x40;
/// Is added to the state byte of a record that has a [`BranchRecord::former_tip`].
const FORMER_TIP_FLAG: u8 = 0x20;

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
    /// The record is that of a ledger, under [`BranchRecord::get_ledger_name`], and not of a branch.
    Ledger(LedgerHead),
}

/// The committed state of one branch, ledger or [`Companion`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchRecord {
    /// The name of the branch.
    pub branch: String,
    /// The entry that set `state`. Of two records of a branch, the greater position wins.
    pub position: TipPosition,
    /// The state from `position` on.
    pub state: BranchState,
    /// The conditions for a landing. It is empty unless the branch is protected.
    pub policy: Policy,
    /// Whether the leader has yet to land the heads that the branch had when it became protected. A hub sets it as it
    /// applies the entry, so that a group that is formed from stored records resumes those landings.
    pub is_adopting: bool,
    /// The last tip of an unprotected branch, by which a leader recognizes the uncommitted landings that arrive later.
    /// A hub sets it as it applies the entry.
    pub former_tip: Option<Box<Id>>,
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
    /// The limits of that token. A hub sets them too.
    pub limits: crate::Limits,
    /// What asks for the landing.
    pub kind: LandingKind,
}

/// What asks for a landing. The discriminants are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum LandingKind {
    /// The user, by name. The landing protects its branch.
    Explicit = 0,
    /// A push of the source, to a branch that the client takes for protected. It is refused if the branch is not.
    Implied = 1,
    /// An earlier write of the source. As `Implied`, and it is refused if the source has been closed since.
    Delayed = 2,
    /// The source is a closing manifest. The leader records that its parent is cancelled, and then answers as for a
    /// `Delayed` landing of that parent: it has landed already, or it is refused for good.
    Cancellation = 3,
    /// Lands nothing. The answer is a refusal whose message says why the leader has left the source as a fork.
    ForkQuery = 4,
}

impl LandingKind {
    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("landing kind")? {
            0 => Ok(Self::Explicit),
            1 => Ok(Self::Implied),
            2 => Ok(Self::Delayed),
            3 => Ok(Self::Cancellation),
            4 => Ok(Self::ForkQuery),
            tag => Err(make_tag_error("landing kind", tag)),
        }
    }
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
    /// The branch's policy does not allow the token, a required check has failed, or the name is a tag's.
    Forbidden = 5,
    /// A required check has no result on the source yet.
    ChecksPending = 6,
    /// The branch is not protected, and the request is not [`LandingKind::Explicit`].
    NotProtected = 7,
    /// The source has been closed, and the request is [`LandingKind::Delayed`].
    Abandoned = 8,
    /// Another token has paused the branch.
    BranchPaused = 9,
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
        /// Hubs that have stored `record` or a newer one, and so show `id`. The client's hub sets it.
        stored_by: Vec<String>,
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

impl TipPosition {
    /// Appends the wire encoding of `positions` to `output`.
    pub fn write_list(output: &mut Vec<u8>, positions: &[Self]) {
        write_list(output, positions, |output, position| {
            position.write_to(output)
        });
    }

    /// Reads what [`Self::write_list`] wrote.
    pub fn read_list(reader: &mut Reader<'_>) -> Result<Vec<Self>, FormatError> {
        read_list(reader, Self::read_from)
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        write_varint(output, self.epoch);
        write_varint(output, self.index);
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            epoch: reader.read_varint("epoch")?,
            index: reader.read_varint("log index")?,
        })
    }
}

impl BranchRecord {
    /// Whether the branch is protected.
    pub fn is_protected(&self) -> bool {
        matches!(
            self.state,
            BranchState::AwaitingFirstTip | BranchState::Tip(_)
        )
    }

    /// Returns the tip, if the branch is protected and has one.
    pub fn get_tip(&self) -> Option<Id> {
        match self.state {
            BranchState::Tip(id) => Some(id),
            _ => None,
        }
    }

    /// Whether each open head other than the tip is a fork. Before its first tip, the name of a branch without a policy
    /// means its newest head, and that of a branch with one means nothing, since no head has passed the policy.
    pub fn are_heads_forks(&self) -> bool {
        self.get_tip().is_some() || !self.policy.is_empty()
    }

    /// Returns the name of the record of `ledger`. It has a space, so no branch can have it.
    pub fn get_ledger_name(ledger: Ledger) -> &'static str {
        match ledger {
            Ledger::Tags => "the tags",
            Ledger::Checks => "the check results",
        }
    }

    /// Whether the record has the name of a ledger. It is [`BranchState::Unprotected`] if a restore has lost that ledger.
    pub fn is_ledger(&self) -> bool {
        Self::is_ledger_name(&self.branch)
    }

    /// Whether the record is a [`Companion`] of a branch.
    pub fn is_companion(&self) -> bool {
        Companion::parse_record_name(&self.branch).is_some()
    }

    /// Whether the record is a branch's own.
    pub fn is_branch(&self) -> bool {
        !self.is_ledger() && !self.is_companion()
    }

    fn is_ledger_name(name: &str) -> bool {
        [Ledger::Tags, Ledger::Checks]
            .map(Self::get_ledger_name)
            .contains(&name)
    }

    /// Returns the head, if the record is that of a ledger.
    pub fn get_ledger_head(&self) -> Option<LedgerHead> {
        match self.state {
            BranchState::Ledger(head) => Some(head),
            _ => None,
        }
    }

    /// Returns the tip or ledger page that a node must hold, with its closure, before it stores the record.
    pub fn get_content(&self) -> Option<Reference> {
        let page = self.get_ledger_head().map(LedgerHead::reference);
        self.get_tip().map(Reference::manifest).or(page)
    }

    /// Returns the id of [`Self::get_content`].
    pub fn get_content_id(&self) -> Option<Id> {
        self.get_content().map(|content| content.id)
    }

    /// Appends the wire encoding to `output`.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.branch.as_bytes());
        self.position.write_to(output);
        let mut flag = 0;
        if !self.policy.is_empty() {
            flag |= POLICY_FLAG;
        }
        if self.is_adopting {
            flag |= ADOPTING_FLAG;
        }
        if self.former_tip.is_some() {
            flag |= FORMER_TIP_FLAG;
        }
        match self.state {
            BranchState::Unprotected => output.push(flag),
            BranchState::AwaitingFirstTip => output.push(1 | flag),
            BranchState::Tip(id) => {
                output.push(2 | flag);
                output.extend_from_slice(&id.0);
            }
            BranchState::Ledger(head) => {
                output.push(3 | flag);
                head.write_to(output);
            }
        }
        if let Some(id) = &self.former_tip {
            output.extend_from_slice(&id.0);
        }
        if self.policy.is_empty() {
            return;
        }
        assert_eq!(self.policy.has_controls(), self.is_companion());
        if self.is_companion() {
            self.policy.controls().write_to(output);
        } else {
            self.policy.write_to(output);
        }
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let branch = read_record_name(reader)?;
        let position = TipPosition::read_from(reader)?;
        let state_byte = reader.read_byte("branch state")?;
        let state = match state_byte & !(POLICY_FLAG | ADOPTING_FLAG | FORMER_TIP_FLAG) {
            0 => BranchState::Unprotected,
            1 => BranchState::AwaitingFirstTip,
            2 => BranchState::Tip(reader.read_id("tip")?),
            3 => BranchState::Ledger(LedgerHead::read_from(reader)?),
            tag => return Err(make_tag_error("branch state", tag)),
        };
        match state {
            BranchState::Ledger(head) if branch == Self::get_ledger_name(head.ledger) => {}
            BranchState::Ledger(_) => {
                return Err(FormatError::malformed(
                    "ledger record",
                    format!("it has the name {branch:?}"),
                ));
            }
            BranchState::Unprotected if Self::is_ledger_name(&branch) => {}
            _ => validate_branch(Companion::strip_suffix(&branch))?,
        }
        let former_tip = match state_byte & FORMER_TIP_FLAG {
            0 => None,
            _ => Some(Box::new(reader.read_id("former tip")?)),
        };
        let policy = match state_byte & POLICY_FLAG {
            0 => Policy::default(),
            _ if Companion::parse_record_name(&branch).is_some() => {
                Controls::read_from(reader)?.into()
            }
            _ => Policy::read_from(reader)?,
        };
        Ok(Self {
            branch,
            position,
            state,
            policy,
            is_adopting: state_byte & ADOPTING_FLAG != 0,
            former_tip,
        })
    }
}

/// Begins the message of [`LandingOutcome::from_head_conflict`].
const HEAD_CONFLICT_PREFIX: &str = "the source conflicts with the head ";

impl LandingOutcome {
    /// Returns the outcome for a source that conflicts with `head` of an unprotected branch. `Conflicted` needs a
    /// record, which that branch lacks, and leaves of 0.5.0 decode no new outcome. So it is a refusal that they can print.
    /// It has as many conflicts as fit in a message.
    pub fn from_head_conflict(head: Id, conflicts: &[LandingConflict]) -> Self {
        let mut message = format!("{HEAD_CONFLICT_PREFIX}{head}");
        for conflict in conflicts {
            // An escaped path has no line feed.
            let path = conflict
                .path
                .escape_ascii()
                .to_string()
                .replace("\\\"", "\\x22")
                .replace("\\'", "\\x27");
            let line = format!("\n{}: \"{path}\"", conflict.kind);
            if message.len() + line.len() > weir_format::limits::MAX_MESSAGE_BYTES {
                break;
            }
            message += &line;
        }
        Self::Refused {
            reason: RefusalReason::InvalidResult,
            message,
        }
    }

    /// Returns the commit that the source conflicts with, and the conflicts. That is a tip, or the head of an unprotected branch.
    pub fn find_conflicts(&self) -> Option<(Id, Vec<LandingConflict>)> {
        let message = match self {
            Self::Conflicted { conflicts, record } => {
                return Some((record.get_tip()?, conflicts.clone()));
            }
            Self::Refused {
                reason: RefusalReason::InvalidResult,
                message,
            } => message,
            _ => return None,
        };
        let mut lines = message.strip_prefix(HEAD_CONFLICT_PREFIX)?.split('\n');
        let head = lines.next()?.parse().ok()?;
        let conflicts = lines.map(|line| {
            let (kind, path) = line.split_once(": ")?;
            Some(LandingConflict {
                path: weir_format::unescape_path(path).into_owned(),
                kind: kind.to_owned(),
            })
        });
        Some((head, conflicts.collect::<Option<_>>()?))
    }

    /// Returns whether the push that implied the request needs no landing after all.
    pub fn is_unneeded(&self) -> bool {
        matches!(
            self,
            Self::Refused {
                reason: RefusalReason::NotProtected | RefusalReason::Abandoned,
                ..
            }
        )
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Landed {
                id,
                already_landed,
                record,
                stored_by,
            } => {
                output.push(0);
                output.extend_from_slice(&id.0);
                output.push(u8::from(*already_landed));
                record.write_to(output);
                write_list(output, stored_by, |output, hub| {
                    write_bytes(output, hub.as_bytes())
                });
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

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("landing outcome")? {
            0 => Ok(Self::Landed {
                id: reader.read_id("landing id")?,
                already_landed: read_flag(reader)?,
                record: BranchRecord::read_from(reader)?,
                stored_by: read_list(reader, read_message)?,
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
                    5 => RefusalReason::Forbidden,
                    6 => RefusalReason::ChecksPending,
                    7 => RefusalReason::NotProtected,
                    8 => RefusalReason::Abandoned,
                    9 => RefusalReason::BranchPaused,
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

/// Appends the number of `records`, and then each of them.
pub fn write_branch_records<'a>(
    output: &mut Vec<u8>,
    records: impl IntoIterator<Item = &'a BranchRecord, IntoIter: ExactSizeIterator>,
) {
    let records = records.into_iter();
    write_varint(output, records.len() as u64);
    for record in records {
        record.write_to(output);
    }
}

/// Reads what [`write_branch_records`] wrote.
pub fn read_branch_records(reader: &mut Reader<'_>) -> Result<Vec<BranchRecord>, FormatError> {
    let mut records = Vec::new();
    for _ in 0..reader.read_varint("branch count")? {
        records.push(BranchRecord::read_from(reader)?);
    }
    Ok(records)
}

pub(crate) fn read_record_name(reader: &mut Reader<'_>) -> Result<String, FormatError> {
    let max_bytes = MAX_BRANCH_BYTES + Companion::MAX_SUFFIX_BYTES;
    Ok(reader.read_text("record name length", max_bytes)?.into())
}

pub(crate) fn read_branch(reader: &mut Reader<'_>) -> Result<String, FormatError> {
    let branch = reader.read_text("branch name length", MAX_BRANCH_BYTES)?;
    validate_branch(branch)?;
    Ok(branch.to_owned())
}

pub(crate) fn read_message(reader: &mut Reader<'_>) -> Result<String, FormatError> {
    Ok(reader
        .read_text("text length", MAX_MESSAGE_BYTES)?
        .to_owned())
}

pub(crate) fn make_tag_error(field: &'static str, tag: u8) -> FormatError {
    FormatError::malformed(field, format!("unknown value {tag}"))
}
