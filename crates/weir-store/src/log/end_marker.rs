//! The file that records where the durable log ends. Without it, the loss of the last frames from both of their files
//! looks like a torn write.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{is_absence, read_unless_damaged};
use crate::disk::{Disk, DiskFile};
use crate::{LogPosition, StoreError};

/// The file with the position of the last durable entry, and a CRC-32 of that.
pub const END_MARKER_NAME: &str = "log-end";
const MARKER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MarkerState {
    Intact(LogPosition),
    /// The file is absent, short or zeros, as after a power loss during the first flush.
    Unwritten,
    /// Every read fails, or the checksum does, so the log may have been durable up to any position.
    Destroyed,
}

/// Overwrites the file after each flush.
#[derive(Debug)]
pub(crate) struct EndMarker {
    file: Mutex<Option<Arc<dyn DiskFile>>>,
    /// The file's state when the store was opened.
    initial_state: MarkerState,
    is_synced: bool,
}

impl EndMarker {
    /// Also returns a position up to which the log on `disk` has been durable, or 0 if none is recorded.
    pub(crate) fn read(
        disk: &dyn Disk,
        is_synced: bool,
    ) -> Result<(Arc<Self>, LogPosition), StoreError> {
        let initial_state = read_marker(disk)
            .map_err(|error| StoreError::from_io(format!("read {END_MARKER_NAME}"), &error))?;
        let marker = Self {
            file: Mutex::default(),
            initial_state,
            is_synced,
        };
        let position = marker.get_initial_position().unwrap_or(0);
        Ok((Arc::new(marker), position))
    }

    pub(crate) fn get_initial_position(&self) -> Option<LogPosition> {
        match self.initial_state {
            MarkerState::Intact(position) => Some(position),
            MarkerState::Unwritten | MarkerState::Destroyed => None,
        }
    }

    pub(crate) fn was_destroyed(&self) -> bool {
        self.initial_state == MarkerState::Destroyed
    }

    /// Advances the file to `position`, up to which a start takes the log as durable. The last process may have ended
    /// between a frame's fsync and [`EndMarker::record_position`].
    pub(crate) fn record_replay(&self, disk: &dyn Disk, position: LogPosition) -> io::Result<()> {
        if position <= self.get_initial_position().unwrap_or(0) {
            return Ok(());
        }
        let result = self.prepare_file(disk, position);
        match result.and_then(|()| self.write_position(position)) {
            // A store on a full disk still serves reads.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            result => result,
        }
    }

    /// Opens the file before a frame is written, so that a full disk fails no flush after its fsync. One that is
    /// absent or damaged is created with `position`.
    pub(super) fn prepare_file(&self, disk: &dyn Disk, position: LogPosition) -> io::Result<()> {
        let mut file = self.file.lock();
        if file.is_none() {
            *file = Some(if self.get_initial_position().is_some() {
                disk.open(END_MARKER_NAME)?
            } else {
                let file = disk.create(END_MARKER_NAME)?;
                file.write_all_at(&encode_marker(position), 0)?;
                disk.sync_directory()?;
                file
            });
        }
        Ok(())
    }

    /// Records that the log is durable up to `position`.
    pub(super) fn record_position(&self, position: LogPosition) -> Result<(), StoreError> {
        self.write_position(position)
            .map_err(|error| StoreError::Failed {
                reason: format!("cannot write {END_MARKER_NAME}: {error}"),
            })
    }

    fn write_position(&self, position: LogPosition) -> io::Result<()> {
        let file = self.file.lock().clone().expect("the file is prepared");
        file.write_all_at(&encode_marker(position), 0)?;
        if self.is_synced {
            file.sync_data()?;
        }
        Ok(())
    }
}

fn encode_marker(position: LogPosition) -> Vec<u8> {
    let bytes = position.to_le_bytes();
    [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
}

fn read_marker(disk: &dyn Disk) -> io::Result<MarkerState> {
    let mut bytes = [0; MARKER_BYTES];
    match read_unless_damaged(|| disk.open(END_MARKER_NAME)?.read_exact_at(&mut bytes, 0)) {
        Ok(Some(())) => {}
        Ok(None) => return Ok(MarkerState::Destroyed),
        Err(error) if is_absence(&error) => return Ok(MarkerState::Unwritten),
        Err(error) => return Err(error),
    }
    if bytes == [0; MARKER_BYTES] {
        return Ok(MarkerState::Unwritten);
    }
    // Two valid markers differ in more than two bits, so one flipped bit has one correction.
    let corrections = (0..8 * MARKER_BYTES).map(|bit_index| {
        let mut corrected = bytes;
        corrected[bit_index / 8] ^= 1 << (bit_index % 8);
        corrected
    });
    let position = [bytes]
        .into_iter()
        .chain(corrections)
        .find_map(decode_marker);
    Ok(position.map_or(MarkerState::Destroyed, MarkerState::Intact))
}

fn decode_marker(bytes: [u8; MARKER_BYTES]) -> Option<LogPosition> {
    let position = LogPosition::from_le_bytes(*bytes.first_chunk()?);
    (encode_marker(position) == bytes).then_some(position)
}
