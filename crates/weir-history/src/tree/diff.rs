//! The difference between two trees, from the links that their chains do not share.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use weir_format::path::iterate_ancestors;
use weir_format::{Entry, FileState};

use super::Tree;
use super::overlay::{Overlay, OverlayEntry};

/// A path whose file differs between two trees. `None` means that there is no file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The path of the file.
    pub path: Vec<u8>,
    /// The file in the old tree.
    pub old: Option<FileState>,
    /// The file in the new tree.
    pub new: Option<FileState>,
}

impl Change {
    /// Returns the manifest entry that makes this change.
    pub fn to_entry(&self) -> Entry<'_> {
        Entry {
            path: &self.path,
            file: self.new,
        }
    }
}

impl Tree {
    /// Returns the changes from this tree to `new`, sorted by path. Implicit removals are listed too.
    ///
    /// The cost is proportional to the entries above the newest link that both chains share.
    pub fn diff(&self, new: &Tree) -> Vec<Change> {
        self.diff_within(new, usize::MAX)
            .expect("no diff is longer than the limit")
    }

    /// As [`Tree::diff`], but gives up as soon as there are more than `max_count` changes.
    pub(crate) fn diff_within(&self, new: &Tree, max_count: usize) -> Option<Vec<Change>> {
        let pairs = self.layers.iter().rev().zip(new.layers.iter().rev());
        let shared_count = pairs
            .take_while(|(old_layer, new_layer)| old_layer.id() == new_layer.id())
            .count();
        let [mut old_entries, mut new_entries] = [self, new].map(|tree| {
            Overlay::new(&tree.layers[..tree.layers.len() - shared_count], b"").peekable()
        });
        let mut changes = Vec::new();
        let mut replaced_paths = ReplacedPaths::default();
        while changes.len() <= max_count {
            let (path, order) = match (old_entries.peek(), new_entries.peek()) {
                (None, None) => break,
                (Some(old), None) => (old.path, Ordering::Less),
                (None, Some(new)) => (new.path, Ordering::Greater),
                (Some(old), Some(new)) => (old.path.min(new.path), old.path.cmp(new.path)),
            };
            let complete = |tree: &Tree, entry: Option<OverlayEntry<'_>>| match entry {
                Some(entry) => (entry.file, entry.was_set),
                None if shared_count == 0 => (None, false),
                None => (tree.find_file(path), false),
            };
            let (old_file, old_was_set) = complete(self, old_entries.next_if(|_| order.is_le()));
            let (new_file, new_was_set) = complete(new, new_entries.next_if(|_| order.is_ge()));
            // Setting a path on one side may remove shared files that no entry names and the other side keeps.
            if shared_count > 0 && new_was_set && !old_was_set && old_file.is_none() {
                replaced_paths.collect(self, 0, path);
            } else if shared_count > 0 && old_was_set && !new_was_set && new_file.is_none() {
                replaced_paths.collect(new, 1, path);
            }
            if old_file != new_file {
                changes.push(Change {
                    path: path.to_vec(),
                    old: old_file,
                    new: new_file,
                });
            }
        }
        if !replaced_paths.paths.is_empty() {
            let candidates = replaced_paths.paths.into_iter().map(|path| Change {
                path: path.to_vec(),
                old: self.find_file(path),
                new: new.find_file(path),
            });
            changes.extend(candidates.filter(|change| change.old != change.new));
            changes.sort_by(|left, right| left.path.cmp(&right.path));
            changes.dedup();
        }
        Some(changes).filter(|changes| changes.len() <= max_count)
    }
}

/// The files of one tree that lie above or below a path that the other tree sets.
#[derive(Default)]
struct ReplacedPaths<'a> {
    paths: BTreeSet<&'a [u8]>,
    /// For each side, the last path whose ancestors were looked up.
    checked_paths: [&'a [u8]; 2],
}

impl<'a> ReplacedPaths<'a> {
    fn collect(&mut self, tree: &'a Tree, side_index: usize, set_path: &'a [u8]) {
        let checked_path = std::mem::replace(&mut self.checked_paths[side_index], set_path);
        let is_checked = |ancestor: &[u8]| checked_path.starts_with(&set_path[..=ancestor.len()]);
        let ancestors = iterate_ancestors(set_path).filter(|ancestor| !is_checked(ancestor));
        self.paths
            .extend(ancestors.filter(|ancestor| tree.find_file(ancestor).is_some()));
        self.paths
            .extend(tree.iterate_directory(set_path).map(|(path, _)| path));
    }
}
