//! The index on disk: a frame of every directory, then for each save a frame of the directories that changed.

use std::fs::{self, File};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes};
use weir_format::limits::MAX_PATH_BYTES;
use weir_format::{Entry, FormatError, Id};

use super::{Directory, Index, IndexEntry, LazyDirectory};
use crate::disk::Fingerprint;
use crate::frame::{encode_frame, read_frame};
use crate::journal::{read_optional_id, write_optional_id};

/// The checksum seed of the first frame. It doubles as the format version: another version reads as damaged.
const FIRST_SEED: u64 = u64::from_le_bytes(*b"WEIRIDX2");
/// The file is rewritten when its changes exceed both this size and the first frame.
const MIN_COMPACTION_BYTES: u64 = 256 << 10;

/// The position at which the next frame is appended.
pub(crate) struct IndexFile {
    path: PathBuf,
    first_frame_length: u64,
    /// The length of the valid frames, or 0 if the file must be rewritten.
    length: u64,
    checksum: u64,
    manifest: Option<Id>,
}

impl IndexFile {
    /// Reads the valid frames in `state_directory`. An absent or damaged file gives an empty index.
    pub(crate) fn load(state_directory: &Path) -> (Self, Index) {
        let mut file = Self::new(state_directory);
        let bytes = Bytes::from(fs::read(&file.path).unwrap_or_default());
        let mut reader = Reader::new(&bytes);
        let mut index = Index::default();
        while let Some((body, checksum)) = read_frame(&mut reader, file.checksum) {
            if apply_frame(&mut index, bytes.slice_ref(body)).is_err() {
                return (Self::new(state_directory), Index::default());
            }
            file.advance(
                (bytes.len() - reader.get_remaining().len()) as u64,
                checksum,
                index.manifest,
            );
        }
        (file, index)
    }

    fn new(state_directory: &Path) -> Self {
        let path = state_directory.join("index");
        Self {
            path,
            first_frame_length: 0,
            length: 0,
            checksum: FIRST_SEED,
            manifest: None,
        }
    }

    /// Makes the next save rewrite the file.
    pub(crate) fn rewind(&mut self) {
        self.length = 0;
        self.checksum = FIRST_SEED;
        self.manifest = None;
    }

    /// Encodes the changes of `index` since the last call, or all of it if the changes have piled up.
    pub(crate) fn prepare_write(&mut self, index: &mut Index) -> Option<IndexWrite> {
        let prefixes = std::mem::take(&mut index.unsaved_prefixes);
        if prefixes.is_empty() && self.manifest == index.manifest {
            return None;
        }
        let body = if self.length == 0
            || self.length - self.first_frame_length
                > MIN_COMPACTION_BYTES.max(self.first_frame_length)
        {
            self.rewind();
            encode_directories(index, index.iterate_directories(b""))
        } else {
            encode_directories(index, prefixes.iter().map(AsRef::as_ref))
        };
        let (frame, checksum) = encode_frame(&body, self.checksum);
        let offset = self.length;
        self.advance(offset + frame.len() as u64, checksum, index.manifest);
        Some(IndexWrite {
            path: self.path.clone(),
            offset,
            frame,
        })
    }

    fn advance(&mut self, length: u64, checksum: u64, manifest: Option<Id>) {
        if self.length == 0 {
            self.first_frame_length = length;
        }
        self.length = length;
        self.checksum = checksum;
        self.manifest = manifest;
    }
}

/// A frame to append, or to replace the file with if `offset` is 0.
pub(crate) struct IndexWrite {
    path: PathBuf,
    offset: u64,
    frame: Vec<u8>,
}

impl IndexWrite {
    /// A failure is only logged. Checksums are chained, so a reader stops before the frame that is missing.
    pub(crate) fn run(&self) {
        let result = if self.offset == 0 {
            let temporary_path = self.path.with_extension("new");
            fs::write(&temporary_path, &self.frame)
                .and_then(|()| fs::rename(&temporary_path, &self.path))
        } else {
            let file = File::options().write(true).open(&self.path);
            file.and_then(|file| file.write_all_at(&self.frame, self.offset))
        };
        if let Err(error) = result {
            tracing::warn!(path = %self.path.display(), %error, "cannot save the stat cache");
        }
    }
}

/// Writes the manifest, then each prefix with its length-prefixed entries. A removed directory has none.
fn encode_directories<'a>(index: &Index, prefixes: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let (mut body, mut entries) = (Vec::new(), Vec::new());
    write_optional_id(&mut body, index.manifest);
    for prefix in prefixes {
        entries.clear();
        for (name, entry) in index.get_directory(prefix).into_iter().flatten() {
            Entry {
                path: name,
                file: Some(entry.file),
            }
            .write_to(&mut entries);
            entries.extend(
                entry
                    .fingerprint
                    .map_or(0, |fingerprint| fingerprint.0.get())
                    .to_le_bytes(),
            );
        }
        write_bytes(&mut body, prefix);
        write_bytes(&mut body, &entries);
    }
    body
}

fn apply_frame(index: &mut Index, body: Bytes) -> Result<(), FormatError> {
    let mut reader = Reader::new(&body);
    index.manifest = read_optional_id(&mut reader)?;
    while !reader.is_empty() {
        let prefix = reader.read_bytes("directory prefix", MAX_PATH_BYTES)?;
        let entries = body.slice_ref(reader.read_bytes("directory entries", usize::MAX)?);
        if entries.is_empty() {
            index.directories.remove(prefix);
        } else {
            index
                .directories
                .insert(prefix.into(), LazyDirectory::from_encoded(entries));
        }
    }
    Ok(())
}

pub(super) fn decode_directory(bytes: &[u8]) -> Directory {
    let mut reader = Reader::new(bytes);
    let mut entries = Vec::new();
    while !reader.is_empty() {
        entries.push(read_entry(&mut reader).expect("the frame passed its checksum"));
    }
    Directory::from_iter(entries)
}

fn read_entry(reader: &mut Reader<'_>) -> Result<(Box<[u8]>, IndexEntry), FormatError> {
    let Entry { path: name, file } = Entry::read_from(reader)?;
    let file = file.ok_or_else(|| FormatError::malformed("index entry", "it is a deletion"))?;
    let fingerprint =
        NonZeroU64::new(u64::from_le_bytes(reader.read_array("fingerprint")?)).map(Fingerprint);
    Ok((name.into(), IndexEntry { file, fingerprint }))
}
