//! A protected branch's tip checks, stack checks and pause, and the two records that carry them.
//!
//! Leaves of 0.5.0 get every branch's own record, so that cannot gain a field. journal/design/passed-tips.md has the options.

use weir_format::codec::{Reader, write_bytes};
use weir_format::limits::MAX_POLICY_BYTES;
use weir_format::{FormatError, validate_check_name};

use crate::codec::{read_name, read_names, read_option, write_names, write_option};

/// Follows a protected branch's name in the revision that means its passed tip.
pub const PASSED_SUFFIX: &str = "@passed";

/// The part of a branch's policy that only a finalized cluster has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Controls {
    /// The checks that must have passed on a tip for it to be `NAME@passed`. They are sorted.
    pub tip_checks: Vec<String>,
    /// The required checks that must also have passed on each other branch's open head that a source includes.
    pub stack_checks: Vec<String>,
    /// The name of the only token that may land at present.
    pub paused_by: Option<String>,
}

impl Controls {
    /// Validates, sorts and deduplicates both lists.
    pub fn new(
        mut tip_checks: Vec<String>,
        mut stack_checks: Vec<String>,
    ) -> Result<Self, FormatError> {
        let mut encoding = Vec::new();
        for names in [&mut tip_checks, &mut stack_checks] {
            names.sort();
            names.dedup();
            names
                .iter()
                .try_for_each(|name| validate_check_name(name))?;
            write_names(&mut encoding, names);
        }
        FormatError::check_limit("policy size", encoding.len() as u64, MAX_POLICY_BYTES)?;
        Ok(Self {
            tip_checks,
            stack_checks,
            paused_by: None,
        })
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_names(output, &self.tip_checks);
        write_names(output, &self.stack_checks);
        write_option(output, self.paused_by.as_ref(), |name, output| {
            write_bytes(output, name.as_bytes())
        });
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let controls = Self::new(
            read_names(reader, "check name")?,
            read_names(reader, "check name")?,
        )?;
        Ok(Self {
            paused_by: read_option(reader, |reader| read_name(reader, "token name"))?,
            ..controls
        })
    }
}

/// A record of the tip log that belongs to a branch, beside the branch's own. Its policy has only [`Controls`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Companion {
    /// Has the branch's controls. It commits in one entry with the rest of a new policy.
    Controls,
    /// Has `NAME@passed` as its tip, and the tip checks by which that was chosen. It commits in one entry with the check
    /// results that move it.
    PassedTip,
}

impl Companion {
    /// The longest suffix that [`Self::get_record_name`] adds.
    pub(crate) const MAX_SUFFIX_BYTES: usize = Self::Controls.get_suffix().len();

    const fn get_suffix(self) -> &'static str {
        match self {
            Self::Controls => " controls",
            Self::PassedTip => " passed",
        }
    }

    /// Returns the name of this record of `branch`. It has a space, so no branch can have it.
    pub fn get_record_name(self, branch: &str) -> String {
        format!("{branch}{}", self.get_suffix())
    }

    /// Returns the arguments for which [`Self::get_record_name`] returns `record_name`.
    pub fn parse_record_name(record_name: &str) -> Option<(Self, &str)> {
        [Self::Controls, Self::PassedTip]
            .into_iter()
            .find_map(|kind| Some((kind, record_name.strip_suffix(kind.get_suffix())?)))
    }

    /// Returns the branch that `record_name` is the name of, or names a companion of.
    pub fn strip_suffix(record_name: &str) -> &str {
        Self::parse_record_name(record_name).map_or(record_name, |(_, branch)| branch)
    }
}

/// Asks the leader to pause or resume the landings into a protected branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PauseRequest {
    /// The branch.
    pub branch: String,
    /// Whether it is to be paused.
    pub is_paused: bool,
    /// The name of the token that asks. A hub sets it, whatever its client has sent.
    pub requested_by: String,
    /// The checks that this token may set. A hub sets them too.
    pub token_checks: Vec<String>,
}

impl PauseRequest {
    /// Returns a request without a token.
    pub fn new(branch: String, is_paused: bool) -> Result<Self, FormatError> {
        weir_format::validate_literal_branch(&branch)?;
        Ok(Self {
            branch,
            is_paused,
            requested_by: String::new(),
            token_checks: Vec::new(),
        })
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.branch.as_bytes());
        output.push(u8::from(self.is_paused));
        write_bytes(output, self.requested_by.as_bytes());
        write_names(output, &self.token_checks);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            branch: crate::branch::read_branch(reader)?,
            is_paused: crate::codec::read_flag(reader)?,
            requested_by: read_name(reader, "token name")?,
            token_checks: read_names(reader, "check name")?,
        })
    }
}
