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
/// Fewer zeros than this in place of text are as likely the start of a binary file.
const MIN_ZEROED_TEXT_BYTES: usize = 8;

/// Where the pieces of a torn file meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tear {
    /// At sector boundaries, and at the ends of chunks and versions.
    AtSectors,
    /// Also at one other byte, where a short write stopped. Deleting the end of a file leaves the same.
    AtByte,
}

/// Returns how the file at `path` is a mixture of `versions`, if it is one, in bounded memory. Its executable bit is ignored.
/// The write of one of `partial_versions` may have stopped at any byte.
pub(crate) fn find_tear(
    history: &History,
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    versions: &[FileState],
    partial_versions: &[FileState],
) -> Result<Option<Tear>> {
    let Some(file) = open_file(cursor, path)? else {
        return Ok(None);
    };
    if file.mode == Mode::Symlink {
        return Ok(None);
    }
    let size = file.stat.size;
    let to_error = |error| Error::from_content(path, error);
    let mut readers = Vec::new();
    for version in versions {
        let mut reader = VersionReader::open(history, version).map_err(to_error)?;
        reader.is_partial = partial_versions.contains(version);
        readers.push(reader);
    }
    let mut input = BufReader::with_capacity(64 << 10, file);
    let mut sector = Vec::with_capacity(SECTOR_BYTES);
    let mut tear = Tear::AtSectors;
    while read_sector(&mut input, &mut sector).in_operation("read", path)? {
        readers
            .iter_mut()
            .try_for_each(VersionReader::read_sector)
            .map_err(to_error)?;
        // A whole write ends at a page, at the end of a chunk or at the end of a version.
        let has_valid_end = sector.len() == SECTOR_BYTES
            || readers
                .iter()
                .any(|reader| reader.chunk_ends.contains(&size));
        if has_valid_end && is_torn_sector(&sector, &readers) {
            continue;
        }
        if tear == Tear::AtByte || !is_short_write(&sector, &readers) {
            return Ok(None);
        }
        tear = Tear::AtByte;
    }
    Ok(Some(tear))
}

/// Which files [`has_zeroed_sector`] suspects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ZeroCheck {
    AnyContent,
    /// Only text that is zeroed in part. Programs do zero parts of binary files, and whole files.
    TextOnly,
}

/// Returns whether the file at `path` has zeros in place of a sector of `version`, as an edit of a damaged file has.
/// With [`ZeroCheck::AnyContent`], so does text that ends in a zero, as a lost append leaves it.
pub(crate) fn has_zeroed_sector(
    history: &History,
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    version: FileState,
    check: ZeroCheck,
) -> Result<bool> {
    let Some(file) = open_file(cursor, path)? else {
        return Ok(false);
    };
    let to_error = |error| Error::from_content(path, error);
    let is_zero = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    let mut reader = VersionReader::open(history, &version).map_err(to_error)?;
    let mut input = BufReader::with_capacity(64 << 10, file);
    let mut sector = Vec::with_capacity(SECTOR_BYTES);
    let mut zeroed_byte_count = 0;
    let mut has_other_bytes = false;
    let (mut is_text, mut ends_in_zero) = (true, false);
    while read_sector(&mut input, &mut sector).in_operation("read", path)? {
        reader.read_sector().map_err(to_error)?;
        let expected = &reader.sector;
        is_text &= expected.iter().all(|&byte| byte >= b'\x07');
        ends_in_zero = sector.last() == Some(&0);
        if check == ZeroCheck::TextOnly && !is_text {
            return Ok(false);
        }
        if sector.get(..expected.len()).is_some_and(is_zero) && !is_zero(expected) {
            zeroed_byte_count += expected.len();
        }
        has_other_bytes |= !is_zero(&sector);
    }
    Ok(match check {
        ZeroCheck::AnyContent => zeroed_byte_count > 0 || is_text && ends_in_zero,
        ZeroCheck::TextOnly => zeroed_byte_count >= MIN_ZEROED_TEXT_BYTES && has_other_bytes,
    })
}

/// Replaces `sector` with the next one of `input`. Returns false at the end.
fn read_sector(input: &mut impl Read, sector: &mut Vec<u8>) -> std::io::Result<bool> {
    sector.clear();
    Ok(input.take(SECTOR_BYTES as u64).read_to_end(sector)? > 0)
}

/// A short write leaves the start of a partial version's sector, and then nothing or the rest of another version's.
fn is_short_write(sector: &[u8], readers: &[VersionReader]) -> bool {
    readers
        .iter()
        .filter(|reader| reader.is_partial)
        .any(|written| {
            let length = sector
                .iter()
                .zip(&written.sector)
                .take_while(|(left, right)| left == right)
                .count();
            let rest = &sector[length..];
            rest.is_empty()
                || readers
                    .iter()
                    .any(|overwritten| overwritten.sector.get(length..) == Some(rest))
        })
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
    is_partial: bool,
}

impl VersionReader {
    fn open(history: &History, version: &FileState) -> Result<Self, HistoryError> {
        // Nothing was written from or over a version that the repository does not hold.
        let is_stored = !matches!(
            history.repository().read_artifact(version.content),
            Err(HistoryError::Missing(_))
        );
        let chunks = is_stored
            .then(|| history.read_chunks(version.content))
            .transpose()?;
        Ok(Self {
            chunks,
            chunk: Bytes::new(),
            chunk_ends: Vec::new(),
            sector: Vec::new(),
            is_partial: false,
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
