//! Reads what git has staged.

use std::collections::BTreeSet;
use std::path::Path;

use super::GitDirectory;
use crate::barrier::GuardedFile;
use crate::files::delete_file;
use crate::graph::CommitGraph;
use crate::index::Index;
use crate::index_state::{IndexVersion, find_unfinished_command};
use crate::record::Record;
use crate::refs::{read_pseudoref, read_squashed_commit};
use crate::resets::{list_stashed_files, list_untracked_stashed_paths};
use crate::{IndexState, Position, Result, WrittenFiles};

impl GitDirectory {
    /// Makes [`Self::get_index_state`] current. The result is kept on disk if `is_durable`, since a pending update
    /// hides the index.
    pub fn read_index(&mut self, is_durable: bool) -> Result<()> {
        if self.barrier.is_some() {
            return Ok(());
        }
        let path = self.files.join(GuardedFile::Index.get_name());
        let version = IndexVersion::read(&path)?;
        let unfinished_command = find_unfinished_command(&self.files)?;
        if version == self.index_version
            && unfinished_command == self.record.index.unfinished_command
        {
            return Ok(());
        }
        let graph = CommitGraph::open(&self.files, &self.record);
        let load_index = || Index::load(&path, &graph, self.old_index.verifies_checksum);
        let git_index = version.as_ref().map(|_| load_index()).transpose()?;
        let mut index = match &git_index {
            Some(Some(git_index)) => {
                IndexState::read(git_index, &self.files, &self.record, &graph)?
            }
            // The next update writes an index with the last flags.
            _ => self.record.index.clone(),
        };
        drop(graph);
        match git_index {
            Some(None) if is_durable => {
                delete_file(&path)?;
                self.invalidate()?;
            }
            Some(index @ Some(_)) => {
                (self.old_index.index, self.old_index.verifies_checksum) = (index, false)
            }
            _ => {}
        }
        index.unfinished_command = unfinished_command;
        if index != self.record.index {
            let record = Record {
                index,
                ..self.record.clone()
            };
            self.set_record(record, is_durable)?;
        }
        self.index_version = version;
        Ok(())
    }

    /// Does the next command's [`Self::read_index`] ahead of time, if git has changed neither `HEAD` nor the index in which
    /// the last update staged a merge. That compares every merged file with the trees of the parents.
    pub fn read_merge_index(&mut self) -> Result<()> {
        let Some(version) = self.merge_index_version.take() else {
            return Ok(());
        };
        let path = self.files.join(GuardedFile::Index.get_name());
        if self.is_pending()
            || self.is_replaced()?
            || IndexVersion::read(&path)? != Some(version)
            || self.find_head_change()?.is_some()
        {
            return Ok(());
        }
        let result = self.read_index(true);
        self.release_index();
        result
    }

    /// Frees the index that [`Self::read_index`] has kept for an update. Call it when a command ends.
    pub fn release_index(&mut self) {
        (self.old_index.index, self.prepared_trees) = (None, None);
        self.has_checked_packs = false;
    }

    /// Tells the next update what a command has written.
    pub fn add_written_files(&mut self, files: WrittenFiles) {
        self.old_index.rewritten_paths.extend(files.rewritten_paths);
    }

    /// Returns what the last [`Self::read_index`] found.
    pub fn get_index_state(&self) -> &IndexState {
        &self.record.index
    }

    /// Returns the sorted paths at which git left an older file in `tree_root` when it moved `HEAD`, each with
    /// whether the newer version is that of a merged manifest.
    pub fn list_stale_paths(&self, tree_root: &Path) -> Result<Vec<(&[u8], bool)>> {
        let mut paths = Vec::new();
        if !self.record.index.reset_files.is_empty() {
            let graph = CommitGraph::open(&self.files, &self.record);
            for file in &self.record.index.reset_files {
                if !self.record.index.hidden_files.contains_key(&file.path)
                    && file.is_stale(tree_root, &graph)?
                {
                    paths.push((&*file.path.0, file.is_merged));
                }
            }
        }
        paths.sort_unstable();
        paths.dedup();
        Ok(paths)
    }

    /// Returns the paths of the untracked and ignored files that `git stash pop` can restore.
    pub(crate) fn list_stashed_paths(&self) -> Result<BTreeSet<Vec<u8>>> {
        Ok(list_untracked_stashed_paths(&self.files, &self.record)?)
    }

    /// Reduces the state of the index to what survives a move of the working tree: the entries of the sorted
    /// `forced_paths`, and the flags. Those of a file are suspended if it `is_merged`, and dropped if git's version of it
    /// is among the sorted `uncommitted_paths`.
    pub fn reset_index_state(
        &mut self,
        forced_paths: &[Vec<u8>],
        uncommitted_paths: &[Vec<u8>],
        is_merged: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        let mut index = IndexState {
            added_files: self.record.index.added_files.clone(),
            hidden_files: self.record.index.hidden_files.clone(),
            reset_files: list_stashed_files(&self.files, &self.record)?,
            ..IndexState::default()
        };
        index
            .added_files
            .retain(|path, _| forced_paths.binary_search(&path.0).is_ok() && !is_merged(&path.0));
        index.hidden_files.retain(|path, file| {
            file.changed_file = None;
            file.is_suspended = is_merged(&path.0);
            file.is_suspended || uncommitted_paths.binary_search(&path.0).is_err()
        });
        if index != self.record.index {
            self.save_record(Record {
                index,
                ..self.record.clone()
            })?;
        }
        self.has_reset_index_state = true;
        Ok(())
    }

    /// Whether an update to `position` would stage added files of another position, since no
    /// [`Self::reset_index_state`] has succeeded.
    pub fn has_outdated_added_files(&self, position: &Position) -> bool {
        !self.has_reset_index_state
            && !self.record.index.added_files.is_empty()
            && self.get_position() != Some(position)
    }

    /// Returns the paths of the [`IndexState::added_files`] that git's `HEAD` or `MERGE_HEAD` has too.
    pub(crate) fn list_committed_additions(&self) -> Result<BTreeSet<Vec<u8>>> {
        let mut paths = BTreeSet::new();
        let added_files = &self.record.index.added_files;
        if !added_files.is_empty() {
            let head = self.read_head()?;
            let graph = CommitGraph::open(&self.files, &self.record);
            let mut commit_ids = [head.commit.as_slice(), &head.merge_commits].concat();
            commit_ids.extend(read_squashed_commit(&self.files)?);
            for name in ["CHERRY_PICK_HEAD", "REBASE_HEAD"] {
                commit_ids.extend(read_pseudoref(&self.files, name)?);
            }
            if let Some(id) = read_pseudoref(&self.files, "REVERT_HEAD")? {
                commit_ids.extend(graph.list_parents(id)?);
            }
            // An outdated `REBASE_HEAD` may name a pruned commit.
            for tree in commit_ids.iter().filter_map(|&id| graph.find_tree(id).ok()) {
                let files = graph.list_files(Some(tree), b"")?;
                let added_paths = added_files.keys().map(|path| path.0.clone());
                paths.extend(added_paths.filter(|path| files.contains_key(path)));
            }
        }
        Ok(paths)
    }
}
