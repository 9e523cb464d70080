//! The `merge-edits` extension: how a merge manifest differs from the automatic merge of its parents.
//!
//! Without it, finding that out means merging the parents again, and their ancestors in turn (journal/design/merge-bases.md).

use std::collections::BTreeMap;

use weir_format::codec::{Reader, write_bytes, write_reference, write_varint};
use weir_format::delta::{apply_delta, encode_delta};
use weir_format::limits::{MAX_PATH_BYTES, MAX_TEXT_MERGE_BYTES};
use weir_format::{Entry, FormatError, ManifestHeader, Reference, validate_path};

use super::content::ContentMerger;
use super::file::MergedEntry;
use super::tree::Path;
use super::{ConflictKind, Rename};
use crate::{Result, Tree};

/// The name of the extension in a manifest's header.
const MERGE_EDITS_EXTENSION: &str = "merge-edits";
/// A larger record is left out, and its merge is computed again when it is needed.
const MAX_RECORD_BYTES: usize = 256 << 10;
/// How many parents are tried as the base of a delta.
const MAX_DELTA_BASE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct MergeRecord {
    /// The renames that the automatic merge followed.
    pub renames: Vec<Rename>,
    /// The automatic merge's entry at each path where the manifest has another.
    pub entries: BTreeMap<Path, RecordedEntry>,
}

pub(super) struct RecordedEntry {
    entry: MergedEntry,
    /// Content that no manifest references, so that no node need have it.
    delta: Option<ContentDelta>,
}

struct ContentDelta {
    /// A parent's version of the file.
    base: Reference,
    content_length: usize,
    instructions: Vec<u8>,
}

impl RecordedEntry {
    /// `parent_contents` has the contents of the merge's parents at the entry's path.
    pub(super) fn new(
        entry: MergedEntry,
        parent_contents: &[Reference],
        contents: &ContentMerger<'_>,
    ) -> Result<Self> {
        let mut deltas = Vec::new();
        if let Some(file) = entry.file
            && !parent_contents.contains(&file.content)
            && let Some(bytes) = contents.read_content(file.content)?
        {
            for &base in parent_contents.iter().take(MAX_DELTA_BASE_COUNT) {
                if let Some(base_bytes) = contents.read_content(base)? {
                    deltas.push(ContentDelta {
                        base,
                        content_length: bytes.len(),
                        instructions: encode_delta(&base_bytes, &bytes),
                    });
                }
            }
        }
        let delta = deltas
            .into_iter()
            .min_by_key(|delta| delta.instructions.len());
        Ok(Self { entry, delta })
    }

    /// Returns the entry and makes its content readable, or `None` if that does not follow from `parent_contents`.
    pub(super) fn load_entry(
        &self,
        parent_contents: &[Reference],
        contents: &mut ContentMerger<'_>,
    ) -> Result<Option<MergedEntry>> {
        let Some(file) = self.entry.file else {
            return Ok(Some(self.entry));
        };
        if parent_contents.contains(&file.content) {
            return Ok(Some(self.entry));
        }
        if let Some(delta) = &self.delta
            && parent_contents.contains(&delta.base)
            && delta.content_length <= MAX_TEXT_MERGE_BYTES
            && let Some(base_bytes) = contents.read_content(delta.base)?
            && let Ok(bytes) = apply_delta(&base_bytes, &delta.instructions, delta.content_length)
            && contents.insert_content(bytes.into())? == file.content
        {
            return Ok(Some(self.entry));
        }
        Ok(None)
    }
}

pub(super) fn list_parent_contents(parent_trees: &[Tree], path: &[u8]) -> Vec<Reference> {
    parent_trees
        .iter()
        .filter_map(|tree| Some(tree.find_file(path)?.content))
        .collect()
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
            bytes.push(u8::from(delta.is_some()));
            if let Some(delta) = delta {
                write_reference(&mut bytes, delta.base);
                write_varint(&mut bytes, delta.content_length as u64);
                write_bytes(&mut bytes, &delta.instructions);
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
            let delta = match reader.read_byte("delta flag")? {
                0 => None,
                _ => Some(ContentDelta {
                    base: reader.read_reference("delta base")?,
                    content_length: reader.read_varint("content length")? as usize,
                    instructions: reader.read_bytes("delta", MAX_RECORD_BYTES)?.to_vec(),
                }),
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
