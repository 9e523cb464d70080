//! A byte queue whose memory is bounded by a temporary file.

use std::io;
use std::sync::Arc;

use crate::disk::read_policy::ReadPolicy;
use crate::disk::{Disk, DiskFile};

const BUFFER_BYTES: usize = if cfg!(test) { 4 << 10 } else { 1 << 20 };

/// Writes and syncs `bytes`, at the pace of background work if the thread is paced.
pub(super) fn write_synced(file: &dyn DiskFile, bytes: &[u8], offset: u64) -> io::Result<()> {
    if matches!(ReadPolicy::get_current(), ReadPolicy::Pace { .. }) {
        return file.write_in_background(bytes, offset);
    }
    file.write_all_at(bytes, offset)?;
    file.sync_data()
}

/// Without a file, it keeps all bytes in memory.
#[derive(Default)]
pub(super) struct Spill {
    file: Option<Arc<dyn DiskFile>>,
    /// The length and the checksum of the bytes in the file.
    file_bytes: usize,
    checksum: crc32fast::Hasher,
    /// The bytes that follow those.
    buffer: Vec<u8>,
}

impl Spill {
    /// Creates the file `name` and removes it at once, so that its space is freed when the result is dropped.
    pub(super) fn create_file(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let file = disk.create(name)?;
        disk.remove(name)?;
        Ok(Self {
            file: Some(file),
            ..Self::default()
        })
    }

    pub(super) fn get_length(&self) -> usize {
        self.file_bytes + self.buffer.len()
    }

    pub(super) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= BUFFER_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        if let Some(file) = &self.file {
            write_synced(&**file, &self.buffer, self.file_bytes as u64)?;
            self.checksum.update(&self.buffer);
            self.file_bytes += self.buffer.len();
            self.buffer.clear();
        }
        Ok(())
    }

    /// Empties the queue into `consume`, in chunks of `chunk_bytes`. If it fails, earlier chunks may have been wrong.
    pub(super) fn drain(
        &mut self,
        chunk_bytes: usize,
        mut consume: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(file) = self.file.clone().filter(|_| self.file_bytes > 0) else {
            return std::mem::take(&mut self.buffer)
                .chunks(chunk_bytes)
                .try_for_each(consume);
        };
        self.flush()?;
        let (length, mut checksum) = (
            std::mem::take(&mut self.file_bytes),
            crc32fast::Hasher::new(),
        );
        for offset in (0..length).step_by(chunk_bytes) {
            let mut chunk = vec![0; chunk_bytes.min(length - offset)];
            file.read_exact_at(&mut chunk, offset as u64)?;
            checksum.update(&chunk);
            consume(&chunk)?;
        }
        // A wrong bit of a filter would hide a key, under a valid checksum of its page.
        if checksum.finalize() != std::mem::take(&mut self.checksum).finalize() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a temporary file of the merge failed its checksum",
            ));
        }
        Ok(())
    }
}
