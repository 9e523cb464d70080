//! What is known of the content of files without reading them.

use std::collections::HashMap;
use std::path::Path;

use weir_format::{FileState, Id};
use weir_history::{Change, History, Tree};

use super::{Index, IndexEntry, IndexFile, IndexWrite};
use crate::Result;
use crate::disk::{FileStat, Fingerprint};

/// The index, its file, and the files that are known to differ from it.
pub(crate) struct StatCache {
    index: Index,
    /// A mounted tree has none, since its server knows which files are unedited.
    file: Option<IndexFile>,
    /// The content that modified and untracked files had at a fingerprint, by path. It is not saved.
    modified_files: HashMap<Vec<u8>, (FileState, Fingerprint)>,
}

impl StatCache {
    pub(crate) fn load(state_directory: Option<&Path>) -> Self {
        let (file, index) = state_directory.map(IndexFile::load).unzip();
        let index = index.unwrap_or_default();
        Self {
            index,
            file,
            modified_files: HashMap::new(),
        }
    }

    pub(crate) fn index(&self) -> &Index {
        &self.index
    }

    pub(crate) fn replace_index(&mut self, index: Index) {
        self.index = index;
        self.file.iter_mut().for_each(IndexFile::rewind);
    }

    /// Returns the write that saves the index, if it has changed.
    pub(crate) fn prepare_write(&mut self) -> Option<IndexWrite> {
        self.file.as_mut()?.prepare_write(&mut self.index)
    }

    /// Returns the changes that make the index list the tree of `id`. An index of an unreadable manifest is dropped.
    pub(crate) fn list_changes_to(
        &mut self,
        history: &History,
        id: Option<Id>,
    ) -> Result<Vec<Change>> {
        if self.index.manifest() == id {
            return Ok(Vec::new());
        }
        let tree = history.load_tree(id)?;
        let indexed_tree = history
            .load_tree(self.index.manifest())
            .unwrap_or_else(|_| {
                self.replace_index(Index::default());
                Default::default()
            });
        Ok(indexed_tree.diff(&tree))
    }

    /// Applies `changes`, which lead to the manifest `id`. `mark_dirty` gets each path that must be scanned again.
    pub(crate) fn apply_changes<'a>(
        &mut self,
        id: Option<Id>,
        changes: impl Iterator<Item = (&'a Change, Option<Fingerprint>)>,
        mut mark_dirty: impl FnMut(&[u8]),
    ) {
        for (change, fingerprint) in changes {
            // An ignored directory has no watch until it gets a tracked file and is scanned.
            let new_directory = match change.new {
                Some(_) => self.index.find_untracked_ancestor(&change.path),
                None => None,
            };
            mark_dirty(new_directory.unwrap_or(&change.path));
            let entry = change.new.map(|file| IndexEntry { file, fingerprint });
            self.index.set(&change.path, entry);
            if !self.modified_files.is_empty() {
                self.modified_files.remove(&change.path);
            }
        }
        self.index.set_manifest(id);
    }

    /// As [`Self::apply_changes`] without fingerprints, for `changes` that lead to `tree`. The index then shares that.
    pub(crate) fn move_to_tree(&mut self, tree: Tree, changes: &[Change]) {
        if !self.modified_files.is_empty() {
            for change in changes {
                self.modified_files.remove(&change.path);
            }
        }
        self.index.move_to_tree(tree, changes);
    }

    /// Records that `path` held `file` when it had `fingerprint`.
    pub(crate) fn record_file(
        &mut self,
        path: &[u8],
        file: FileState,
        fingerprint: Option<Fingerprint>,
    ) {
        if self.index.get_file(path) == Some(file) {
            self.index.confirm(path, file, fingerprint);
        } else if let Some(fingerprint) = fingerprint {
            self.modified_files
                .insert(path.to_vec(), (file, fingerprint));
        }
    }

    /// Returns what the modified or untracked `path` holds, if `stat` shows no change since it was recorded.
    pub(crate) fn find_modified_file(
        &self,
        path: &[u8],
        stat: &FileStat,
    ) -> Option<(FileState, Fingerprint)> {
        let known = self.modified_files.get(path).copied();
        known.filter(|&(_, fingerprint)| fingerprint == stat.get_fingerprint())
    }

    /// Forgets the modified and untracked files whose path `should_keep` rejects.
    pub(crate) fn retain_modified_files(&mut self, should_keep: impl Fn(&[u8]) -> bool) {
        self.modified_files.retain(|path, _| should_keep(path));
    }
}
