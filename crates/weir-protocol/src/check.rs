//! The results of checks, such as a CI run, on single commits.

use serde::{Deserialize, Serialize};
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_CHECK_MESSAGE_BYTES, MAX_CHECK_URL_BYTES};
use weir_format::{FormatError, validate_check_name};

use crate::codec::{read_choice, read_name};

/// Takes the place of the state in a result that 0.5.0 cannot decode. The state, the message and the URL follow.
const DETAILS_TAG: u8 = 2;

/// The state of a check. The discriminants are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum CheckState {
    /// The commit may not land where the check is required.
    Failed = 0,
    /// The commit may land, as far as this check is concerned.
    Passed = 1,
    /// The check has begun. A landing treats that as no result.
    Pending = 2,
}

/// One result of a check. The latest result of each name counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckResult {
    /// A name that [`validate_check_name`] accepts.
    pub name: String,
    /// The state of the check.
    pub state: CheckState,
    /// The reason for the state. It is not empty.
    pub message: Option<String>,
    /// Where to read more. It is not empty, and may be any text.
    pub url: Option<String>,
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
            message: None,
            url: None,
            nonce,
            set_by: String::new(),
            time: 0,
        })
    }

    /// Sets the message and the URL. An empty one is left out.
    pub fn with_details(mut self, message: &str, url: &str) -> Result<Self, FormatError> {
        let length = message.len() as u64;
        FormatError::check_limit("check message length", length, MAX_CHECK_MESSAGE_BYTES)?;
        FormatError::check_limit("check URL length", url.len() as u64, MAX_CHECK_URL_BYTES)?;
        [self.message, self.url] =
            [message, url].map(|text| (!text.is_empty()).then(|| text.into()));
        Ok(self)
    }

    /// Returns the size of the message and the URL.
    pub fn count_detail_bytes(&self) -> usize {
        self.message.iter().chain(&self.url).map(String::len).sum()
    }

    /// Whether the result has anything that 0.5.0 cannot decode.
    pub(crate) fn has_details(&self) -> bool {
        self.state == CheckState::Pending || self.count_detail_bytes() > 0
    }

    /// Appends the encoding, which the wire and the ledger share.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.name.as_bytes());
        if self.has_details() {
            output.extend([DETAILS_TAG, self.state as u8]);
            for text in [&self.message, &self.url] {
                write_bytes(output, text.as_deref().unwrap_or_default().as_bytes());
            }
        } else {
            output.push(self.state as u8);
        }
        output.extend_from_slice(&self.nonce.to_le_bytes());
        write_bytes(output, self.set_by.as_bytes());
        write_varint(output, self.time);
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let name = read_name(reader, "check name length")?;
        let states = [CheckState::Failed, CheckState::Passed, CheckState::Pending];
        let (mut message, mut url) = ("", "");
        let mut state = read_choice(reader, "check state", &states)?;
        if state as u8 == DETAILS_TAG {
            state = read_choice(reader, "check state", &states)?;
            message = reader.read_text("check message length", MAX_CHECK_MESSAGE_BYTES)?;
            url = reader.read_text("check URL length", MAX_CHECK_URL_BYTES)?;
        }
        let nonce = u64::from_le_bytes(reader.read_array("nonce")?);
        Ok(Self {
            set_by: read_name(reader, "token name")?,
            time: reader.read_varint("check time")?,
            ..Self::new(name, state, nonce)?.with_details(message, url)?
        })
    }
}
