//! The three-way merge of one file's presence, mode and content.

use std::collections::HashMap;

use bytes::Bytes;
use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::{FileState, Mode, Reference};

use super::ConflictKind;
use crate::text::{is_binary, merge_text};
use crate::{History, Result, hash_file};

/// What a merged tree holds at one path. A conflict always comes with a file.
///
/// A conflicted value in a virtual base equals no committed value, so two different resolutions conflict again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Value {
    pub file: Option<FileState>,
    pub conflict: Option<ConflictKind>,
}

impl From<Option<FileState>> for Value {
    fn from(file: Option<FileState>) -> Self {
        Self { file, conflict: None }
    }
}

impl Value {
    /// Keeps the conflict of `other`, an input of this value, unless this value has its own.
    pub fn inherit_conflict(self, other: Self) -> Self {
        Self { conflict: self.conflict.or(other.conflict), ..self }
    }
}

/// Merges files, and holds the merged content, most of which is never stored.
pub(super) struct FileMerger<'a> {
    history: &'a History,
    merged_contents: HashMap<Reference, Bytes>,
}

impl<'a> FileMerger<'a> {
    pub fn new(history: &'a History) -> Self {
        Self { history, merged_contents: HashMap::new() }
    }

    /// Returns `content` if a merge of this `FileMerger` produced it.
    pub fn get_merged_content(&self, content: Reference) -> Option<Bytes> {
        self.merged_contents.get(&content).cloned()
    }

    /// Returns merged or stored content, unless it is over [`MAX_TEXT_MERGE_BYTES`].
    pub fn read_content(&self, content: Reference) -> Result<Option<Bytes>> {
        match self.get_merged_content(content) {
            Some(bytes) => Ok(Some(bytes).filter(|bytes| bytes.len() <= MAX_TEXT_MERGE_BYTES)),
            None => self.history.read_content(content, MAX_TEXT_MERGE_BYTES),
        }
    }

    pub fn merge_values(&mut self, base: Value, [left, right]: [Value; 2]) -> Result<Value> {
        let merged = match (left.file, right.file) {
            _ if left.file == right.file => left,
            _ if left == base => return Ok(right),
            _ if right == base => return Ok(left),
            (Some(left), Some(right)) => self.merge_files(base, [left, right])?,
            (left, right) => Value { file: left.or(right), conflict: Some(ConflictKind::EditDelete) },
        };
        Ok(merged.inherit_conflict(left).inherit_conflict(right))
    }

    fn merge_files(&mut self, base: Value, [left, right]: [FileState; 2]) -> Result<Value> {
        let keep_left = |kind| Ok(Value { file: Some(left), conflict: Some(kind) });
        let is_symlink = left.mode == Mode::Symlink;
        if is_symlink != (right.mode == Mode::Symlink) {
            return keep_left(ConflictKind::Mode);
        }
        // A base of another type, or one that stands for two unmerged values, says nothing about either side.
        let base_file = base.file.filter(|file| (file.mode == Mode::Symlink) == is_symlink);
        let base_file = base_file.filter(|_| base.conflict != Some(ConflictKind::Mode));
        let mode = merge_scalars(base_file.map(|file| file.mode), [left.mode, right.mode]);
        let mut conflict = mode.is_none().then_some(ConflictKind::Mode);
        let is_base_merged = !matches!(base.conflict, Some(ConflictKind::Symlink | ConflictKind::Binary));
        let base_content = base_file.filter(|_| is_base_merged).map(|file| file.content);
        let content = match merge_scalars(base_content, [left.content, right.content]) {
            Some(content) => content,
            None if is_symlink => return keep_left(ConflictKind::Symlink),
            None => {
                let Some([base_text, left_text, right_text]) =
                    self.read_texts([base_content, Some(left.content), Some(right.content)])?
                else {
                    return keep_left(ConflictKind::Binary);
                };
                let merged = merge_text(&base_text, [&left_text, &right_text]);
                if merged.has_conflicts {
                    conflict =
                        Some(if base.file.is_some() { ConflictKind::Content } else { ConflictKind::AddAdd });
                }
                let content = hash_file(merged.content.as_slice())?;
                self.merged_contents.insert(content, merged.content.into());
                content
            }
        };
        Ok(Value { file: Some(FileState { mode: mode.unwrap_or(left.mode), content }), conflict })
    }

    /// Returns the texts, with an empty one for `None`, unless one is binary or too large.
    fn read_texts(&self, contents: [Option<Reference>; 3]) -> Result<Option<[Bytes; 3]>> {
        let mut texts = [const { Bytes::new() }; 3];
        for (text, content) in texts.iter_mut().zip(contents) {
            match content.map_or(Ok(Some(Bytes::new())), |content| self.read_content(content))? {
                Some(bytes) if !is_binary(&bytes) => *text = bytes,
                _ => return Ok(None),
            }
        }
        Ok(Some(texts))
    }
}

/// Returns the merged value, unless both sides changed it differently.
fn merge_scalars<T: PartialEq + Copy>(base: Option<T>, [left, right]: [T; 2]) -> Option<T> {
    if left == right || base == Some(right) { Some(left) } else { (base == Some(left)).then_some(right) }
}
