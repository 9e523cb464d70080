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
    /// The tree that may have undone a change comes last. Before it are its first parents, back to a visible one.
    pub recent_trees: &'a [Tree],
    /// A part that one of these has undone too does not count.
    pub other_trees: &'a [Tree],
    /// The search of the history of `recent_trees` ends at this manifest.
    pub oldest_id: Id,
}

impl<'a> UndoneQuery<'a> {
    fn get_tree(&self) -> &'a Tree {
        self.recent_trees.last().expect("recent_trees is not empty")
    }

    fn has_other_tree_file(&self, path: &[u8], file: Option<FileState>) -> bool {
        let has_file = |other: &Tree| other.find_file(path) == file;
        file.is_some() && self.other_trees.iter().any(has_file)
    }
}

/// What a later version of a file has done to the parts of a change. It has the other parts intact.
#[derive(Default)]
struct LaterParts {
    undone: BTreeSet<ChangePart>,
    /// The parts that it has replaced with other content.
    edited: BTreeSet<ChangePart>,
}

/// Compares `current` with a change of content that has no hunks. It reads no content.
fn compare_whole_file(change: &Change, current: Option<FileState>) -> LaterParts {
    let [old, new, current] = [change.old, change.new, current].map(|file| Some(file?.content));
    let mut parts = LaterParts::default();
    if current == old {
        parts.undone.insert(ChangePart::File);
    } else if current.is_some() && current != new {
        parts.edited.insert(ChangePart::File);
    }
    parts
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
    /// A part is the addition, deletion or mode of a file, a hunk, or the change of a submodule. It follows renames.
    /// Attributes do not apply, because they settle overlaps that prove nothing here.
    pub fn find_undone_path(
        &self,
        [old, new]: [&Tree; 2],
        query: UndoneQuery<'_>,
    ) -> Result<Option<Vec<u8>>> {
        let (tree, other_trees) = (query.get_tree(), query.other_trees);
        let changes = old.diff(new);
        let trees = [tree].into_iter().chain(other_trees);
        let mut later_trees = Vec::from_iter(trees.map(|tree| LaterTree {
            tree,
            renames: None,
        }));
        for change in &changes {
            // This settles nearly every change without reading content.
            let file = tree.find_file(&change.path);
            if file == change.new || query.has_other_tree_file(&change.path, file) {
                continue;
            }
            let mut parts = BTreeSet::new();
            for (index, later) in later_trees.iter_mut().enumerate() {
                let mut path = &change.path;
                if later.tree.find_file(path).is_none() && change.new.is_some() {
                    if later.renames.is_none() {
                        let query = (index == 0).then_some(query);
                        later.renames =
                            Some(self.find_renames_of(&changes, new, later.tree, query)?);
                    }
                    path = later
                        .renames
                        .as_ref()
                        .and_then(|map| map.get(path))
                        .unwrap_or(path);
                }
                let LaterParts { undone, edited } =
                    self.compare_parts(change, None, later.tree.find_file(path))?;
                parts = match index {
                    0 => &undone | &self.find_hidden_reverts(change, edited, path, query)?,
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
        self.find_undone_submodule([old, new], query)
    }

    /// Iterates over the trees before and after each change of `path` in the query's history, newest first.
    fn iterate_path_changes(
        &self,
        path: &[u8],
        query: UndoneQuery<'_>,
    ) -> Result<impl Iterator<Item = Result<[Tree; 2]>>> {
        let pairs = query.recent_trees.windows(2).rev();
        let recent_changes = pairs
            .filter(|pair| pair[0].find_file(path) != pair[1].find_file(path))
            .map(|pair| Ok([pair[0].clone(), pair[1].clone()]));
        let filter = LogFilter {
            excluded_id: Some(query.oldest_id),
            first_parent: true,
            ..LogFilter::default()
        };
        let visible_id = query.recent_trees[0].id();
        let log = self.iterate_filtered_log(visible_id.as_slice(), vec![path.to_vec()], filter)?;
        Ok(recent_changes.chain(log.map(|manifest| {
            let manifest = manifest?;
            let parent_id = self.find_first_parent(manifest.header())?;
            Ok([self.load_tree(parent_id)?, self.load_tree(manifest.id())?])
        })))
    }

    /// Returns those of the `edited` parts that an earlier version of `path` had undone, and no later one restored.
    fn find_hidden_reverts(
        &self,
        change: &Change,
        mut edited: BTreeSet<ChangePart>,
        path: &[u8],
        query: UndoneQuery<'_>,
    ) -> Result<BTreeSet<ChangePart>> {
        let mut undone = BTreeSet::new();
        if edited.is_empty() {
            return Ok(undone);
        }
        let path_changes = self.iterate_path_changes(path, query)?;
        let mut later_files = Vec::new();
        for trees in path_changes.take(MAX_SEARCHED_VERSION_COUNT) {
            let [previous, file] = trees?.map(|tree| tree.find_file(path));
            if query.has_other_tree_file(path, file) {
                break;
            }
            // This step was itself reverted.
            if previous.is_some() && later_files.contains(&previous) {
                continue;
            }
            later_files.push(file);
            let parts = if edited.contains(&ChangePart::File) {
                compare_whole_file(change, file)
            } else {
                self.compare_parts(change, previous, file)?
            };
            undone.extend(&edited & &parts.undone);
            edited = &edited & &parts.edited;
            // Before a rename, `path` named another file.
            if edited.is_empty() || previous.is_none() && path != change.path {
                break;
            }
        }
        Ok(undone)
    }

    /// Returns the new paths of the files of `changes`. `query` has the history of `new`, if that is known.
    fn find_renames_of(
        &self,
        changes: &[Change],
        old: &Tree,
        new: &Tree,
        query: Option<UndoneQuery<'_>>,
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
                && !query.map_or(Ok(false), |query| {
                    self.is_deleted_without_copy(&change.path, query)
                })?
            {
                renames.insert(change.path.clone(), path.clone());
            }
        }
        renames.extend(self.detect_renames(later_changes, is_changed)?);
        Ok(renames)
    }

    /// Returns whether the query's history deleted `path`, and every file of its name and content that a deletion added.
    fn is_deleted_without_copy(&self, path: &[u8], query: UndoneQuery<'_>) -> Result<bool> {
        let name = split_path(path).1;
        let mut paths = vec![path.to_vec()];
        let mut seen_paths = BTreeSet::new();
        while let Some(path) = paths.pop() {
            if query.get_tree().find_file(&path).is_some() {
                return Ok(false);
            }
            let Some(trees) = self.iterate_path_changes(&path, query)?.next() else {
                return Ok(false);
            };
            let [old, new] = trees?;
            let file = old.find_file(&path);
            for change in self.list_structural_changes(&old, &new) {
                if change.old.is_none()
                    && change.new == file
                    && split_path(&change.path).1 == name
                    && seen_paths.insert(change.path.clone())
                {
                    paths.push(change.path);
                }
            }
        }
        Ok(true)
    }

    /// `previous` is the version before `current`. It tells a revert beside another edit from an edit of the hunk.
    fn compare_parts(
        &self,
        change: &Change,
        previous: Option<FileState>,
        current: Option<FileState>,
    ) -> Result<LaterParts> {
        let mut parts = LaterParts::default();
        let (Some(old), Some(new), Some(current)) = (change.old, change.new, current) else {
            return Ok(compare_whole_file(change, current));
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
            let mut file_parts = compare_whole_file(change, Some(current));
            file_parts.undone.extend(parts.undone);
            return Ok(file_parts);
        };
        let Some(current_text) = read_text(current)? else {
            return Ok(parts);
        };
        let mut comparer = LineComparer::new(&new_text);
        let (old_lines, inverse_hunks) = comparer.compare_text(&old_text);
        let (current_lines, later_hunks) = comparer.compare_text(&current_text);
        let previous_text = previous.map(read_text).transpose()?.flatten();
        let last_step = previous_text
            .as_ref()
            .map(|text| LineComparer::new(&current_text).compare_text(text));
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
            let removed_text = old_lines.get_text(inverse.new);
            let added_text = comparer.base.get_text(inverse.old.clone());
            // With the lines on both sides edited, the deleted ones may belong anywhere within `later`.
            let is_enclosed =
                later.old.start < inverse.old.start && inverse.old.end < later.old.end;
            // Whether the step from `previous` made that replacement within `later`.
            let is_replaced = |before: &[u8], after: &[u8]| {
                last_step.as_ref().is_some_and(|(previous_lines, hunks)| {
                    hunks[hunks.partition_point(|hunk| hunk.old.start < later.new.start)..]
                        .iter()
                        .take_while(|hunk| hunk.old.end <= later.new.end)
                        // Any other insertion among others' lines, or one of blank lines and brackets, is a coincidence.
                        .filter(|hunk| {
                            let is_at_edge =
                                hunk.old.start == later.new.start || hunk.old.end == later.new.end;
                            !before.is_empty()
                                || (is_at_edge || is_enclosed)
                                    && after.iter().any(u8::is_ascii_alphanumeric)
                        })
                        .any(|hunk| {
                            previous_lines.get_text(hunk.new.clone()) == before
                                && current_lines.get_text(hunk.old.clone()) == after
                        })
                })
            };
            let is_inverse = later.old == inverse.old
                && current_lines.get_text(later.new.clone()) == removed_text;
            if is_inverse || is_replaced(added_text, removed_text) {
                parts.undone.insert(ChangePart::Hunk(index));
            } else if !is_replaced(removed_text, added_text) {
                parts.edited.insert(ChangePart::Hunk(index));
            }
        }
        Ok(parts)
    }
}
