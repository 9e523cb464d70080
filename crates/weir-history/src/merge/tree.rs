//! A tree that may hold conflicts: an input or a result of a three-way merge.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::path::to_prefix;

use super::Rename;
use super::file::MergedEntry;
use crate::{Change, Tree};

pub(super) type Path = Vec<u8>;
/// The old and the new entry of each path on which two trees differ.
pub(super) type TreeDiff = BTreeMap<Path, [MergedEntry; 2]>;

/// A manifest's tree with some entries replaced. It may have a file where it also has a directory.
#[derive(Clone, Default)]
pub(super) struct MergedTree {
    pub tree: Tree,
    pub overrides: BTreeMap<Path, MergedEntry>,
    /// The renames that the merges which made this tree followed.
    pub renames: BTreeSet<Rename>,
}

impl From<Tree> for MergedTree {
    fn from(tree: Tree) -> Self {
        Self {
            tree,
            overrides: BTreeMap::new(),
            renames: BTreeSet::new(),
        }
    }
}

impl MergedTree {
    pub(super) fn get_entry(&self, path: &[u8]) -> MergedEntry {
        match self.overrides.get(path) {
            Some(&entry) => entry,
            None => self.tree.find_file(path).into(),
        }
    }

    /// Iterates over the paths of the files at any depth below `directory`, in no particular order.
    pub(super) fn iterate_directory(
        &self,
        directory: &[u8],
    ) -> impl Iterator<Item = &[u8]> + use<'_> {
        let prefix = to_prefix(directory);
        let overridden_paths = self
            .overrides
            .range(prefix.clone()..)
            .take_while(move |(path, _)| path.starts_with(&prefix))
            .filter(|(_, entry)| entry.file.is_some())
            .map(|(path, _)| path.as_slice());
        let other_paths = self
            .tree
            .iterate_directory(directory)
            .map(|(path, _)| path)
            .filter(|&path| !self.overrides.contains_key(path));
        overridden_paths.chain(other_paths)
    }

    pub(super) fn has_directory(&self, directory: &[u8]) -> bool {
        // The directory's first file in the full manifest usually still exists, which spares a search of every layer.
        let prefix = to_prefix(directory);
        if let Some(layer) = self.tree.layers().last()
            && let Some(entry) = layer.get_entry(layer.find_lower_bound(&prefix))
            && entry.path.starts_with(&prefix)
            && self.get_entry(entry.path).file.is_some()
        {
            return true;
        }
        self.iterate_directory(directory).next().is_some()
    }

    pub(super) fn diff(&self, new: &Self) -> TreeDiff {
        self.complete_diff(new, self.tree.diff(&new.tree))
    }

    /// Applies the overrides of both trees to `changes`, which are between their manifests' trees.
    pub(super) fn complete_diff(&self, new: &Self, changes: Vec<Change>) -> TreeDiff {
        let mut diff: TreeDiff = changes
            .into_iter()
            .map(|change| (change.path, [change.old.into(), change.new.into()]))
            .collect();
        for path in self.overrides.keys().chain(new.overrides.keys()) {
            let entries = [self.get_entry(path), new.get_entry(path)];
            if entries[0] == entries[1] {
                diff.remove(path);
            } else {
                diff.insert(path.clone(), entries);
            }
        }
        diff
    }
}
