//! The results of checks, such as a CI run, on single commits.

use serde::{Deserialize, Serialize};
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::{FormatError, validate_check_name};

use crate::codec::{read_choice, read_name};

/// How a check ended. The discriminants are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum CheckState {
    /// The commit may not land where the check is required.
    Failed = 0,
    /// The commit may land, as far as this check is concerned.
    Passed = 1,
}

/// One result of a check. The latest result of each name counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckResult {
    /// A name that [`validate_check_name`] accepts.
    pub name: String,
    /// How the check ended.
    pub state: CheckState,
    /// A random number that all copies of one request share, so that a delayed copy cannot replace a later result.
    pub nonce: u64,
    /// The name of the token that recorded the result. A hub sets it, whatever its client has sent.
    pub set_by: String,
    /// Seconds since the Unix epoch. The leader sets it.
    pub time: u64,
}

impl CheckResult {
    /// Returns a result to request.
    pub fn new(name: String, state: CheckState, nonce: u64) -> Result<Self, FormatError> {
        validate_check_name(&name)?;
        Ok(Self {
            name,
            state,
            nonce,
            set_by: String::new(),
            time: 0,
        })
    }

    /// Appends the encoding, which the wire and the ledger share.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.name.as_bytes());
        output.push(self.state as u8);
        output.extend_from_slice(&self.nonce.to_le_bytes());
        write_bytes(output, self.set_by.as_bytes());
        write_varint(output, self.time);
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let name = read_name(reader, "check name length")?;
        let state = read_choice(
            reader,
            "check state",
            &[CheckState::Failed, CheckState::Passed],
        )?;
        let nonce = u64::from_le_bytes(reader.read_array("nonce")?);
        Ok(Self {
            set_by: read_name(reader, "token name")?,
            time: reader.read_varint("check time")?,
            ..Self::new(name, state, nonce)?
        })
    }
}
