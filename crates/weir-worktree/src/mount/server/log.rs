//! The node table on disk: a header, and then one frame for each transaction.
//!
//! The header holds a length up to which the file has been fsynced. An invalid frame after that is the normal result
//! of a crash, and one before it is damage. A copy, which is not fsynced, then supplies that frame.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::FallocateFlags;
use weir_format::codec::Reader;
use weir_os::files::{allow_absence, replace_file, sync_directory, unshare_files};

use super::nodes::Operation;
use crate::frame::{encode_frame, read_frame};
use crate::mount::CONTROL_SOCKET;

const FILE_NAME: &str = "nodes";
const COPY_FILE_NAME: &str = "nodes.copy";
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
    /// `None` after a failed write, since a tree must work on a full disk. The next open or rewrite makes it again.
    copy: Option<File>,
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
        // The frames of the old copy must never stand in for those of the new log.
        allow_absence(fs::remove_file(directory.join(COPY_FILE_NAME)))?;
        Self::write_files(directory, &frame, last_checksum)
    }

    fn write_files(directory: &Path, frames: &[u8], last_checksum: u64) -> io::Result<Self> {
        let length = HEADER_BYTES + frames.len() as u64;
        let path = directory.join(FILE_NAME);
        let mut new_file = None;
        replace_file(&path, &path.with_extension("new"), 0o600, |file| {
            new_file = Some(file.try_clone()?);
            write_header(file, length)?;
            file.write_all_at(frames, HEADER_BYTES)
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
            copy: write_copy(directory, frames, length).ok(),
        })
    }

    /// Opens the log in `directory`, and passes each of its transactions to `apply`.
    pub(super) fn open(
        directory: &Path,
        mut apply: impl FnMut(&[Operation]) -> io::Result<()>,
    ) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        // Trees that `cp -al` made must not share a write.
        if path.metadata().is_ok_and(|metadata| metadata.nlink() > 1) {
            unshare_files(directory, &directory.join(CONTROL_SOCKET))?;
        }
        let copied_bytes = fs::read(directory.join(COPY_FILE_NAME)).unwrap_or_default();
        let bytes = match fs::read(&path) {
            Err(error) if !copied_bytes.is_empty() && is_loss(&error) => Vec::new(),
            result => result?,
        };
        // Returns the bytes, the body and the checksum of the frame at `offset`, from either file.
        let find_frame = |offset: u64, seed| {
            [&bytes, &copied_bytes].into_iter().find_map(|bytes| {
                let rest = bytes.get(offset as usize..)?;
                let mut reader = Reader::new(rest);
                let (body, checksum) = read_frame(&mut reader, seed)?;
                Some((
                    &rest[..rest.len() - reader.get_remaining().len()],
                    body,
                    checksum,
                ))
            })
        };
        let header = find_frame(0, CHECKSUM_SEED);
        let synced_length = header
            .and_then(|(_, body, _)| body.try_into().ok())
            .map_or(u64::MAX, u64::from_le_bytes);
        let mut frames = Vec::new();
        let mut length = HEADER_BYTES;
        let mut last_checksum = CHECKSUM_SEED;
        while let Some((frame, body, checksum)) = find_frame(length, last_checksum) {
            let operations: Vec<Operation> =
                postcard::from_bytes(body).map_err(io::Error::other)?;
            apply(&operations)?;
            frames.extend_from_slice(frame);
            length += frame.len() as u64;
            last_checksum = checksum;
        }
        if length < synced_length {
            let message = format!("{FILE_NAME} and its copy are damaged at offset {length}");
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        let is_whole = header
            .and_then(|(frame, ..)| bytes.strip_prefix(frame))
            .is_some_and(|rest| rest.starts_with(&frames));
        if !is_whole {
            return Self::write_files(directory, &frames, last_checksum);
        }
        let file = File::options().write(true).open(path)?;
        file.set_len(length)?;
        Ok(Self {
            directory: directory.to_owned(),
            file: Arc::new(file),
            length,
            synced_length,
            allocated_length: length,
            last_checksum,
            has_failed_sync: false,
            copy: write_copy(directory, &frames, synced_length).ok(),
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
        if self
            .copy
            .take_if(|copy| copy.write_all_at(&frame, self.length).is_err())
            .is_some()
        {
            // Its header would pass an old state for a whole one.
            let _ = fs::remove_file(self.directory.join(COPY_FILE_NAME));
        }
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
            for file in [Some(&*self.file), self.copy.as_ref()]
                .into_iter()
                .flatten()
            {
                let _ = write_header(file, sync.length);
            }
        } else {
            self.has_failed_sync = true;
        }
    }
}

/// Whether `error` of a read means that the file is gone or damaged.
fn is_loss(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound || error.raw_os_error() == Some(libc::EIO)
}

fn write_copy(directory: &Path, frames: &[u8], synced_length: u64) -> io::Result<File> {
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(directory.join(COPY_FILE_NAME))?;
    write_header(&file, synced_length)?;
    file.write_all_at(frames, HEADER_BYTES)?;
    Ok(file)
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
    fn damage_to_either_file_loses_nothing_and_is_repaired() {
        let directory = tempfile::tempdir().unwrap();
        let transaction = [1, 2].map(|tag| Operation::SetMarker(Marker::Update(tag)));
        let mut log = NodeLog::create(directory.path(), &transaction).unwrap();
        log.append(&transaction).unwrap();
        log.finish_sync(log.begin_sync().unwrap(), true);
        let count_operations = || {
            let mut count = 0;
            let result = NodeLog::open(directory.path(), |operations| {
                count += operations.len();
                Ok(())
            });
            result.ok().map(|_| count)
        };
        let paths = [FILE_NAME, COPY_FILE_NAME].map(|name| directory.path().join(name));
        for offset in 0..log.length() as usize {
            for path in &paths {
                let mut bytes = std::fs::read(path).unwrap();
                bytes[offset] ^= 1;
                std::fs::write(path, bytes).unwrap();
                assert_eq!(count_operations(), Some(4), "offset {offset}");
            }
        }
        for path in &paths {
            std::fs::remove_file(path).unwrap();
            assert_eq!(count_operations(), Some(4));
        }
    }

    #[test]
    fn without_the_copy_a_damaged_byte_loses_only_unsynced_transactions_or_is_reported() {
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
            std::fs::write(directory.path().join(COPY_FILE_NAME), "").unwrap();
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
