//! Frames: the checksummed unit of one flush. The log and the summary give a frame the same header.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use weir_format::FormatError;
use weir_format::codec::{Reader, write_varint};

use super::entry::{parse_summary, summarize_payload};
use super::{BatchSummary, Entry, Extent, FrameCopy, Segments};
use crate::disk::DiskFile;
use crate::{LogPosition, StoreError};

pub(super) const MAGIC: [u8; 4] = *b"\xf5WF1";
pub(super) const HEADER_BYTES: usize = 48;

/// One of the two files of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Log,
    Summary,
}

impl Part {
    pub(crate) const ALL: [Self; 2] = [Self::Log, Self::Summary];
}

/// The start of a frame, or the end of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LogCursor {
    pub segment: u32,
    /// The offset in each [`Part`].
    offsets: [u32; 2],
    /// The position of the last entry before the cursor.
    pub position: LogPosition,
}

impl LogCursor {
    pub(crate) const START: Self = Self::at_segment_start(1, 0);

    pub(crate) const fn at_segment_start(segment: u32, position: LogPosition) -> Self {
        Self {
            segment,
            offsets: [0, 0],
            position,
        }
    }

    pub(crate) fn get_offset(&self, part: Part) -> u32 {
        self.offsets[part as usize]
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        for number in [self.segment, self.offsets[0], self.offsets[1]] {
            output.put_u32_le(number);
        }
        write_varint(output, self.position);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let mut read_number = || reader.read_array("log cursor").map(u32::from_le_bytes);
        let (segment, offsets) = (read_number()?, [read_number()?, read_number()?]);
        Ok(Self {
            segment,
            offsets,
            position: reader.read_varint("log position")?,
        })
    }
}

/// A frame's address, and the length and checksum of its payload in each [`Part`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FrameHeader {
    pub start: LogCursor,
    entry_count: u32,
    lengths: [u32; 2],
    checksums: [u32; 2],
}

impl FrameHeader {
    /// Returns the cursor after the frame.
    pub(crate) fn get_end(&self) -> LogCursor {
        let offsets =
            Part::ALL.map(|part| self.start.get_offset(part) + self.get_extent(part).length);
        LogCursor {
            offsets,
            position: self.start.position + u64::from(self.entry_count),
            ..self.start
        }
    }

    /// Returns where the header and the payload are in `part`.
    pub(crate) fn get_extent(&self, part: Part) -> Extent {
        let length = HEADER_BYTES as u32 + self.lengths[part as usize];
        Extent {
            segment: self.start.segment,
            offset: self.start.get_offset(part),
            length,
        }
    }

    pub(super) fn get_checksum(&self, part: Part) -> u32 {
        self.checksums[part as usize]
    }

    /// Whether `bytes` are this frame's header and payload in `part`.
    pub(crate) fn matches(&self, part: Part, bytes: &[u8]) -> bool {
        bytes
            .strip_prefix(&self.encode())
            .is_some_and(|payload| crc32fast::hash(payload) == self.checksums[part as usize])
    }

    fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut output = &mut bytes[..];
        output.put_slice(&MAGIC);
        output.put_u32_le(self.start.segment);
        output.put_u64_le(self.start.position);
        output.put_u32_le(self.entry_count);
        for &number in [self.start.offsets, self.lengths, self.checksums].as_flattened() {
            output.put_u32_le(number);
        }
        let checksum = crc32fast::hash(&bytes[..HEADER_BYTES - 4]);
        bytes[HEADER_BYTES - 4..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Parses the header at the start of `bytes`, if it is valid and was written for `offset` in `part` of `segment`.
    pub(super) fn parse(bytes: &[u8], segment: u32, part: Part, offset: u64) -> Option<Self> {
        let bytes = bytes.get(..HEADER_BYTES)?;
        let mut input = &bytes[8..];
        let (position, entry_count) = (input.get_u64_le(), input.get_u32_le());
        let [offsets, lengths, checksums] =
            std::array::from_fn(|_| [input.get_u32_le(), input.get_u32_le()]);
        let header = Self {
            start: LogCursor {
                segment,
                offsets,
                position,
            },
            entry_count,
            lengths,
            checksums,
        };
        (u64::from(header.start.get_offset(part)) == offset && header.encode() == bytes)
            .then_some(header)
    }
}

/// A frame, as its summary describes it.
#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub header: FrameHeader,
    /// The header and the payload, as they are in the summary file.
    pub summary: Bytes,
}

impl Frame {
    /// Encodes `entries` as the frame at `start`. Also returns `bytes`, filled with the frame for the log file.
    pub(super) fn build(
        start: LogCursor,
        entries: &[Entry<Bytes>],
        mut bytes: Vec<u8>,
    ) -> (Self, Vec<u8>) {
        bytes.clear();
        // Doubling would take a buffer past the size up to which it is kept.
        bytes.reserve_exact(HEADER_BYTES + entries.iter().map(Entry::estimate_size).sum::<usize>());
        bytes.resize(HEADER_BYTES, 0);
        for entry in entries {
            entry.write_to(&mut bytes);
        }
        Self::seal(start, entries.len() as u32, bytes).expect("staged records were verified")
    }

    /// As [`Self::build`], with the entries of `copy`.
    pub(super) fn relocate(
        start: LogCursor,
        copy: &FrameCopy,
    ) -> Result<(Self, Vec<u8>), StoreError> {
        let entry_count = (copy.positions.end - copy.positions.start) as u32;
        Self::seal(start, entry_count, copy.bytes.to_vec()).map_err(make_format_error)
    }

    /// Writes the header over the start of `bytes`, whose rest is the payload.
    fn seal(
        start: LogCursor,
        entry_count: u32,
        bytes: Vec<u8>,
    ) -> Result<(Self, Vec<u8>), FormatError> {
        let bytes = Bytes::from(bytes);
        let summary = summarize(start, &bytes)?;
        let payloads = [&bytes[HEADER_BYTES..], &summary];
        let header = FrameHeader {
            start,
            entry_count,
            lengths: payloads.map(|payload| payload.len() as u32),
            checksums: payloads.map(crc32fast::hash),
        };
        let mut bytes = Vec::from(bytes);
        bytes[..HEADER_BYTES].copy_from_slice(&header.encode());
        Ok((Self::from_summary_payload(header, &summary), bytes))
    }

    /// Derives the summary again from `log_bytes`, which match `header`.
    pub(super) fn from_log_bytes(
        header: FrameHeader,
        log_bytes: &Bytes,
    ) -> Result<Self, StoreError> {
        Ok(Self::from_summary_payload(
            header,
            &summarize(header.start, log_bytes).map_err(make_format_error)?,
        ))
    }

    pub(crate) fn parse_entries(&self) -> Result<Vec<Entry<BatchSummary>>, StoreError> {
        let payload_offset = self.header.start.get_offset(Part::Summary) + HEADER_BYTES as u32;
        parse_summary(
            &self.summary.slice(HEADER_BYTES..),
            self.header.start.segment,
            payload_offset,
        )
        .map_err(make_format_error)
    }

    /// Writes the summary to its file, and returns the file. Only a durable frame may have a summary.
    pub(crate) fn write_summary(&self, segments: &Segments) -> io::Result<Arc<dyn DiskFile>> {
        let file = segments.open_or_create(self.header.start.segment, Part::Summary)?;
        file.write_all_at(
            &self.summary,
            self.header.start.get_offset(Part::Summary).into(),
        )?;
        Ok(file)
    }

    fn from_summary_payload(header: FrameHeader, payload: &[u8]) -> Self {
        Self {
            header,
            summary: [&header.encode(), payload].concat().into(),
        }
    }
}

fn summarize(start: LogCursor, log_bytes: &Bytes) -> Result<Vec<u8>, FormatError> {
    summarize_payload(
        &log_bytes.slice(HEADER_BYTES..),
        start.get_offset(Part::Log) + HEADER_BYTES as u32,
    )
}

fn make_format_error(error: FormatError) -> StoreError {
    StoreError::UnsupportedFormat {
        reason: format!("a log frame has a valid checksum and {error}"),
    }
}
