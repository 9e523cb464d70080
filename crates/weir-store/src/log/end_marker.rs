//! The file that records where the durable log ends. Without it, the loss of the last frames from both of their files
//! looks like a torn write.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::is_media_error;
use crate::disk::{Disk, DiskFile};
use crate::{LogPosition, StoreError};

/// The file with the position of the last durable entry, and a CRC-32 of that.
pub const END_MARKER_NAME: &str = "log-end";
const MARKER_BYTES: usize = 12;

/// Overwrites the file after each flush.
#[derive(Debug)]
pub(crate) struct EndMarker {
    file: Mutex<Option<Arc<dyn DiskFile>>>,
    /// Whether the file was intact when the store was opened.
    was_intact: bool,
    is_synced: bool,
}

impl EndMarker {
    /// Also returns a position up to which the log on `disk` has been durable, or 0 if none is recorded.
    pub(crate) fn read(
        disk: &dyn Disk,
        is_synced: bool,
    ) -> Result<(Arc<Self>, LogPosition), StoreError> {
        let position = read_marker(disk)
            .map_err(|error| StoreError::from_io(format!("read {END_MARKER_NAME}"), &error))?;
        let marker = Self {
            file: Mutex::default(),
            was_intact: position.is_some(),
            is_synced,
        };
        Ok((Arc::new(marker), position.unwrap_or(0)))
    }

    /// Opens the file before a frame is written, so that a full disk fails no flush after its fsync. One that is
    /// absent or damaged is created with `position`.
    pub(super) fn prepare_file(&self, disk: &dyn Disk, position: LogPosition) -> io::Result<()> {
        let mut file = self.file.lock();
        if file.is_none() {
            *file = Some(if self.was_intact {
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
        let file = self.file.lock().clone().expect("the file is prepared");
        let mut result = file.write_all_at(&encode_marker(position), 0);
        if self.is_synced {
            result = result.and_then(|()| file.sync_data());
        }
        result.map_err(|error| StoreError::Failed {
            reason: format!("cannot write {END_MARKER_NAME}: {error}"),
        })
    }
}

fn encode_marker(position: LogPosition) -> Vec<u8> {
    let bytes = position.to_le_bytes();
    [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
}

/// Returns `None` if the file is absent or damaged.
fn read_marker(disk: &dyn Disk) -> io::Result<Option<LogPosition>> {
    let mut bytes = [0; MARKER_BYTES];
    match disk
        .open(END_MARKER_NAME)
        .and_then(|file| file.read_exact_at(&mut bytes, 0))
    {
        Err(error) if is_media_error(&error) => return Ok(None),
        result => result?,
    }
    let position = bytes.first_chunk().copied().map(LogPosition::from_le_bytes);
    Ok(position.filter(|&position| encode_marker(position) == bytes))
}
