//! The node table on disk: a header, and then one frame for each transaction.
//!
//! The header holds a length up to which the file has been fsynced. An invalid frame after that is the normal result
//! of a crash, and one before it is damage.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::FallocateFlags;
use weir_format::codec::Reader;
use weir_os::files::{replace_file, sync_directory, unshare_files};

use super::nodes::Operation;
use crate::frame::{encode_frame, read_frame};
use crate::mount::CONTROL_SOCKET;

const FILE_NAME: &str = "nodes";
/// It doubles as the format version: another version fails the checksum.
const CHECKSUM_SEED: u64 = u64::from_le_bytes(*b"WEIRMNT1");
const HEADER_BYTES: u64 = 24;
/// This much is allocated beyond the end, so that files can be deleted on a full disk.
const RESERVED_BYTES: u64 = 1 << 20;

pub(super) struct NodeLog {
    directory: PathBuf,
    file: Arc<File>,
    length: u64,
    synced_length: u64,
    allocated_length: u64,
    last_checksum: u64,
    /// A failed fsync marks the pages clean, so only a new file can be made durable.
    has_failed_sync: bool,
}

/// An fsync of the log, which runs without the table's lock.
pub(super) struct LogSync {
    file: Arc<File>,
    length: u64,
}

impl LogSync {
    pub(super) fn run(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

impl NodeLog {
    /// Durably creates or replaces the log in `directory`.
    pub(super) fn create(directory: &Path, operations: &[Operation]) -> io::Result<Self> {
        let (frame, last_checksum) = encode_operations(operations, CHECKSUM_SEED);
        let length = HEADER_BYTES + frame.len() as u64;
        let path = directory.join(FILE_NAME);
        let mut new_file = None;
        replace_file(&path, &path.with_extension("new"), 0o600, |file| {
            new_file = Some(file.try_clone()?);
            write_header(file, length)?;
            file.write_all_at(&frame, HEADER_BYTES)
        })?;
        Ok(Self {
            directory: directory.to_owned(),
            file: Arc::new(new_file.expect("the file has been written")),
            length,
            synced_length: length,
            allocated_length: length,
            last_checksum,
            // The old file is gone, so the caller must get the new one in any case.
            has_failed_sync: sync_directory(directory).is_err(),
        })
    }

    /// Opens the log in `directory`, and passes each of its transactions to `apply`.
    pub(super) fn open(
        directory: &Path,
        mut apply: impl FnMut(&[Operation]) -> io::Result<()>,
    ) -> io::Result<Self> {
        // Trees that `cp -al` made must not share a write.
        if directory.join(FILE_NAME).metadata()?.nlink() > 1 {
            unshare_files(directory, &directory.join(CONTROL_SOCKET))?;
        }
        let mut file = File::options()
            .read(true)
            .write(true)
            .open(directory.join(FILE_NAME))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let mut reader = Reader::new(&bytes);
        let synced_length = read_frame(&mut reader, CHECKSUM_SEED)
            .and_then(|(body, _)| body.try_into().ok())
            .map_or(u64::MAX, u64::from_le_bytes);
        let mut length = HEADER_BYTES;
        let mut last_checksum = CHECKSUM_SEED;
        while let Some((body, checksum)) = read_frame(&mut reader, last_checksum) {
            let operations: Vec<Operation> =
                postcard::from_bytes(body).map_err(io::Error::other)?;
            apply(&operations)?;
            length = (bytes.len() - reader.get_remaining().len()) as u64;
            last_checksum = checksum;
        }
        if length < synced_length {
            let message = format!("{FILE_NAME} is damaged at offset {length}");
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        file.set_len(length)?;
        Ok(Self {
            directory: directory.to_owned(),
            file: Arc::new(file),
            length,
            synced_length,
            allocated_length: length,
            last_checksum,
            has_failed_sync: false,
        })
    }

    pub(super) fn length(&self) -> u64 {
        self.length
    }

    pub(super) fn needs_rewrite(&self) -> bool {
        self.has_failed_sync
    }

    pub(super) fn is_deleted(&self) -> bool {
        self.file
            .metadata()
            .is_ok_and(|metadata| metadata.nlink() == 0)
    }

    /// Replaces the whole log with `operations`.
    pub(super) fn rewrite(&mut self, operations: &[Operation]) -> io::Result<()> {
        *self = Self::create(&self.directory, operations)?;
        if self.has_failed_sync {
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(())
    }

    /// Appends `operations`, which then survive the end of this process, all or none.
    pub(super) fn append(&mut self, operations: &[Operation]) -> io::Result<()> {
        let (frame, checksum) = encode_operations(operations, self.last_checksum);
        self.file.write_all_at(&frame, self.length)?;
        self.length += frame.len() as u64;
        self.last_checksum = checksum;
        if self.length + RESERVED_BYTES / 2 > self.allocated_length
            && rustix::fs::fallocate(
                &self.file,
                FallocateFlags::KEEP_SIZE,
                self.length,
                RESERVED_BYTES,
            )
            .is_ok()
        {
            self.allocated_length = self.length + RESERVED_BYTES;
        }
        Ok(())
    }

    /// Returns `None` if the log is durable. One sync may run at a time.
    pub(super) fn begin_sync(&self) -> Option<LogSync> {
        (self.synced_length < self.length).then(|| LogSync {
            file: Arc::clone(&self.file),
            length: self.length,
        })
    }

    pub(super) fn finish_sync(&mut self, sync: LogSync, has_succeeded: bool) {
        if !Arc::ptr_eq(&sync.file, &self.file) {
            return;
        }
        if has_succeeded {
            self.synced_length = sync.length;
            // An older header is still true.
            let _ = write_header(&self.file, sync.length);
        } else {
            self.has_failed_sync = true;
        }
    }
}

fn write_header(file: &File, synced_length: u64) -> io::Result<()> {
    file.write_all_at(
        &encode_frame(&synced_length.to_le_bytes(), CHECKSUM_SEED).0,
        0,
    )
}

fn encode_operations(operations: &[Operation], seed: u64) -> (Vec<u8>, u64) {
    let body = postcard::to_vec(operations).expect("operations serialize");
    encode_frame(&body, seed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mount::protocol::Marker;

    #[test]
    fn a_damaged_byte_loses_only_unsynced_transactions_or_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        let transaction = [1, 2].map(|tag| Operation::SetMarker(Marker::Update(tag)));
        let mut log = NodeLog::create(directory.path(), &transaction).unwrap();
        log.append(&transaction).unwrap();
        log.finish_sync(log.begin_sync().unwrap(), true);
        let synced_length = log.length() as usize;
        log.append(&transaction).unwrap();

        let bytes = std::fs::read(&path).unwrap();
        let count_operations = |bytes: &[u8]| {
            std::fs::write(&path, bytes).unwrap();
            let mut count = 0;
            let result = NodeLog::open(directory.path(), |operations| {
                count += operations.len();
                Ok(())
            });
            result.ok().map(|_| count)
        };
        assert_eq!(count_operations(&bytes), Some(6));
        for offset in 0..bytes.len() {
            let expected = (offset >= synced_length).then_some(4);
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            assert_eq!(count_operations(&damaged), expected, "offset {offset}");
            assert_eq!(
                count_operations(&bytes[..offset]),
                expected,
                "length {offset}"
            );
        }
    }
}
