//! What git's index and its unfinished commands mean for the next commit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use gix_hash::ObjectId;
use gix_index::entry::{Flags, Mode, Stage};
use serde::{Deserialize, Serialize};
use weir_format::{Id, escape_path, unescape_path};
use weir_os::files::allow_absence;

use crate::files::Files;
use crate::graph::CommitGraph;
use crate::index::{Entry, Index};
use crate::index_diff::IndexDiff;
use crate::input::open_regular_file;
use crate::races::find_undone_move;
use crate::record::Record;
use crate::reflog::Reflog;
use crate::resets::{ResetFile, hash_file, list_reset_files, list_resets};
use crate::submodules::{SubmoduleChange, list_submodule_changes};
use crate::tree::GitFile;
use crate::{HASH_KIND, Result};

/// The files that exist while a sequence of commits is stopped, with the git command that continues it.
const SEQUENCE_FILES: [(&str, &str); 5] = [
    ("rebase-apply/applying", "am"),
    ("rebase-apply", "rebase"),
    ("rebase-merge", "rebase"),
    ("sequencer/todo", "cherry-pick"),
    (MERGE_AUTOSTASH_FILE, "merge"),
];
/// Names the edits that git applies again when it ends its merge.
pub(crate) const MERGE_AUTOSTASH_FILE: &str = "MERGE_AUTOSTASH";
pub(crate) const SEQUENCE_DIRECTORIES: [&str; 3] = ["rebase-apply", "rebase-merge", "sequencer"];
/// With either flag, git does not compare an entry with the working tree.
const HIDING_FLAGS: Flags = Flags::SKIP_WORKTREE.union(Flags::ASSUME_VALID);

/// A path from the root of the working tree.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct TreePath(pub Vec<u8>);

impl From<String> for TreePath {
    fn from(text: String) -> Self {
        Self(unescape_path(&text).into_owned())
    }
}

impl From<TreePath> for String {
    fn from(path: TreePath) -> Self {
        escape_path(&path.0).into_owned()
    }
}

/// How git's index differs from the checked-out manifest, apart from the content of ordinary files.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct IndexState {
    /// The files that only the index has.
    pub added_files: BTreeMap<TreePath, AddedFile>,
    /// The files that only the manifest has.
    pub removed_paths: Vec<TreePath>,
    /// The files that git does not compare with the working tree.
    pub hidden_files: BTreeMap<TreePath, HiddenFile>,
    /// The files of the index that are executable in only one of it and the manifest.
    pub mode_changes: BTreeSet<TreePath>,
    /// The files with several stages.
    pub conflicts: BTreeMap<TreePath, IndexConflict>,
    /// The files that have had a conflict since weir last moved the tree. `git add` and `git reset` leave their markers.
    pub conflicted_paths: BTreeSet<TreePath>,
    /// The git command that has stopped in a sequence of commits, such as `rebase`.
    pub unfinished_command: Option<String>,
    /// The submodules that differ from those of the manifest, or of another parent of the pending merge. Of a conflict,
    /// this has the side that is merged in.
    pub submodule_changes: BTreeMap<TreePath, SubmoduleChange>,
    pub(crate) reset_files: Vec<ResetFile>,
    /// The old `HEAD` and the new base of each rebase for which git found no merge base.
    pub(crate) unrelated_rebases: BTreeSet<[ObjectId; 2]>,
}

/// An entry of [`IndexState::added_files`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedFile {
    pub(crate) file: GitFile,
    pub(crate) is_intent_to_add: bool,
}

/// An entry of [`IndexState::hidden_files`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HiddenFile {
    pub(crate) skips_worktree: bool,
    /// Whether it is marked `--assume-unchanged`.
    pub is_assumed_unchanged: bool,
    /// The version in the index, if the manifest has another.
    pub(crate) changed_file: Option<GitFile>,
    /// Whether the index lacks the flags for the time of a pending merge that wrote the file.
    #[serde(default)]
    pub is_suspended: bool,
}

impl HiddenFile {
    /// Whether the index has another version than the manifest.
    pub fn is_changed(&self) -> bool {
        self.changed_file.is_some()
    }

    /// Whether the index has such a version, and the file at `path` is that one.
    pub fn is_change_present(&self, path: &std::path::Path) -> io::Result<bool> {
        Ok(self.is_changed() && hash_file(path)? == self.changed_file)
    }
}

/// An entry of [`IndexState::conflicts`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexConflict {
    /// Whether one side has no file.
    pub is_deletion: bool,
    /// The content that git leaves in the file if it writes no markers.
    pub kept_content: Option<Id>,
}

/// Changes whenever git writes the index. The checksum alone is zero with `index.skipHash`.
#[derive(PartialEq, Eq)]
pub(crate) struct IndexVersion {
    modified_time: SystemTime,
    checksum: [u8; HASH_KIND.len_in_bytes()],
}

impl IndexVersion {
    pub(crate) fn read(path: &std::path::Path) -> io::Result<Option<Self>> {
        let Some(file) = allow_absence(open_regular_file(path))? else {
            return Ok(None);
        };
        let metadata = file.metadata()?;
        // git does not sync its index, so a power loss can leave one that is empty or zeros.
        let mut signature = [0; 4];
        file.read_at(&mut signature, 0)?;
        if signature == [0; 4] {
            return Ok(None);
        }
        let mut checksum = [0; _];
        let offset = metadata.len().saturating_sub(checksum.len() as u64);
        file.read_at(&mut checksum, offset)?;
        Ok(Some(Self {
            modified_time: metadata.modified()?,
            checksum,
        }))
    }
}

pub(crate) fn find_unfinished_command(files: &Files) -> io::Result<Option<String>> {
    for (name, command) in SEQUENCE_FILES {
        if allow_absence(files.join(name).metadata())?.is_some() {
            return Ok(Some(command.to_owned()));
        }
    }
    Ok(None)
}

impl IndexState {
    /// Compares `index` with the commit of the position in `record`.
    pub(crate) fn read(
        index: &Index,
        files: &Files,
        record: &Record,
        graph: &CommitGraph<'_>,
    ) -> Result<Self> {
        let base = match record.find_position_commit() {
            Some(base) => Some(base),
            // A manifest that only gives a branch a head has the commit of its parent.
            None => graph.find_bases(record.head.commit.as_slice())?.pop(),
        };
        let base_tree = base.map(|base| graph.find_tree(base.git_id)).transpose()?;
        let diff = IndexDiff::compare_with_stored_tree(index, base_tree, graph)?;
        let flagged_entries = index
            .iterate_irregular_entries()
            .filter(|entry| !entry.get_flags().is_empty());
        let mut paths = BTreeSet::from_iter(flagged_entries.map(Entry::get_path));
        paths.extend(diff.differences.iter().map(|(path, _)| &path[..]));
        let mut state = Self::default();
        for entry_index in paths.into_iter().flat_map(|path| index.find_entries(path)) {
            let entry = index.get_entry(entry_index);
            if entry.get_file().is_blob() {
                state.add_entry(entry, diff.find_tree_file(entry.get_path()), graph)?;
            }
        }
        for (path, file) in &record.index.hidden_files {
            if file.is_suspended && !state.hidden_files.contains_key(path) {
                state.hidden_files.insert(path.clone(), file.clone());
            }
        }
        state.conflicted_paths = record.index.conflicted_paths.clone();
        state
            .conflicted_paths
            .extend(state.conflicts.keys().cloned());
        let reflog = Reflog::read(files, record)?;
        let mut resets = list_resets(&reflog, record, graph, &mut state.unrelated_rebases)?;
        if let Some(tree) = base_tree {
            resets.extend(find_undone_move(files, record, graph, &reflog, tree)?);
        }
        state.reset_files = list_reset_files(files, record, graph, (&reflog, &resets), &diff)?;
        state.submodule_changes = list_submodule_changes(&diff, base_tree, record, graph)?;
        let removed_files = diff
            .iterate_staged_changes()
            .filter(|(_, file)| file.is_none());
        state.removed_paths = removed_files
            .map(|(path, _)| TreePath(path.to_vec()))
            .collect();
        Ok(state)
    }

    /// Entries must be added in the order of the index.
    fn add_entry(
        &mut self,
        entry: Entry<'_>,
        base_file: Option<GitFile>,
        graph: &CommitGraph<'_>,
    ) -> Result<()> {
        let (file, flags) = (entry.get_file(), entry.get_flags());
        let path = || TreePath(entry.get_path().to_vec());
        if base_file.is_none() {
            let is_intent_to_add = flags.contains(Flags::INTENT_TO_ADD);
            let added_file = AddedFile {
                file,
                is_intent_to_add,
            };
            self.added_files.insert(path(), added_file);
        }
        let is_executable = |file: GitFile| file.mode == Mode::FILE_EXECUTABLE;
        if is_executable(file) != base_file.is_some_and(is_executable) {
            self.mode_changes.insert(path());
        }
        if flags.intersects(HIDING_FLAGS) {
            let hidden_file = HiddenFile {
                skips_worktree: flags.contains(Flags::SKIP_WORKTREE),
                is_assumed_unchanged: flags.contains(Flags::ASSUME_VALID),
                changed_file: (base_file != Some(file)).then_some(file),
                is_suspended: false,
            };
            self.hidden_files.insert(path(), hidden_file);
        }
        if matches!(flags.stage(), Stage::Ours | Stage::Theirs) {
            match self.conflicts.get_mut(&path()) {
                Some(conflict) => conflict.is_deletion = false,
                None => {
                    let conflict = IndexConflict {
                        is_deletion: true,
                        kept_content: hash_blob(file.id, graph)?,
                    };
                    self.conflicts.insert(path(), conflict);
                }
            }
        }
        Ok(())
    }

    /// Returns the flags that the entry of `path` keeps when weir replaces the index.
    pub(crate) fn get_flags(&self, path: &[u8]) -> Flags {
        let mut flags = Flags::empty();
        if self.hidden_files.is_empty() && self.added_files.is_empty() {
            return flags;
        }
        let path = TreePath(path.to_vec());
        if let Some(file) = self
            .hidden_files
            .get(&path)
            .filter(|file| !file.is_suspended)
        {
            flags.set(Flags::SKIP_WORKTREE, file.skips_worktree);
            flags.set(Flags::ASSUME_VALID, file.is_assumed_unchanged);
        }
        if let Some(file) = self.added_files.get(&path) {
            flags.set(Flags::INTENT_TO_ADD, file.is_intent_to_add);
        }
        flags
    }
}

/// Returns the id that the content of git's blob `id` has in weir.
fn hash_blob(id: ObjectId, graph: &CommitGraph<'_>) -> Result<Option<Id>> {
    let content = graph.read_object(id)?;
    let reference = content.map(|content| weir_history::hash_file(&content[..]));
    Ok(reference.transpose()?.map(|reference| reference.id))
}
