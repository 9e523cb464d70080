//! The three-way merge of one file's presence, mode and content.

use weir_format::{FileState, Mode};

use super::ConflictKind;
use super::content::{ContentInputs, ContentOutput};
use crate::Result;

/// What a merged tree holds at one path. A conflict always comes with a file.
///
/// A conflicted value in a virtual base equals no committed value, so two different resolutions conflict again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct MergedEntry {
    pub file: Option<FileState>,
    pub conflict: Option<ConflictKind>,
}

impl From<Option<FileState>> for MergedEntry {
    fn from(file: Option<FileState>) -> Self {
        Self {
            file,
            conflict: None,
        }
    }
}

impl MergedEntry {
    /// A base that was not computed. Any difference between the sides conflicts.
    pub const UNKNOWN: Self = Self {
        file: None,
        conflict: Some(ConflictKind::Content),
    };

    /// Keeps the conflict of `other`, an input of this value, unless this value has its own.
    pub fn inherit_conflict(self, other: Self) -> Self {
        Self {
            conflict: self.conflict.or(other.conflict),
            ..self
        }
    }
}

/// Merges two values. `merge_content` is called if both sides changed a file's content.
pub(super) fn merge_values(
    base: MergedEntry,
    [left, right]: [MergedEntry; 2],
    merge_content: impl FnOnce(ContentInputs) -> Result<Option<ContentOutput>>,
) -> Result<MergedEntry> {
    let merged = match (left.file, right.file) {
        _ if left.file == right.file => left,
        _ if left == base => return Ok(right),
        _ if right == base => return Ok(left),
        (Some(left), Some(right)) => merge_files(base, [left, right], merge_content)?,
        (left, right) => MergedEntry {
            file: left.or(right),
            conflict: Some(ConflictKind::EditDelete),
        },
    };
    Ok(merged.inherit_conflict(left).inherit_conflict(right))
}

fn merge_files(
    base: MergedEntry,
    [left, right]: [FileState; 2],
    merge_content: impl FnOnce(ContentInputs) -> Result<Option<ContentOutput>>,
) -> Result<MergedEntry> {
    let is_symlink = left.mode == Mode::Symlink;
    if is_symlink != (right.mode == Mode::Symlink) {
        return Ok(MergedEntry {
            file: Some(left),
            conflict: Some(ConflictKind::Mode),
        });
    }
    // A base of another type, or one that stands for two unmerged values, says nothing about either side.
    let base_file = base
        .file
        .filter(|file| (file.mode == Mode::Symlink) == is_symlink);
    let base_file = base_file.filter(|_| base.conflict != Some(ConflictKind::Mode));
    let mode = merge_scalars(base_file.map(|file| file.mode), [left.mode, right.mode]);
    let is_base_merged = !matches!(
        base.conflict,
        Some(ConflictKind::Symlink | ConflictKind::Binary)
    );
    let base_content = base_file
        .filter(|_| is_base_merged)
        .map(|file| file.content);
    let inputs = ContentInputs {
        base: base_content,
        is_base_unknown: base == MergedEntry::UNKNOWN,
        sides: [left.content, right.content],
    };
    let (content, conflict) = match merge_scalars(inputs.base, inputs.sides) {
        Some(content) => (content, None),
        None if is_symlink => (left.content, Some(ConflictKind::Symlink)),
        None => match merge_content(inputs)? {
            None => (left.content, Some(ConflictKind::Binary)),
            Some(ContentOutput {
                content,
                has_conflicts,
            }) => {
                let kind = if base.file.is_some() {
                    ConflictKind::Content
                } else {
                    ConflictKind::AddAdd
                };
                (content, has_conflicts.then_some(kind))
            }
        },
    };
    let file = FileState {
        mode: mode.unwrap_or(left.mode),
        content,
    };
    Ok(MergedEntry {
        file: Some(file),
        conflict: conflict.or(mode.is_none().then_some(ConflictKind::Mode)),
    })
}

/// Returns the merged value, unless both sides changed it differently.
fn merge_scalars<T: PartialEq + Copy>(base: Option<T>, [left, right]: [T; 2]) -> Option<T> {
    if left == right || base == Some(right) {
        Some(left)
    } else {
        (base == Some(left)).then_some(right)
    }
}
