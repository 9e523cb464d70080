//! Finds the parts of a commit's changes that a later tree has undone.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use weir_format::FileState;
use weir_format::limits::MAX_TEXT_MERGE_BYTES;

use super::tree::Path;
use crate::lines::LineComparer;
use crate::text::is_binary;
use crate::{Change, History, Result, Tree};

/// A part of the change of one file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ChangePart {
    /// Its addition, its deletion, or content that has no lines.
    File,
    Mode,
    /// The hunk with this index.
    Hunk(usize),
}

/// A tree that descends from the changed one.
struct LaterTree<'a> {
    tree: &'a Tree,
    /// The new paths of the changed files, once one of them was found missing.
    renames: Option<BTreeMap<Path, Path>>,
}

impl History {
    /// Returns a path at which `tree` has undone a part of the change from `old` to `new`, and none of `other_trees` has.
    ///
    /// A part is the addition, deletion or mode of a file, or a hunk. It follows renames. Attributes do not apply,
    /// because they settle overlaps that prove nothing here.
    pub fn find_undone_path(
        &self,
        [old, new]: [&Tree; 2],
        tree: &Tree,
        other_trees: &[Tree],
    ) -> Result<Option<Vec<u8>>> {
        let changes = old.diff(new);
        let trees = [tree].into_iter().chain(other_trees);
        let mut later_trees = Vec::from_iter(trees.map(|tree| LaterTree {
            tree,
            renames: None,
        }));
        for change in &changes {
            // This settles nearly every change without reading content.
            let file = tree.find_file(&change.path);
            let has_same_file = |other: &Tree| other.find_file(&change.path) == file;
            if file == change.new || file.is_some() && other_trees.iter().any(has_same_file) {
                continue;
            }
            let mut parts = BTreeSet::new();
            for (index, later) in later_trees.iter_mut().enumerate() {
                let mut file = later.tree.find_file(&change.path);
                if file.is_none() && change.new.is_some() {
                    if later.renames.is_none() {
                        later.renames = Some(self.find_renames_of(&changes, new, later.tree)?);
                    }
                    let target = later.renames.as_ref().and_then(|map| map.get(&change.path));
                    file = target.and_then(|path| later.tree.find_file(path));
                }
                let undone_parts = self.list_undone_parts(change, file)?;
                parts = match index {
                    0 => undone_parts,
                    _ => &parts - &undone_parts,
                };
                if parts.is_empty() {
                    break;
                }
            }
            if !parts.is_empty() {
                return Ok(Some(change.path.clone()));
            }
        }
        Ok(None)
    }

    fn find_renames_of(
        &self,
        changes: &[Change],
        old: &Tree,
        new: &Tree,
    ) -> Result<BTreeMap<Path, Path>> {
        let is_changed = |path: &[u8]| {
            changes
                .binary_search_by(|change| change.path[..].cmp(path))
                .is_ok()
        };
        self.detect_renames(self.list_structural_changes(old, new), is_changed)
    }

    fn list_undone_parts(
        &self,
        change: &Change,
        current: Option<FileState>,
    ) -> Result<BTreeSet<ChangePart>> {
        let mut parts = BTreeSet::new();
        let (Some(old), Some(new), Some(current)) = (change.old, change.new, current) else {
            parts.extend((current == change.old).then_some(ChangePart::File));
            return Ok(parts);
        };
        if old.mode != new.mode && current.mode == old.mode {
            parts.insert(ChangePart::Mode);
        }
        if [old.content, current.content].contains(&new.content) {
            return Ok(parts);
        }
        let read_text = |file: FileState| -> Result<Option<Bytes>> {
            let content = self.read_content(file.content, MAX_TEXT_MERGE_BYTES)?;
            Ok(content.filter(|content| !is_binary(content)))
        };
        let (Some(old_text), Some(new_text)) = (read_text(old)?, read_text(new)?) else {
            parts.extend((current.content == old.content).then_some(ChangePart::File));
            return Ok(parts);
        };
        let Some(current_text) = read_text(current)? else {
            return Ok(parts);
        };
        let mut comparer = LineComparer::new(&new_text);
        let (old_lines, inverse_hunks) = comparer.compare_text(&old_text);
        let (current_lines, later_hunks) = comparer.compare_text(&current_text);
        for (index, inverse) in inverse_hunks.into_iter().enumerate() {
            let later_index =
                later_hunks.partition_point(|hunk| hunk.old.start < inverse.old.start);
            if later_hunks.get(later_index).is_some_and(|later| {
                later.old == inverse.old
                    && current_lines.get_text(later.new.clone()) == old_lines.get_text(inverse.new)
            }) {
                parts.insert(ChangePart::Hunk(index));
            }
        }
        Ok(parts)
    }
}
