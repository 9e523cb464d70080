//! The `merge-edits` extension: how a merge manifest differs from the automatic merge of its parents.
//!
//! Without it, finding that out means merging the parents again, and their ancestors in turn (journal/merge-bases.md).

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::delta::{apply_delta, encode_delta};
use weir_format::limits::{MAX_PATH_BYTES, MAX_TEXT_MERGE_BYTES};
use weir_format::{Entry, FileState, FormatError, ManifestHeader, validate_path};

use super::content::ContentMerger;
use super::file::MergedEntry;
use super::tree::Path;
use super::{ConflictKind, Rename};
use crate::Result;

/// The name of the extension in a manifest's header.
const MERGE_EDITS_EXTENSION: &str = "merge-edits";
/// A larger record is left out, and its merge is computed again when it is needed.
const MAX_RECORD_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct MergeRecord {
    /// The renames that the automatic merge followed.
    pub renames: Vec<Rename>,
    /// The automatic merge's entry at each path where the manifest has another.
    pub entries: BTreeMap<Path, RecordedEntry>,
}

pub(super) struct RecordedEntry {
    entry: MergedEntry,
    /// For content that no manifest references: its length, and its delta from the committed content.
    delta: Option<(usize, Vec<u8>)>,
}

impl RecordedEntry {
    pub(super) fn new(
        entry: MergedEntry,
        committed_file: Option<FileState>,
        contents: &ContentMerger<'_>,
    ) -> Result<Self> {
        let delta = match entry
            .file
            .and_then(|file| contents.get_merged_content(file.content))
        {
            Some(bytes) => Some((
                bytes.len(),
                encode_delta(&read_delta_base(committed_file, contents)?, bytes),
            )),
            None => None,
        };
        Ok(Self { entry, delta })
    }

    /// Returns the entry and makes its content readable, or `None` if the record is wrong about that content.
    pub(super) fn load_entry(
        &self,
        committed_file: Option<FileState>,
        parent_files: &[FileState],
        contents: &mut ContentMerger<'_>,
    ) -> Result<Option<MergedEntry>> {
        let is_valid = match (self.entry.file, &self.delta) {
            (None, _) => true,
            (Some(file), None) => parent_files
                .iter()
                .any(|parent_file| parent_file.content == file.content),
            (Some(file), Some((length, delta))) => {
                match apply_delta(&read_delta_base(committed_file, contents)?, delta, *length) {
                    Ok(bytes) => contents.insert_content(bytes.into())? == file.content,
                    Err(_) => false,
                }
            }
        };
        Ok(is_valid.then_some(self.entry))
    }
}

fn read_delta_base(file: Option<FileState>, contents: &ContentMerger<'_>) -> Result<Bytes> {
    match file {
        Some(file) => Ok(contents.read_content(file.content)?.unwrap_or_default()),
        None => Ok(Bytes::new()),
    }
}

impl MergeRecord {
    /// Returns `None` if `header` has no valid record.
    pub(super) fn from_header(header: &ManifestHeader) -> Option<Self> {
        Self::parse(header.extensions.get(MERGE_EDITS_EXTENSION)?).ok()
    }

    /// Returns the header extensions that hold this record.
    pub(super) fn to_extensions(&self) -> BTreeMap<String, Vec<u8>> {
        let mut bytes = Vec::new();
        write_varint(&mut bytes, self.renames.len() as u64);
        for Rename { source, target } in &self.renames {
            write_bytes(&mut bytes, source);
            write_bytes(&mut bytes, target);
        }
        write_varint(&mut bytes, self.entries.len() as u64);
        for (path, RecordedEntry { entry, delta }) in &self.entries {
            Entry {
                path,
                file: entry.file,
            }
            .write_to(&mut bytes);
            bytes.push(entry.conflict.map_or(0, |kind| kind as u8 + 1));
            write_varint(
                &mut bytes,
                delta.as_ref().map_or(0, |(length, _)| *length as u64 + 1),
            );
            if let Some((_, delta)) = delta {
                write_bytes(&mut bytes, delta);
            }
        }
        if bytes.len() > MAX_RECORD_BYTES {
            return BTreeMap::new();
        }
        BTreeMap::from([(MERGE_EDITS_EXTENSION.to_owned(), bytes)])
    }

    fn parse(bytes: &[u8]) -> Result<Self, FormatError> {
        let mut reader = Reader::new(bytes);
        let mut record = Self::default();
        for _ in 0..reader.read_count("rename count", MAX_RECORD_BYTES)? {
            let source = reader.read_bytes("rename source", MAX_PATH_BYTES)?.to_vec();
            let target = reader.read_bytes("rename target", MAX_PATH_BYTES)?.to_vec();
            validate_path(&source)?;
            validate_path(&target)?;
            record.renames.push(Rename { source, target });
        }
        for _ in 0..reader.read_count("edit count", MAX_RECORD_BYTES)? {
            let Entry { path, file } = Entry::read_from(&mut reader)?;
            validate_path(path)?;
            // A kind from a later version still makes the entry differ from every committed one.
            let conflict = reader.read_byte("conflict kind")?.checked_sub(1);
            let conflict =
                conflict.map(|kind| ConflictKind::from_repr(kind).unwrap_or(ConflictKind::Binary));
            let delta = match reader.read_varint("content length")?.checked_sub(1) {
                Some(length) => {
                    // A delta for longer content then fails to apply.
                    let length = length.min(MAX_TEXT_MERGE_BYTES as u64) as usize;
                    Some((
                        length,
                        reader.read_bytes("delta", MAX_RECORD_BYTES)?.to_vec(),
                    ))
                }
                None => None,
            };
            record.entries.insert(
                path.to_vec(),
                RecordedEntry {
                    entry: MergedEntry { file, conflict },
                    delta,
                },
            );
        }
        reader.finish(MERGE_EDITS_EXTENSION)?;
        Ok(record)
    }
}
