//! The locks with which git servers order their pushes to an unprotected branch.

use weir_format::codec::{Reader, write_bytes};
use weir_format::{FormatError, Id};

use crate::branch::{make_tag_error, read_branch};
use crate::codec::{read_list, read_option, write_list, write_option};
use crate::{Action, SyncError, Token};

/// Another owner may take a lock this long after it was acquired or last renewed.
pub const LOCK_LEASE_SECONDS: u64 = 20;
/// The most branches in one [`LockRequest`]. Their entries fit in one ledger page.
pub const MAX_LOCK_BRANCH_COUNT: usize = 512;

/// What a [`LockRequest`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockAction {
    /// Takes the locks, unless another owner holds one.
    Acquire,
    /// Extends the lease, unless another owner has acquired one of the locks since.
    Renew,
    /// Frees the locks, on the same condition.
    Release,
    /// Changes no lock, and numbers the deletions that the owner is about to write.
    AllocateNumber,
    /// As `Renew`, and records the time of the newest manifest that the owner is about to write, in microseconds.
    ReserveTime(i64),
}

/// Applies an action to the locks of all its branches, or of none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockRequest {
    /// A random number that all requests of one push share.
    pub owner: u64,
    /// The action.
    pub action: LockAction,
    /// Each branch. In a release it has the head that the owner wrote, if it wrote one.
    pub branches: Vec<(String, Option<Id>)>,
}

/// The answer to a [`LockRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LockOutcome {
    /// The action is applied. An owner must see these heads, which earlier owners wrote, before it reads the branches.
    Applied(Vec<Id>),
    /// Another owner holds or has taken the lock of this branch.
    Taken(String),
    /// This branch is protected, so only a landing moves it.
    Protected(String),
    /// Answers [`LockAction::AllocateNumber`].
    Numbered(weir_format::LandingNumber),
    /// Answers [`LockAction::ReserveTime`] with the newest time that an earlier owner reserved and did not release. Its
    /// manifests may still arrive, so only a newer head keeps the branch's name.
    Reserved(Option<i64>),
}

impl LockRequest {
    /// Fails unless `token` may push to each branch. The creation of `a/b` also takes the lock of `a`.
    pub(crate) fn authorize(&self, token: &Token) -> Result<(), SyncError> {
        token.authorize(Action::Write)?;
        let authorize = |branch: &str| token.authorize(Action::Lock(branch));
        let names = || self.branches.iter().map(|(branch, _)| branch.as_str());
        let (allowed, refused): (Vec<_>, Vec<_>) =
            names().partition(|branch| authorize(branch).is_ok());
        let is_directory = |name: &str| {
            (allowed
                .iter()
                .filter_map(|branch| branch.strip_prefix(name)))
            .any(|rest| rest.starts_with('/'))
        };
        // The longest name is a pushed branch, and not one of its directories.
        let refused = refused.into_iter().filter(|name| !is_directory(name));
        refused
            .max_by_key(|name| name.len())
            .map_or(Ok(()), authorize)
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.owner.to_le_bytes());
        match self.action {
            LockAction::Acquire => output.push(0),
            LockAction::Renew => output.push(1),
            LockAction::Release => output.push(2),
            LockAction::AllocateNumber => output.push(3),
            LockAction::ReserveTime(time) => {
                output.push(4);
                output.extend(time.to_le_bytes());
            }
        }
        write_list(output, &self.branches, |output, (branch, head)| {
            write_bytes(output, branch.as_bytes());
            write_option(output, *head, |head, output| output.extend(head.0));
        });
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let owner = u64::from_le_bytes(reader.read_array("lock owner")?);
        let action = match reader.read_byte("lock action")? {
            0 => LockAction::Acquire,
            1 => LockAction::Renew,
            2 => LockAction::Release,
            3 => LockAction::AllocateNumber,
            4 => LockAction::ReserveTime(read_time(reader)?),
            tag => return Err(make_tag_error("lock action", tag)),
        };
        let branches = read_list(reader, |reader| {
            let branch = read_branch(reader)?;
            Ok((
                branch,
                read_option(reader, |reader| reader.read_id("head"))?,
            ))
        })?;
        FormatError::check_limit(
            "locked branch count",
            branches.len() as u64,
            MAX_LOCK_BRANCH_COUNT,
        )?;
        Ok(Self {
            owner,
            action,
            branches,
        })
    }
}

impl LockOutcome {
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Applied(heads) => {
                output.push(0);
                write_list(output, heads, |output, head| output.extend(head.0));
            }
            Self::Taken(branch) => {
                output.push(1);
                write_bytes(output, branch.as_bytes());
            }
            Self::Numbered(number) => {
                output.push(3);
                number.write_to(output);
            }
            Self::Reserved(time) => {
                output.push(4);
                write_option(output, *time, |time, output| {
                    output.extend(time.to_le_bytes())
                });
            }
            Self::Protected(branch) => {
                output.push(2);
                write_bytes(output, branch.as_bytes());
            }
        }
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("lock outcome")? {
            0 => read_list(reader, |reader| reader.read_id("head")).map(Self::Applied),
            1 => read_branch(reader).map(Self::Taken),
            2 => read_branch(reader).map(Self::Protected),
            3 => weir_format::LandingNumber::read_from(reader).map(Self::Numbered),
            4 => read_option(reader, read_time).map(Self::Reserved),
            tag => Err(make_tag_error("lock outcome", tag)),
        }
    }
}

fn read_time(reader: &mut Reader<'_>) -> Result<i64, FormatError> {
    reader.read_array("reserved time").map(i64::from_le_bytes)
}
