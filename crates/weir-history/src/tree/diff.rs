//! The difference between two trees, from the links that their chains do not share.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::iter::Peekable;

use weir_format::path::iterate_ancestors;
use weir_format::{Entry, FileState};

use super::overlay::Overlay;
use super::{Layer, Tree, find_file_in, iterate_directory_in};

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
        let shared_layers = &self.layers[self.layers.len() - shared_count..];
        let [mut old_side, mut new_side] =
            [self, new].map(|tree| DiffSide::new(tree, shared_count));
        let mut changes = Vec::new();
        let mut replaced_paths = ReplacedPaths::default();
        while changes.len() <= max_count {
            let (path, order) = match (old_side.entries.peek(), new_side.entries.peek()) {
                (None, None) => break,
                (Some(old), None) => (old.path, Ordering::Less),
                (None, Some(new)) => (new.path, Ordering::Greater),
                (Some(old), Some(new)) => match old.path.cmp(new.path) {
                    Ordering::Greater => (new.path, Ordering::Greater),
                    order => (old.path, order),
                },
            };
            let (old_file, old_was_set) = old_side.take_file(path, order.is_le(), shared_layers);
            let (new_file, new_was_set) = new_side.take_file(path, order.is_ge(), shared_layers);
            // Setting a path on one side may remove shared files that no entry names and the other side keeps.
            if shared_count > 0
                && (new_was_set && !old_was_set && old_file.is_none()
                    || old_was_set && !new_was_set && new_file.is_none())
            {
                replaced_paths.collect(shared_layers, path);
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

/// The layers that only one tree of a diff has.
struct DiffSide<'a> {
    tree: &'a Tree,
    entries: Peekable<Overlay<'a>>,
    /// The paths that those layers set and that are byte prefixes of the last path.
    set_prefixes: Vec<&'a [u8]>,
}

impl<'a> DiffSide<'a> {
    fn new(tree: &'a Tree, shared_count: usize) -> Self {
        let layers = &tree.layers[..tree.layers.len() - shared_count];
        Self {
            tree,
            entries: Overlay::new(layers, b"").peekable(),
            set_prefixes: Vec::new(),
        }
    }

    /// Returns the tree's file at `path`, and whether one of these layers sets that. `path` follows those of earlier
    /// calls, and is that of the next entry if it `has_entry`, or else precedes it.
    fn take_file(
        &mut self,
        path: &'a [u8],
        has_entry: bool,
        shared_layers: &[Layer],
    ) -> (Option<FileState>, bool) {
        let entry = self.entries.next_if(|_| has_entry);
        if shared_layers.is_empty() {
            return entry.map_or((None, false), |entry| (entry.file, entry.was_set));
        }
        while (self.set_prefixes.pop_if(|prefix| !path.starts_with(prefix))).is_some() {}
        if let Some(entry) = entry {
            self.set_prefixes.extend(entry.was_set.then_some(path));
            return (entry.file, entry.was_set);
        }
        // Only an entry above or below `path` can remove the shared file there.
        let may_be_replaced = !self.set_prefixes.is_empty()
            || (self.entries.peek()).is_some_and(|next| next.path.starts_with(path));
        match may_be_replaced {
            true => (self.tree.find_file(path), false),
            false => (find_file_in(shared_layers, path), false),
        }
    }
}

/// The shared files that lie above or below a path that one tree sets.
#[derive(Default)]
struct ReplacedPaths<'a> {
    paths: BTreeSet<&'a [u8]>,
    /// The last path whose ancestors were looked up.
    checked_path: &'a [u8],
}

impl<'a> ReplacedPaths<'a> {
    fn collect(&mut self, shared_layers: &'a [Layer], set_path: &'a [u8]) {
        let checked_path = std::mem::replace(&mut self.checked_path, set_path);
        let is_checked = |ancestor: &[u8]| checked_path.starts_with(&set_path[..=ancestor.len()]);
        let ancestors = iterate_ancestors(set_path).filter(|ancestor| !is_checked(ancestor));
        self.paths
            .extend(ancestors.filter(|ancestor| find_file_in(shared_layers, ancestor).is_some()));
        self.paths
            .extend(iterate_directory_in(shared_layers, set_path).map(|(path, _)| path));
    }
}
