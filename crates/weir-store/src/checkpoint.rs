//! The checkpoint file: the runs of the index, and all other derived state, as of one log cursor.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes, write_reference, write_varint};
use weir_format::{FormatError, Id, Reference, VersionVector};

use crate::disk::Disk;
use crate::log::{Extent, LogCursor, Part, is_absence};
use crate::set_hash::SetHash;
use crate::{Store, StoreError};

pub(crate) const CHECKPOINT_NAME: &str = "checkpoint";
pub(crate) const TEMPORARY_CHECKPOINT_NAME: &str = "checkpoint.new";
/// Change it with the encoding of the index or of this file. An index of another version is rebuilt from the log.
const PREAMBLE: &[u8] = b"weir index 3\n";
/// The version of release 0.4.0, which lacks the hash of the visible set.
const VERSION_2_PREAMBLE: &[u8] = b"weir index 2\n";
/// The version of releases up to 0.3.0, which a start upgrades in place.
const VERSION_1_PREAMBLE: &[u8] = b"weir index 1\n";

/// What [`Store::probe_device`] found on a device that answers reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeOutcome {
    /// The checkpoint is readable or absent.
    Readable,
    /// The log is readable, but the checkpoint is not and should be replaced.
    UnreadableCheckpoint,
}

impl Store {
    /// Reads one byte from the device, past the page cache, so it blocks or fails if the device does. The byte is
    /// the checkpoint's, which no other read needs in the cache. A store without a checkpoint passes. If that read
    /// fails, one of the log's first byte tells a bad sector from a failed device.
    pub fn probe_device(&self) -> Result<ProbeOutcome, StoreError> {
        let read_first_byte = |name: &str| {
            let file = self.shared.segments.disk.open(name)?;
            file.read_uncached_at(&mut [0], 0)
        };
        match read_first_byte(CHECKPOINT_NAME) {
            Err(error) if !is_absence(&error) => {
                read_first_byte(&Part::Log.format_name(LogCursor::START.segment))
                    .map(|()| ProbeOutcome::UnreadableCheckpoint)
                    .map_err(|_| StoreError::from_io("read the checkpoint or the log", &error))
            }
            _ => Ok(ProbeOutcome::Readable),
        }
    }
}

/// The small derived state that is not in the index's tables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CheckpointState {
    /// The end of the last published frame.
    pub cursor: LogCursor,
    /// The last durable sequence number of each replicated origin, and of the outbox.
    pub streams: VersionVector,
    pub notes: BTreeMap<String, Bytes>,
    pub visible: VisibleTotals,
    /// `None` until the checkpoint of an earlier release is upgraded.
    pub visible_hash: Option<SetHash>,
    pub blob_count: u64,
    pub manifest_count: u64,
    pub log_bytes: u64,
    pub summary_bytes: u64,
    pub scope_record_count: u64,
    pub scrub_pass_count: u64,
    pub scrub_cursor: LogCursor,
    /// For each segment, the least size of its log file that holds every record in use.
    pub segment_sizes: BTreeMap<u32, u32>,
}

/// Sums over the visible set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct VisibleTotals {
    pub count: u64,
    pub head_count: u64,
    pub timeline_checksum: u64,
    pub digest: [u8; 32],
}

impl VisibleTotals {
    pub(crate) fn add_manifest(&mut self, id: Id) {
        self.count += 1;
        self.timeline_checksum = self.timeline_checksum.wrapping_add(id.get_prefix());
        let mut carry = false;
        for (byte, addend) in self.digest.iter_mut().zip(id.0).rev() {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
    }
}

impl Default for CheckpointState {
    fn default() -> Self {
        Self {
            cursor: LogCursor::START,
            streams: VersionVector::default(),
            notes: BTreeMap::new(),
            visible: VisibleTotals::default(),
            visible_hash: Some(SetHash::default()),
            blob_count: 0,
            manifest_count: 0,
            log_bytes: 0,
            summary_bytes: 0,
            scope_record_count: 0,
            scrub_pass_count: 0,
            scrub_cursor: LogCursor::START,
            segment_sizes: BTreeMap::new(),
        }
    }
}

impl CheckpointState {
    /// Records that the log file of a segment must contain `extent`.
    pub(crate) fn require_extent(&mut self, extent: Extent) {
        let size_bytes = self.segment_sizes.entry(extent.segment).or_default();
        *size_bytes = extent.get_end().max(*size_bytes);
    }

    fn get_counters(&mut self) -> [&mut u64; 9] {
        [
            &mut self.visible.count,
            &mut self.visible.head_count,
            &mut self.visible.timeline_checksum,
            &mut self.blob_count,
            &mut self.manifest_count,
            &mut self.log_bytes,
            &mut self.summary_bytes,
            &mut self.scope_record_count,
            &mut self.scrub_pass_count,
        ]
    }

    fn write_to(mut self, output: &mut Vec<u8>) {
        self.cursor.write_to(output);
        self.scrub_cursor.write_to(output);
        self.streams.write_to(output);
        for counter in self.get_counters() {
            write_varint(output, *counter);
        }
        output.extend_from_slice(&self.visible.digest);
        write_varint(output, self.notes.len() as u64);
        for (key, value) in &self.notes {
            write_bytes(output, key.as_bytes());
            write_bytes(output, value);
        }
        write_varint(output, self.segment_sizes.len() as u64);
        for (&segment, &size_bytes) in &self.segment_sizes {
            write_varint(output, segment.into());
            write_varint(output, size_bytes.into());
        }
        output.extend_from_slice(&*self.visible_hash.expect("the index is upgraded").0);
    }

    fn read_from(reader: &mut Reader<'_>, preamble: &[u8]) -> Result<Self, FormatError> {
        let mut checkpoint_state = Self {
            cursor: LogCursor::read_from(reader)?,
            scrub_cursor: LogCursor::read_from(reader)?,
            streams: VersionVector::read_from(reader)?,
            ..Self::default()
        };
        for counter in checkpoint_state.get_counters() {
            *counter = reader.read_varint("counter")?;
        }
        checkpoint_state.visible.digest = reader.read_array("digest")?;
        for _ in 0..reader.read_count("note count", usize::MAX)? {
            let key = reader.read_text("note key", usize::MAX)?.to_owned();
            checkpoint_state.notes.insert(
                key,
                Bytes::copy_from_slice(reader.read_bytes("note value", usize::MAX)?),
            );
        }
        if preamble != VERSION_1_PREAMBLE {
            for _ in 0..reader.read_count("segment count", usize::MAX)? {
                let segment = reader.read_varint("segment number")? as u32;
                let size_bytes = reader.read_varint("segment size")? as u32;
                checkpoint_state.segment_sizes.insert(segment, size_bytes);
            }
        }
        checkpoint_state.visible_hash = match preamble {
            PREAMBLE => Some(SetHash(Box::new(reader.read_array("visible hash")?))),
            _ => None,
        };
        Ok(checkpoint_state)
    }
}

/// The content of the checkpoint file.
#[derive(Debug, Default)]
pub(crate) struct Checkpoint {
    pub checkpoint_state: CheckpointState,
    /// Oldest first.
    pub run_numbers: Vec<u64>,
    pub damaged: Vec<Reference>,
    pub gate_snapshot: Vec<u8>,
    /// Whether it lacks the segment sizes, and its runs have closed heads among the open ones.
    pub is_version_1: bool,
}

impl Checkpoint {
    /// Returns `None` if the file is absent, unreadable, damaged or of another version.
    pub(crate) fn read(disk: &dyn Disk) -> Option<Self> {
        let file = disk.open(CHECKPOINT_NAME).ok()?;
        let mut bytes = vec![0; file.get_size().ok()? as usize];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let (content, checksum) = bytes.split_last_chunk()?;
        if crc32fast::hash(content) != u32::from_le_bytes(*checksum) {
            return None;
        }
        let (preamble, body) = content.split_at_checked(PREAMBLE.len())?;
        if ![PREAMBLE, VERSION_2_PREAMBLE, VERSION_1_PREAMBLE].contains(&preamble) {
            return None;
        }
        Self::decode(&mut Reader::new(body), preamble).ok()
    }

    /// Atomically replaces the file. Everything that it refers to must be synced, but for directory entries.
    pub(crate) fn write(self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.create(TEMPORARY_CHECKPOINT_NAME)?;
        file.write_all_at(&self.encode(), 0)?;
        file.sync_data()?;
        // One directory sync is enough: if the rename outlives a run's entry, the index is rebuilt.
        disk.rename(TEMPORARY_CHECKPOINT_NAME, CHECKPOINT_NAME)?;
        disk.sync_directory()
    }

    fn encode(self) -> Vec<u8> {
        let mut output = PREAMBLE.to_vec();
        self.checkpoint_state.write_to(&mut output);
        write_varint(&mut output, self.run_numbers.len() as u64);
        for &number in &self.run_numbers {
            write_varint(&mut output, number);
        }
        write_varint(&mut output, self.damaged.len() as u64);
        for &reference in &self.damaged {
            write_reference(&mut output, reference);
        }
        output.extend_from_slice(&self.gate_snapshot);
        output.extend_from_slice(&crc32fast::hash(&output).to_le_bytes());
        output
    }

    fn decode(reader: &mut Reader<'_>, preamble: &[u8]) -> Result<Self, FormatError> {
        let checkpoint_state = CheckpointState::read_from(reader, preamble)?;
        let run_count = reader.read_count("run count", usize::MAX)?;
        let run_numbers = (0..run_count)
            .map(|_| reader.read_varint("run number"))
            .collect::<Result<_, _>>()?;
        let damaged_count = reader.read_count("damaged count", usize::MAX)?;
        let damaged = (0..damaged_count)
            .map(|_| reader.read_reference("damaged"))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            checkpoint_state,
            run_numbers,
            damaged,
            gate_snapshot: reader.get_remaining().to_vec(),
            is_version_1: preamble == VERSION_1_PREAMBLE,
        })
    }
}
