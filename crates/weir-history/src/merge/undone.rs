//! Finds the parts of a commit's changes that a later tree has undone.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use foldhash::HashMap;
use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::path::split_path;
use weir_format::{FileState, Id};

use super::tree::Path;
use crate::lines::LineComparer;
use crate::text::is_binary;
use crate::{Change, History, LogFilter, Result, Tree};

/// A part of the change of one file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ChangePart {
    /// Its addition, its deletion, or content that has no lines.
    File,
    Mode,
    /// The hunk with this index.
    Hunk(usize),
}

/// The most earlier versions of a file that are searched for a revert which later edits have hidden.
const MAX_SEARCHED_VERSION_COUNT: usize = 256;

/// Where [`History::find_undone_path`] looks.
#[derive(Clone, Copy)]
pub struct UndoneQuery<'a> {
    /// The tree that may have undone a change.
    pub tree: &'a Tree,
    /// A part that one of these has undone too does not count.
    pub other_trees: &'a [Tree],
    /// Two visible manifests. The first parents from the second back to the first are the history of `tree`.
    pub recent_range: [Id; 2],
}

/// What a later version of a file has done to the parts of a change. It has the other parts intact.
#[derive(Default)]
struct LaterParts {
    undone: BTreeSet<ChangePart>,
    /// The hunks that it has replaced with other lines.
    edited: BTreeSet<ChangePart>,
}

/// A tree that descends from the changed one.
struct LaterTree<'a> {
    tree: &'a Tree,
    /// The new paths of the changed files, once one of them was found missing.
    renames: Option<BTreeMap<Path, Path>>,
}

impl History {
    /// Returns a path at which the query's tree has undone a part of the change from `old` to `new`.
    ///
    /// A part is the addition, deletion or mode of a file, or a hunk. It follows renames. Attributes do not apply,
    /// because they settle overlaps that prove nothing here.
    pub fn find_undone_path(
        &self,
        [old, new]: [&Tree; 2],
        UndoneQuery {
            tree,
            other_trees,
            recent_range,
        }: UndoneQuery<'_>,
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
                let mut path = &change.path;
                if later.tree.find_file(path).is_none() && change.new.is_some() {
                    if later.renames.is_none() {
                        let range = (index == 0).then_some(recent_range);
                        later.renames =
                            Some(self.find_renames_of(&changes, new, later.tree, range)?);
                    }
                    path = later
                        .renames
                        .as_ref()
                        .and_then(|map| map.get(path))
                        .unwrap_or(path);
                }
                let LaterParts { undone, edited } =
                    self.compare_parts(change, later.tree.find_file(path))?;
                parts = match index {
                    0 => &undone | &self.find_hidden_reverts(change, edited, path, recent_range)?,
                    _ => &parts - &undone,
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

    /// Returns those of the `edited` hunks that an earlier version of `path` had undone, and no later one restored.
    fn find_hidden_reverts(
        &self,
        change: &Change,
        mut edited: BTreeSet<ChangePart>,
        path: &[u8],
        [oldest_id, newest_id]: [Id; 2],
    ) -> Result<BTreeSet<ChangePart>> {
        let mut undone = BTreeSet::new();
        if edited.is_empty() {
            return Ok(undone);
        }
        let filter = LogFilter {
            excluded_id: Some(oldest_id),
            first_parent: true,
            ..LogFilter::default()
        };
        let log = self.iterate_filtered_log(&[newest_id], vec![path.to_vec()], filter)?;
        for manifest in log.take(MAX_SEARCHED_VERSION_COUNT) {
            let parts =
                self.compare_parts(change, self.load_tree(manifest?.id())?.find_file(path))?;
            undone.extend(&edited & &parts.undone);
            edited = &edited & &parts.edited;
            if edited.is_empty() {
                break;
            }
        }
        Ok(undone)
    }

    /// Returns the new paths of the files of `changes`. `recent_range` is the history of `new`, if that is known.
    fn find_renames_of(
        &self,
        changes: &[Change],
        old: &Tree,
        new: &Tree,
        recent_range: Option<[Id; 2]>,
    ) -> Result<BTreeMap<Path, Path>> {
        let is_changed = |path: &[u8]| {
            changes
                .binary_search_by(|change| change.path[..].cmp(path))
                .is_ok()
        };
        let later_changes = self.list_structural_changes(old, new);
        // A merge pairs no empty files, and none with equal rivals. Here a copy with the same name will do,
        // unless the history shows that the file was deleted without one.
        let mut added_paths = HashMap::default();
        for change in later_changes.iter().filter(|change| change.old.is_none()) {
            added_paths.insert((split_path(&change.path).1, change.new), &change.path);
        }
        let mut renames = BTreeMap::new();
        for change in later_changes.iter().filter(|change| change.new.is_none()) {
            if let Some(&path) = added_paths.get(&(split_path(&change.path).1, change.old))
                && is_changed(&change.path)
                && !recent_range.map_or(Ok(false), |range| {
                    self.is_deleted_without_copy(&change.path, range)
                })?
            {
                renames.insert(change.path.clone(), path.clone());
            }
        }
        renames.extend(self.detect_renames(later_changes, is_changed)?);
        Ok(renames)
    }

    /// Returns whether the range's last change of `path` deleted it, and added no file with its name and content.
    fn is_deleted_without_copy(&self, path: &[u8], range: [Id; 2]) -> Result<bool> {
        let [oldest_id, newest_id] = range;
        let filter = LogFilter {
            excluded_id: Some(oldest_id),
            first_parent: true,
            ..LogFilter::default()
        };
        let mut log = self.iterate_filtered_log(&[newest_id], vec![path.to_vec()], filter)?;
        let Some(manifest) = log.next().transpose()? else {
            return Ok(false);
        };
        let Some(&parent_id) = manifest.header().parents.first() else {
            return Ok(false);
        };
        let (old, new) = (self.load_tree(parent_id)?, self.load_tree(manifest.id())?);
        if new.find_file(path).is_some() {
            return Ok(false);
        }
        let (name, file) = (split_path(path).1, old.find_file(path));
        let is_copy = |change: &Change| {
            change.old.is_none() && change.new == file && split_path(&change.path).1 == name
        };
        Ok(!self.list_structural_changes(&old, &new).iter().any(is_copy))
    }

    fn compare_parts(&self, change: &Change, current: Option<FileState>) -> Result<LaterParts> {
        let mut parts = LaterParts::default();
        let (Some(old), Some(new), Some(current)) = (change.old, change.new, current) else {
            parts
                .undone
                .extend((current == change.old).then_some(ChangePart::File));
            return Ok(parts);
        };
        if old.mode != new.mode && current.mode == old.mode {
            parts.undone.insert(ChangePart::Mode);
        }
        if [old.content, current.content].contains(&new.content) {
            return Ok(parts);
        }
        let read_text = |file: FileState| -> Result<Option<Bytes>> {
            let content = self.read_content(file.content, MAX_TEXT_MERGE_BYTES)?;
            Ok(content.filter(|content| !is_binary(content)))
        };
        let (Some(old_text), Some(new_text)) = (read_text(old)?, read_text(new)?) else {
            parts
                .undone
                .extend((current.content == old.content).then_some(ChangePart::File));
            return Ok(parts);
        };
        let Some(current_text) = read_text(current)? else {
            return Ok(parts);
        };
        let mut comparer = LineComparer::new(&new_text);
        let (old_lines, inverse_hunks) = comparer.compare_text(&old_text);
        let (current_lines, later_hunks) = comparer.compare_text(&current_text);
        for (index, inverse) in inverse_hunks.into_iter().enumerate() {
            // A hunk that deleted lines has none in `new`, so any hunk at that position has changed it.
            let margin = usize::from(inverse.old.is_empty());
            let later_index =
                later_hunks.partition_point(|hunk| hunk.old.end + margin <= inverse.old.start);
            let Some(later) = later_hunks
                .get(later_index)
                .filter(|hunk| hunk.old.start < inverse.old.end + margin)
            else {
                continue;
            };
            let is_undone = later.old == inverse.old
                && current_lines.get_text(later.new.clone()) == old_lines.get_text(inverse.new);
            if is_undone {
                parts.undone.insert(ChangePart::Hunk(index));
            } else {
                parts.edited.insert(ChangePart::Hunk(index));
            }
        }
        Ok(parts)
    }
}
