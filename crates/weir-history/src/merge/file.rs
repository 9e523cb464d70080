//! The three-way merge of one file's presence, mode and content.

use weir_format::{FileState, Mode, Reference};

use super::ConflictKind;
use super::content::ContentOutput;

/// What a merged tree holds at one path.
///
/// A conflicted entry of a virtual base equals no committed one, so two different resolutions conflict again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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
    /// Returns the entry with `conflict`, unless it has one of its own.
    pub(super) fn or_conflict(self, conflict: impl Into<Option<ConflictKind>>) -> Self {
        Self {
            conflict: self.conflict.or(conflict.into()),
            ..self
        }
    }
}

/// Who reads the result of a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MergePurpose {
    /// The user, who gets conflict markers with the first side as "ours".
    Output,
    /// As `Output`, but the sides have an order, so a union has the first side's lines first.
    Landing,
    /// Another merge. The result does not depend on the order of the sides, and directory renames are not inferred.
    VirtualBase,
}

/// The result of [`merge_entries`].
pub(super) enum FileMerge {
    Finished(MergedEntry),
    /// Both sides changed the content.
    NeedsLineMerge(PendingFile),
}

/// A merge of a file that lacks only the result of its line merge.
pub(super) struct PendingFile {
    /// Without a base, the base is empty.
    pub base: Option<Reference>,
    pub sides: [Reference; 2],
    mode: Mode,
    /// The kind that a conflict of lines has.
    line_conflict: ConflictKind,
    /// The conflict that remains after a clean line merge.
    other_conflict: Option<ConflictKind>,
}

impl PendingFile {
    /// `output` is `None` if the file cannot be merged by line.
    pub(super) fn finish(&self, output: Option<ContentOutput>) -> MergedEntry {
        let (content, conflict) = match output {
            None => (self.sides[0], Some(ConflictKind::Binary)),
            Some(output) if output.has_conflicts => (output.content, Some(self.line_conflict)),
            Some(output) => (output.content, self.other_conflict),
        };
        MergedEntry {
            file: Some(FileState {
                mode: self.mode,
                content,
            }),
            conflict,
        }
    }
}

/// Merges the entries of one file, without reading content.
pub(super) fn merge_entries(
    base: MergedEntry,
    mut sides: [MergedEntry; 2],
    purpose: MergePurpose,
) -> FileMerge {
    if let Some(entry) = merge_scalars(Some(base), sides) {
        return FileMerge::Finished(entry);
    }
    if purpose == MergePurpose::VirtualBase {
        sides.sort_unstable();
    }
    let finish = |file, conflict: Option<ConflictKind>| {
        let conflict = conflict.or(sides[0].conflict).or(sides[1].conflict);
        FileMerge::Finished(MergedEntry { file, conflict })
    };
    let (left, right) = match sides.map(|side| side.file) {
        [left, right] if left == right => return finish(left, None),
        [Some(left), Some(right)] => (left, right),
        [left, right] => return finish(left.or(right), Some(ConflictKind::EditDelete)),
    };
    let is_symlink = left.mode == Mode::Symlink;
    if is_symlink != (right.mode == Mode::Symlink) {
        return finish(Some(left), Some(ConflictKind::Mode));
    }

    // A base of another type, or one that stands for two unmerged values, says nothing about either side.
    let base_file = match base.conflict {
        Some(ConflictKind::Mode) => None,
        _ => base
            .file
            .filter(|file| (file.mode == Mode::Symlink) == is_symlink),
    };
    let base_content = match base.conflict {
        Some(ConflictKind::Symlink | ConflictKind::Binary) => None,
        _ => base_file.map(|file| file.content),
    };
    let (mode, mode_conflict) =
        match merge_scalars(base_file.map(|file| file.mode), [left.mode, right.mode]) {
            Some(mode) => (mode, None),
            None => (left.mode, Some(ConflictKind::Mode)),
        };
    let contents = [left.content, right.content];
    if let Some(content) = merge_scalars(base_content, contents) {
        return finish(Some(FileState { mode, content }), mode_conflict);
    }
    if is_symlink {
        return finish(Some(left), Some(ConflictKind::Symlink));
    }

    let is_output = purpose != MergePurpose::VirtualBase;
    // A replayed resolution removes a side's placeholders, so in a virtual base the merged text decides.
    let side_conflict = sides
        .iter()
        .filter_map(|side| side.conflict)
        .find(|kind| is_output || !kind.has_markers());
    FileMerge::NeedsLineMerge(PendingFile {
        base: base_content,
        sides: contents,
        mode,
        line_conflict: if is_output && base.file.is_none() {
            ConflictKind::AddAdd
        } else {
            ConflictKind::Content
        },
        other_conflict: mode_conflict.or(side_conflict),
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
