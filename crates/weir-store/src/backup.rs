//! Online backup. The log before a cursor never changes, so a copy of it is consistent without any lock.

use std::io;

use weir_format::VersionVector;

use crate::disk::Disk;
use crate::format_file::write_format;
use crate::log::{LogCursor, Part};
use crate::{Store, StoreError};

const COPY_BLOCK_BYTES: u64 = 4 << 20;

impl Store {
    /// Copies the durable log to the empty `destination`, and returns the copy's vector. The copy opens as a store,
    /// which rebuilds its index; an interrupted copy does not open.
    pub fn write_backup(&self, destination: &dyn Disk) -> Result<VersionVector, StoreError> {
        let (end, mut vector) = {
            let ledger = &self.shared.state.read().ledger;
            (ledger.cursor, ledger.streams.clone())
        };
        vector.set(weir_format::Origin::OUTBOX, 0);
        self.copy_log(end, destination).map_err(|error| StoreError::from_io("write a backup", &error))?;
        write_format(destination)?;
        Ok(vector)
    }

    fn copy_log(&self, end: LogCursor, destination: &dyn Disk) -> io::Result<()> {
        if let Some(name) = destination.list()?.first() {
            return Err(io::Error::other(format!("the destination is not empty: it has the file {name:?}")));
        }
        let segments = &self.shared.segments;
        let mut buffer = vec![0; COPY_BLOCK_BYTES as usize];
        for &segment in segments.list()?.range(..=end.segment) {
            for part in Part::ALL {
                let source = match segments.open(segment, part) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    result => result?,
                };
                let limit = if segment == end.segment { end.get_offset(part).into() } else { u64::MAX };
                let size = source.get_size()?.min(limit);
                let copy = destination.create(&part.format_name(segment))?;
                for offset in (0..size).step_by(buffer.len()) {
                    let block = &mut buffer[..(size - offset).min(COPY_BLOCK_BYTES) as usize];
                    source.read_exact_at(block, offset)?;
                    copy.write_all_at(block, offset)?;
                    // Small syncs keep the live log's fsync from queueing behind the copy.
                    copy.sync_data()?;
                }
            }
        }
        destination.sync_directory()
    }
}
