//! Origin streams: numbered batches of records, and the version vectors that say which ones a node holds.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{Reader, write_varint};
use crate::{FormatError, Record, encode_records, parse_records};

/// The class of traffic of a stream. Lanes use separate connections, so bulk data never delays a small push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lane {
    /// Small pushes and all control messages.
    Small = 0,
    /// Large pushes.
    Bulk = 1,
}

impl Lane {
    /// Both lanes, in the order of a [`PerLane`].
    pub const ALL: PerLane<Self> = [Self::Small, Self::Bulk];
}

/// One value for each lane, indexed by [`Lane`].
pub type PerLane<T> = [T; 2];

impl<T> std::ops::Index<Lane> for PerLane<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self[lane as usize]
    }
}

impl<T> std::ops::IndexMut<Lane> for PerLane<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self[lane as usize]
    }
}

/// The name of a stream. Each start of a hub draws new ones (I6), so a sequence number is never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin(pub u64);

impl Origin {
    /// Unnumbered batches that stay on one node, such as repairs.
    pub const LOCAL: Self = Self(0);
    /// A leaf's own commits.
    pub const OUTBOX: Self = Self(2);
    const REPLICATED_BIT: u64 = 1 << 63;

    /// Makes a replicated origin of `lane` from 62 of `random_bits`.
    pub fn from_random(random_bits: u64, lane: Lane) -> Self {
        Self(Self::REPLICATED_BIT | (random_bits & !1) | lane as u64)
    }

    /// The lane that the stream travels in.
    pub fn lane(self) -> Lane {
        if self.0 & 1 == 0 {
            Lane::Small
        } else {
            Lane::Bulk
        }
    }

    /// Whether the stream is a hub's, and so belongs in version vectors.
    pub fn is_replicated(self) -> bool {
        self.0 & Self::REPLICATED_BIT != 0
    }

    /// Appends the origin as eight little-endian bytes.
    pub fn write_to(self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.0.to_le_bytes());
    }

    /// Reads what [`Origin::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        reader
            .read_array("origin")
            .map(|bytes| Self(u64::from_le_bytes(bytes)))
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A group of records at one position of a stream. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The stream that the batch belongs to.
    pub origin: Origin,
    /// Counts from 1 in each stream. It is 0 for [`Origin::LOCAL`].
    pub sequence: u64,
    /// The text of the records' [`Pusher`]. It is `None` for records that a hub fetched or
    /// wrote itself, and for a batch that 0.3.0 stored.
    pub pushed_by: Option<std::sync::Arc<str>>,
    /// The concatenated records, unverified.
    pub body: Bytes,
}

/// Who pushed a batch. Of several pushers of one manifest, the least is the first. Its text is `TOKEN[/TIME[/REVOCATIONS]]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pusher<'a> {
    /// The clock of the hub that took the push, in Unix seconds. It is 0 for a landing, and in the batches of 0.4.0.
    pub unix_time: u64,
    /// The name of the token, which the text has escaped. It is empty in the batch of a tip log entry without a new artifact.
    pub token_name: Cow<'a, str>,
    /// How many earlier tokens of that name had been revoked. The token is revoked if more are now.
    pub revocation_count: u64,
}

impl<'a> Pusher<'a> {
    /// The greatest length of the text.
    pub const MAX_BYTES: usize = crate::limits::MAX_NAME_BYTES + 2 * "/18446744073709551615".len();
    /// The time of a confined token that has only supplied a fetched manifest. Its limits apply to that manifest, and
    /// every token that has pushed it comes first.
    pub const SUPPLIER_TIME: u64 = u64::MAX;

    /// Whether the token has only supplied the manifest, which another may have made.
    pub fn is_supplier(&self) -> bool {
        self.unix_time == Self::SUPPLIER_TIME
    }

    /// Returns `token_name` as it stands before a slash in a pusher's or a sender's text. A space, which no name has,
    /// replaces the slash of an issued token, so that every release finds the end of the name.
    pub fn escape_name(token_name: &str) -> Cow<'_, str> {
        replace_character(token_name, '/', " ")
    }

    /// Returns the token's name with which `text`, a pusher's or a sender's, begins.
    pub fn parse_name(text: &str) -> Cow<'_, str> {
        replace_character(
            text.split_once('/').map_or(text, |(name, _)| name),
            ' ',
            "/",
        )
    }

    /// Reads the text of a pusher.
    pub fn parse(text: &'a str) -> Self {
        let parse_parts = || {
            let (name, numbers) = text.split_once('/')?;
            let (time, count) = numbers.split_once('/').unwrap_or((numbers, "0"));
            Some((name, time.parse().ok()?, count.parse().ok()?))
        };
        let (token_name, unix_time, revocation_count) = parse_parts().unwrap_or((text, 0, 0));
        Self {
            unix_time,
            token_name: replace_character(token_name, ' ', "/"),
            revocation_count,
        }
    }
}

fn replace_character<'a>(text: &'a str, old: char, new: &str) -> Cow<'a, str> {
    if text.contains(old) {
        text.replace(old, new).into()
    } else {
        text.into()
    }
}

impl std::fmt::Display for Pusher<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{}/{}",
            Self::escape_name(&self.token_name),
            self.unix_time
        )?;
        if self.revocation_count > 0 {
            write!(formatter, "/{}", self.revocation_count)?;
        }
        Ok(())
    }
}

impl Batch {
    /// Encodes `records` as the body.
    pub fn from_records(origin: Origin, sequence: u64, records: &[Record]) -> Self {
        Self {
            origin,
            sequence,
            pushed_by: None,
            body: encode_records(records),
        }
    }

    /// Splits the body into its records, without copying payloads.
    pub fn parse_records(&self) -> Result<Vec<Record>, FormatError> {
        parse_records(self.body.clone())
    }
}

/// For each origin, the last sequence number of a contiguous prefix of its stream. An absent origin is at 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionVector(BTreeMap<Origin, u64>);

impl VersionVector {
    /// Returns the last sequence number of `origin`.
    pub fn get(&self, origin: Origin) -> u64 {
        self.0.get(&origin).copied().unwrap_or(0)
    }

    /// Raises `origin` to `sequence`, and returns whether it was lower.
    pub fn advance(&mut self, origin: Origin, sequence: u64) -> bool {
        let is_lower = self.get(origin) < sequence;
        if is_lower {
            self.0.insert(origin, sequence);
        }
        is_lower
    }

    /// Raises every origin to its position in `other`, and returns whether any was lower.
    pub fn merge(&mut self, other: &Self) -> bool {
        other.iter().fold(false, |is_changed, (origin, sequence)| {
            self.advance(origin, sequence) | is_changed
        })
    }

    /// Whether this vector is at or past `other` in every origin.
    pub fn includes(&self, other: &Self) -> bool {
        other
            .iter()
            .all(|(origin, sequence)| self.get(origin) >= sequence)
    }

    /// Returns the batches that both vectors have.
    pub fn intersect(&self, other: &Self) -> Self {
        self.iter()
            .map(|(origin, sequence)| (origin, sequence.min(other.get(origin))))
            .collect()
    }

    /// Returns the entries that are past those of `other`.
    pub fn get_changes_since(&self, other: &Self) -> Self {
        self.iter()
            .filter(|&(origin, sequence)| sequence > other.get(origin))
            .collect()
    }

    /// Returns how many batches this vector has that `other` lacks.
    pub fn count_batches_ahead_of(&self, other: &Self) -> u64 {
        self.iter()
            .map(|(origin, sequence)| sequence.saturating_sub(other.get(origin)))
            .fold(0, u64::saturating_add)
    }

    /// The origins past 0, in order, with their last sequence numbers.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Origin, u64)> + Clone + '_ {
        self.0.iter().map(|(&origin, &sequence)| (origin, sequence))
    }

    /// Whether every origin is at 0.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Appends the entry count, then each origin and sequence number.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_varint(output, self.0.len() as u64);
        for (origin, sequence) in self.iter() {
            origin.write_to(output);
            write_varint(output, sequence);
        }
    }

    /// Reads what [`VersionVector::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let origin_count = reader.read_count("origin count", usize::MAX)?;
        (0..origin_count)
            .map(|_| {
                Ok((
                    Origin::read_from(reader)?,
                    reader.read_varint("sequence number")?,
                ))
            })
            .collect()
    }
}

impl FromIterator<(Origin, u64)> for VersionVector {
    fn from_iter<T: IntoIterator<Item = (Origin, u64)>>(entries: T) -> Self {
        let mut vector = Self::default();
        for (origin, sequence) in entries {
            vector.advance(origin, sequence);
        }
        vector
    }
}
