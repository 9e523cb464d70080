//! The index on disk: a frame that lists every file, then a frame of changes for each save.

use std::fs::{self, File};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use weir_format::codec::{Reader, write_bytes};
use weir_format::limits::MAX_PATH_BYTES;
use weir_format::{Entry, FormatError, Id};

use super::{Directory, Index, IndexEntry};
use crate::disk::Fingerprint;
use crate::frame::{encode_frame, read_frame};
use crate::journal::{read_optional_id, write_optional_id};

/// The checksum seed of the first frame. It doubles as the format version: another version reads as damaged.
const FIRST_SEED: u64 = u64::from_le_bytes(*b"WEIRIDX1");
/// The file is rewritten when its changes exceed both this size and half of the first frame.
const MIN_COMPACTION_BYTES: u64 = 256 << 10;

/// Encoded index changes. An entry with an empty name is followed by the prefix of the entries after it.
#[derive(Default)]
pub struct ChangeLog {
    bytes: Vec<u8>,
    prefix: Vec<u8>,
}

impl ChangeLog {
    pub fn append(&mut self, prefix: &[u8], name: &[u8], entry: Option<IndexEntry>) {
        if self.prefix != prefix {
            self.prefix = prefix.to_vec();
            Entry { path: b"", file: None }.write_to(&mut self.bytes);
            write_bytes(&mut self.bytes, prefix);
        }
        Entry { path: name, file: entry.map(|entry| entry.file) }.write_to(&mut self.bytes);
        if let Some(entry) = entry {
            self.bytes.extend(entry.fingerprint.map_or(0, |fingerprint| fingerprint.0.get()).to_le_bytes());
        }
    }

    fn into_frame(mut self, manifest: Option<Id>, seed: u64) -> (Vec<u8>, u64) {
        let mut header = Vec::new();
        write_optional_id(&mut header, manifest);
        self.bytes.splice(..0, header);
        encode_frame(&self.bytes, seed)
    }
}

/// The position at which the next frame is appended.
pub struct IndexFile {
    path: PathBuf,
    first_frame_length: u64,
    /// The length of the valid frames, or 0 if the file must be rewritten.
    length: u64,
    checksum: u64,
    manifest: Option<Id>,
}

impl IndexFile {
    /// Reads the valid frames in `state_directory`. An absent or damaged file gives an empty index.
    pub fn load(state_directory: &Path) -> (Self, Index) {
        let mut file = Self::new(state_directory);
        let bytes = fs::read(&file.path).unwrap_or_default();
        let mut reader = Reader::new(&bytes);
        let mut index = Index::default();
        while let Some((body, checksum)) = read_frame(&mut reader, file.checksum) {
            if apply_frame(&mut index, body).is_err() {
                return (Self::new(state_directory), Index::default());
            }
            file.advance((bytes.len() - reader.get_remaining().len()) as u64, checksum, index.manifest);
        }
        (file, index)
    }

    /// Returns a position at which the next save rewrites the file.
    pub fn new(state_directory: &Path) -> Self {
        let path = state_directory.join("index");
        Self { path, first_frame_length: 0, length: 0, checksum: FIRST_SEED, manifest: None }
    }

    /// Encodes the changes of `index` since the last call, or all of it if the changes have piled up.
    pub fn prepare_write(&mut self, index: &mut Index) -> Option<IndexWrite> {
        let mut changes = std::mem::take(&mut index.unsaved);
        if changes.bytes.is_empty() && self.manifest == index.manifest {
            return None;
        }
        let change_bytes = self.length + changes.bytes.len() as u64 - self.first_frame_length;
        if self.length == 0 || change_bytes > MIN_COMPACTION_BYTES.max(self.first_frame_length / 2) {
            (self.length, self.checksum) = (0, FIRST_SEED);
            changes = ChangeLog::default();
            for (prefix, directory) in &index.directories {
                directory.iter().for_each(|(name, &entry)| changes.append(prefix, name, Some(entry)));
            }
        }
        let (frame, checksum) = changes.into_frame(index.manifest, self.checksum);
        let offset = self.length;
        self.advance(offset + frame.len() as u64, checksum, index.manifest);
        Some(IndexWrite { path: self.path.clone(), offset, frame })
    }

    fn advance(&mut self, length: u64, checksum: u64, manifest: Option<Id>) {
        if self.length == 0 {
            self.first_frame_length = length;
        }
        (self.length, self.checksum, self.manifest) = (length, checksum, manifest);
    }
}

/// A frame to append, or to replace the file with if `offset` is 0.
pub struct IndexWrite {
    path: PathBuf,
    offset: u64,
    frame: Vec<u8>,
}

impl IndexWrite {
    /// A failure is only logged. Checksums are chained, so a reader stops before the frame that is missing.
    pub fn run(&self) {
        let result = if self.offset == 0 {
            let temporary_path = self.path.with_extension("new");
            fs::write(&temporary_path, &self.frame).and_then(|()| fs::rename(&temporary_path, &self.path))
        } else {
            let file = File::options().write(true).open(&self.path);
            file.and_then(|file| file.write_all_at(&self.frame, self.offset))
        };
        if let Err(error) = result {
            tracing::warn!(path = %self.path.display(), %error, "cannot save the stat cache");
        }
    }
}

fn apply_frame(index: &mut Index, body: &[u8]) -> Result<(), FormatError> {
    let mut reader = Reader::new(body);
    index.manifest = read_optional_id(&mut reader)?;
    let mut prefix: &[u8] = b"";
    let mut changes = Vec::new();
    while !reader.is_empty() {
        let Entry { path: name, file } = Entry::read_from(&mut reader)?;
        if name.is_empty() {
            apply_changes(index, prefix, &mut changes);
            prefix = reader.read_bytes("directory prefix", MAX_PATH_BYTES)?;
        } else if let Some(file) = file {
            let fingerprint = NonZeroU64::new(u64::from_le_bytes(reader.read_array("fingerprint")?));
            changes.push((name, Some(IndexEntry { file, fingerprint: fingerprint.map(Fingerprint) })));
        } else {
            changes.push((name, None));
        }
    }
    apply_changes(index, prefix, &mut changes);
    Ok(())
}

/// Applies and clears `changes`. A new directory is built in one step, which is what makes loading fast.
fn apply_changes(index: &mut Index, prefix: &[u8], changes: &mut Vec<(&[u8], Option<IndexEntry>)>) {
    let is_new_directory = !changes.is_empty()
        && changes.iter().all(|(_, entry)| entry.is_some())
        && changes.is_sorted_by(|(left, _), (right, _)| left < right)
        && !index.directories.contains_key(prefix);
    if is_new_directory {
        let directory: Directory =
            changes.drain(..).filter_map(|(name, entry)| Some((name.into(), entry?))).collect();
        index.directories.insert(prefix.into(), directory);
    } else {
        changes.drain(..).for_each(|(name, entry)| index.apply(prefix, name, entry));
    }
}
