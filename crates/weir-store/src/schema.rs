//! The keys and values of the index's tables. Values are checksummed by their page, so decoding them cannot fail.

use std::sync::Arc;

use weir_format::codec::{Reader, write_bytes, write_signed, write_varint};
use weir_format::{FormatError, Id, Origin, Reference};

use crate::index::{Key, Value};
use crate::log::Extent;
use crate::{Head, LogPosition, ManifestInfo};

/// A timeline entry with more parents than this leaves them out, so that it fits a page.
const MAX_INDEXED_PARENT_COUNT: usize = 32;

fn decode<T>(bytes: &[u8], read: impl FnOnce(&mut Reader<'_>) -> Result<T, FormatError>) -> T {
    read(&mut Reader::new(bytes)).expect("a checksummed index entry is well formed")
}

/// Encodes `numbers` as varints.
pub(crate) fn encode_numbers(numbers: &[u64]) -> Value {
    thread_local!(static BUFFER: std::cell::RefCell<Vec<u8>> = const { std::cell::RefCell::new(Vec::new()) });
    BUFFER.with_borrow_mut(|buffer| {
        buffer.clear();
        for &number in numbers {
            write_varint(buffer, number);
        }
        Value::from_slice(buffer)
    })
}

/// Reverses [`encode_numbers`].
pub(crate) fn decode_numbers<const N: usize>(value: &[u8]) -> [u64; N] {
    decode(value, |reader| {
        let mut numbers = [0; N];
        for number in &mut numbers {
            *number = reader.read_varint("index value")?;
        }
        Ok(numbers)
    })
}

pub(crate) fn concatenate_key(parts: &[&[u8]]) -> Key {
    let mut key = Key::with_capacity(parts.iter().map(|part| part.len()).sum());
    for part in parts {
        key.extend_from_slice(part);
    }
    key
}

/// The key in the `Artifacts`, `Complete` and `Admins` tables.
pub(crate) fn make_reference_key(reference: Reference) -> Key {
    let mut bytes = [reference.kind as u8; 40];
    bytes[..32].copy_from_slice(&reference.id.0);
    Key::from_buf_and_len(bytes, 33)
}

pub(crate) fn parse_reference_key(key: &[u8]) -> Reference {
    decode(key, |reader| {
        Ok(Reference {
            id: reader.read_id("id")?,
            kind: reader.read_byte("kind")?.try_into()?,
        })
    })
}

/// Where an artifact's record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ArtifactLocation {
    pub extent: Extent,
    pub copy: Option<SummaryCopy>,
}

/// What the segment's summary file has of an artifact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SummaryCopy {
    Whole { offset: u32 },
    Outline { offset: u32, length: u32 },
}

impl ArtifactLocation {
    /// Returns the size of the record from which the gate takes the artifact's references.
    pub(crate) fn get_scanned_bytes(&self) -> u32 {
        match self.copy {
            Some(SummaryCopy::Outline { length, .. }) => length,
            Some(SummaryCopy::Whole { .. }) | None => self.extent.length,
        }
    }

    pub(crate) fn encode(&self) -> Value {
        let Extent {
            segment,
            offset,
            length,
        } = self.extent;
        let copy = match self.copy {
            None => 0,
            Some(SummaryCopy::Whole { offset }) => offset.into(),
            Some(SummaryCopy::Outline { offset, length }) => {
                u64::from(length) << 32 | u64::from(offset)
            }
        };
        encode_numbers(&[segment.into(), offset.into(), length.into(), copy])
    }

    pub(crate) fn decode(value: &[u8]) -> Self {
        let numbers @ [.., copy] = decode_numbers::<4>(value);
        let [segment, offset, length, copy_offset] = numbers.map(|number| number as u32);
        Self {
            extent: Extent {
                segment,
                offset,
                length,
            },
            copy: match (copy_offset, (copy >> 32) as u32) {
                (0, _) => None,
                (offset, 0) => Some(SummaryCopy::Whole { offset }),
                (offset, length) => Some(SummaryCopy::Outline { offset, length }),
            },
        }
    }
}

pub(crate) fn make_batch_key(origin: Origin, sequence: u64) -> Key {
    // The sequence number comes first, because a run's fences hold only the first eight bytes of a key.
    concatenate_key(&[&sequence.to_be_bytes(), &origin.0.to_be_bytes()])
}

pub(crate) fn parse_batch_key(key: &[u8]) -> (Origin, u64) {
    decode(key, |reader| {
        let sequence = u64::from_be_bytes(reader.read_array("sequence number")?);
        Ok((
            Origin(u64::from_be_bytes(reader.read_array("origin")?)),
            sequence,
        ))
    })
}

/// Where a batch's body is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchLocation {
    pub position: LogPosition,
    pub extent: Extent,
    pub checksum: u32,
    /// Whether its entry lists blobs that the body leaves out.
    pub is_partial: bool,
}

impl BatchLocation {
    pub(crate) fn encode(&self) -> Value {
        let Extent {
            segment,
            offset,
            length,
        } = self.extent;
        encode_numbers(&[
            self.position,
            segment.into(),
            offset.into(),
            length.into(),
            u64::from(self.checksum) | u64::from(self.is_partial) << 32,
        ])
    }

    pub(crate) fn decode(value: &[u8]) -> Self {
        let [position, numbers @ ..] = decode_numbers::<5>(value);
        let [segment, offset, length, checksum] = numbers.map(|number| number as u32);
        Self {
            position,
            extent: Extent {
                segment,
                offset,
                length,
            },
            checksum,
            is_partial: numbers[3] >> 32 != 0,
        }
    }
}

/// Returns the name of the token that follows the location in a value of the `Batches` table.
pub(crate) fn decode_batch_pusher(value: &[u8]) -> Option<Arc<str>> {
    let name = &value[BatchLocation::decode(value).encode().len()..];
    (!name.is_empty()).then(|| String::from_utf8_lossy(name).into())
}

pub(crate) fn make_timeline_key(ordinal: u64) -> Key {
    Key::from_slice(&ordinal.to_be_bytes())
}

pub(crate) fn encode_manifest_info(info: &ManifestInfo) -> Value {
    let has_parents = info.parents.len() <= MAX_INDEXED_PARENT_COUNT;
    let mut value = Vec::with_capacity(96 + info.branch.len());
    value.extend_from_slice(&info.id.0);
    value.extend_from_slice(&info.timeline_checksum.to_le_bytes());
    value.push(
        u8::from(info.closed)
            | u8::from(info.has_complete_history) << 1
            | u8::from(has_parents) << 2
            | u8::from(info.timeline_hash.is_some()) << 3,
    );
    value.extend(info.timeline_hash.iter().flatten());
    write_varint(&mut value, info.generation);
    write_signed(&mut value, info.time_microseconds);
    write_bytes(&mut value, info.branch.as_bytes());
    if has_parents {
        for parent in &info.parents {
            value.extend_from_slice(&parent.0);
        }
    }
    value.into()
}

/// Also returns whether the entry has the parents. If not, the caller reads them from the manifest.
pub(crate) fn decode_manifest_info(key: &[u8], value: &[u8]) -> (ManifestInfo, bool) {
    decode(value, |reader| {
        let id = reader.read_id("id")?;
        let timeline_checksum = u64::from_le_bytes(reader.read_array("timeline checksum")?);
        let flags = reader.read_byte("flags")?;
        let info = ManifestInfo {
            id,
            ordinal: u64::from_be_bytes(Reader::new(key).read_array("ordinal")?),
            timeline_checksum,
            timeline_hash: (flags & 8 != 0)
                .then(|| reader.read_array("timeline hash"))
                .transpose()?,
            closed: flags & 1 != 0,
            has_complete_history: flags & 2 != 0,
            generation: reader.read_varint("generation")?,
            time_microseconds: reader.read_signed("time")?,
            branch: reader.read_text("branch", usize::MAX)?.to_owned(),
            parents: reader
                .get_remaining()
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(Id)
                .collect(),
        };
        Ok((info, flags & 4 != 0))
    })
}

/// Starts the key of a closed head, so that a scan of open heads passes over none. UTF-8 never has this byte.
pub(crate) const CLOSED_HEAD_PREFIX: &[u8] = &[0xfe];

/// Sorts open heads before closed ones, and each kind by branch, then by descending time and id.
pub(crate) fn make_head_key(info: &ManifestInfo) -> Key {
    let open_key = make_open_head_key(info);
    if info.closed {
        concatenate_key(&[CLOSED_HEAD_PREFIX, &open_key])
    } else {
        open_key
    }
}

/// The key that the manifest would have as an open head. A branch name has no NUL.
pub(crate) fn make_open_head_key(info: &ManifestInfo) -> Key {
    let time = (info.time_microseconds ^ i64::MAX).to_be_bytes();
    concatenate_key(&[
        info.branch.as_bytes(),
        &[0],
        &time,
        &info.id.0.map(|byte| !byte),
    ])
}

pub(crate) fn encode_head_value(closed: bool) -> Value {
    Value::from_slice(&[closed.into()])
}

pub(crate) fn decode_head(key: &[u8], value: &[u8]) -> Head {
    let key = key.strip_prefix(CLOSED_HEAD_PREFIX).unwrap_or(key);
    let (branch, suffix) = key.split_at(key.len() - 41);
    decode(&suffix[1..], |reader| {
        Ok(Head {
            time_microseconds: i64::from_be_bytes(reader.read_array("time")?) ^ i64::MAX,
            id: Id(reader.read_id("id")?.0.map(|byte| !byte)),
            branch: String::from_utf8_lossy(branch).into_owned(),
            closed: value == [1],
        })
    })
}

/// Returns the lowest and the highest id that start with the hexadecimal digits `prefix`.
pub(crate) fn parse_id_prefix(prefix: &str) -> Option<[Id; 2]> {
    let first = format!("{prefix:0<64}").parse().ok()?;
    let last = format!("{prefix:f<64}").parse().ok()?;
    Some([first, last])
}

/// A key of the `Scope` table.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ScopeKey<'a> {
    ParentExemption {
        manifest: Id,
        parent: Id,
    },
    /// The value is [`ScopeKey::SUPPRESSED`], [`ScopeKey::RETIRED`] or, once the head is restored, empty.
    HeadSuppression(Id),
    /// The value is the name of the token that first pushed the manifest.
    Pusher(Id),
    /// The value is the sequence number of the last write of the outbox `origin` that has the manifest `id`.
    OutboxWrite {
        id: Id,
        origin: Origin,
    },
    /// A visible manifest on `branch` has the parent `id`, which was not a head at that time.
    Child {
        id: Id,
        branch: &'a str,
    },
    /// A git commit's id, padded with zeros. The value is the lowest visible manifest that was imported from it.
    GitCommit(Id),
    /// The hexadecimal id of a git commit whose manifest has no parent.
    GitRoot(&'a str),
}

impl ScopeKey<'_> {
    pub(crate) const SUPPRESSED: &'static [u8] = &[1];
    pub(crate) const RETIRED: &'static [u8] = &[2];

    pub(crate) fn encode(self) -> Key {
        match self {
            Self::ParentExemption { manifest, parent } => {
                concatenate_key(&[&manifest.0, &[0], &parent.0])
            }
            Self::HeadSuppression(id) => concatenate_key(&[&id.0, &[1]]),
            Self::Pusher(id) => concatenate_key(&[&id.0, &[3]]),
            Self::OutboxWrite { id, origin } => {
                concatenate_key(&[&id.0, &[4], &origin.0.to_be_bytes()])
            }
            Self::GitCommit(padded_id) => concatenate_key(&[&padded_id.0, &[16]]),
            Self::GitRoot(git_id) => concatenate_key(&[&[0; 32], &[17], git_id.as_bytes()]),
            Self::Child { id, branch } => concatenate_key(&[&id.0, &[2], branch.as_bytes()]),
        }
    }
}
