//! Tells a file that an interrupted write or a power loss damaged from one that the agent edited.
//!
//! A damaged file consists of sectors of the versions that the path had, at their own offsets, and of zeros. An
//! edit introduces other bytes, or moves some, or ends the file at a length that no write ends at.

use std::io::{BufReader, Read};

use bytes::{Buf, Bytes};
use weir_format::{FileState, Mode};
use weir_history::{ContentChunks, History, HistoryError};

use crate::disk::{DirectoryCursor, open_file};
use crate::error::IoContext;
use crate::{Error, Result};

const SECTOR_BYTES: usize = 512;

/// Returns whether the file at `path` is a mixture of `versions`, in bounded memory.
pub(crate) fn is_torn(
    history: &History,
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    versions: &[FileState],
) -> Result<bool> {
    let Some(file) = open_file(cursor, path)? else {
        return Ok(false);
    };
    if file.mode == Mode::Symlink || versions.iter().all(|version| version.mode != file.mode) {
        return Ok(false);
    }
    let size = file.stat.size;
    let to_error = |error| Error::from_content(path, error);
    let readers = versions
        .iter()
        .map(|version| VersionReader::open(history, version));
    let mut readers = readers.collect::<Result<Vec<_>, _>>().map_err(to_error)?;
    let mut input = BufReader::with_capacity(64 << 10, file);
    let mut sector = Vec::with_capacity(SECTOR_BYTES);
    loop {
        sector.clear();
        input
            .by_ref()
            .take(SECTOR_BYTES as u64)
            .read_to_end(&mut sector)
            .in_operation("read", path)?;
        if sector.is_empty() {
            return Ok(true);
        }
        readers
            .iter_mut()
            .try_for_each(VersionReader::read_sector)
            .map_err(to_error)?;
        if !is_torn_sector(&sector, &readers) {
            return Ok(false);
        }
        if sector.len() < SECTOR_BYTES {
            // A write ends at a page, at the end of a chunk or at the end of a version.
            return Ok(readers
                .iter()
                .any(|reader| reader.chunk_ends.contains(&size)));
        }
    }
}

/// A sector is zeros or one version's. Where that version ends, the rest is zeros or another version's.
fn is_torn_sector(sector: &[u8], readers: &[VersionReader]) -> bool {
    let version_sectors = || {
        readers
            .iter()
            .map(|reader| reader.sector.as_slice())
            .chain([&[][..]])
    };
    version_sectors().any(|first| {
        let length = first.len().min(sector.len());
        sector[..length] == first[..length]
            && version_sectors().any(|second| {
                (length..sector.len())
                    .all(|index| sector[index] == second.get(index).copied().unwrap_or(0))
            })
    })
}

struct VersionReader {
    chunks: Option<ContentChunks>,
    chunk: Bytes,
    /// The end offsets of the chunks read so far.
    chunk_ends: Vec<u64>,
    sector: Vec<u8>,
}

impl VersionReader {
    fn open(history: &History, version: &FileState) -> Result<Self, HistoryError> {
        // Nothing was written from or over a version that the repository does not hold.
        let is_stored = history.repository().contains_artifact(version.content)?;
        let chunks = is_stored
            .then(|| history.read_chunks(version.content))
            .transpose()?;
        Ok(Self {
            chunks,
            chunk: Bytes::new(),
            chunk_ends: Vec::new(),
            sector: Vec::new(),
        })
    }

    fn read_sector(&mut self) -> Result<(), HistoryError> {
        self.sector.clear();
        while self.sector.len() < SECTOR_BYTES {
            if self.chunk.is_empty() {
                self.chunk = match self.chunks.as_mut().and_then(Iterator::next) {
                    Some(Ok(chunk)) => chunk,
                    // The write that is being undone stopped at the same damage.
                    None | Some(Err(HistoryError::Damaged(_) | HistoryError::Missing(_))) => {
                        self.chunks = None;
                        break;
                    }
                    Some(Err(error)) => return Err(error),
                };
                self.chunk_ends
                    .push(self.chunk_ends.last().unwrap_or(&0) + self.chunk.len() as u64);
            }
            let length = self.chunk.len().min(SECTOR_BYTES - self.sector.len());
            self.sector.extend_from_slice(&self.chunk[..length]);
            self.chunk.advance(length);
        }
        Ok(())
    }
}
