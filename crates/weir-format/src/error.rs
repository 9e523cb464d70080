//! The error for invalid artifacts and encodings.

use crate::{Id, Kind};

/// Why bytes are not a valid artifact, record or message. Retrying with the same bytes fails again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The bytes do not follow the encoding.
    #[error("malformed {field}: {reason}")]
    Malformed {
        /// The part of the encoding.
        field: &'static str,
        /// What is wrong with it.
        reason: String,
    },
    /// A size or count is past its constant in [`crate::limits`].
    #[error("{field} is {actual}, over the limit of {limit}")]
    LimitExceeded {
        /// What was measured.
        field: &'static str,
        /// Its value.
        actual: u64,
        /// The greatest allowed value.
        limit: u64,
    },
    /// The encoding has a version that this release does not know.
    #[error("{kind} has format version {version}, and this release of weir reads version 1")]
    UnsupportedVersion {
        /// The kind of the artifact.
        kind: Kind,
        /// The version that it states.
        version: u8,
    },
    /// The content does not hash to its id.
    #[error("content hashes to {actual}, not to its id {expected}")]
    HashMismatch {
        /// The stated id.
        expected: Id,
        /// The computed id.
        actual: Id,
    },
    /// A path may not appear in a manifest.
    #[error("invalid path {path:?}: {reason}")]
    InvalidPath {
        /// The path, as text.
        path: String,
        /// The rule that it breaks.
        reason: &'static str,
    },
    /// The name of a tag or a check breaks a rule.
    #[error("invalid {noun} name {name:?}: {reason}")]
    InvalidName {
        /// What is named: `tag` or `check`.
        noun: &'static str,
        /// The name.
        name: String,
        /// The rule that it breaks.
        reason: &'static str,
    },
    /// A branch name may not appear in a manifest.
    #[error("invalid branch name {branch:?}: {reason}")]
    InvalidBranch {
        /// The name.
        branch: String,
        /// The rule that it breaks.
        reason: &'static str,
    },
}

impl FormatError {
    /// Builds [`FormatError::Malformed`].
    pub fn malformed(field: &'static str, reason: impl ToString) -> Self {
        Self::Malformed {
            field,
            reason: reason.to_string(),
        }
    }

    /// Returns `actual` if it is at most `limit`, and [`FormatError::LimitExceeded`] otherwise.
    pub fn check_limit(field: &'static str, actual: u64, limit: usize) -> Result<usize, Self> {
        if actual > limit as u64 {
            return Err(Self::LimitExceeded {
                field,
                actual,
                limit: limit as u64,
            });
        }
        Ok(actual as usize)
    }
}
