//! What the journal holds.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{FileState, Id, Record};
use weir_history::{Change, Conflict};

use crate::disk::{CacheIdentity, Timestamp};
use crate::index::Index;
use crate::state_directory::UpdateTag;

/// Beyond this many, a transition does not list its replaced paths, so that the journal stays small.
const MAX_REPLACED_PATH_COUNT: usize = 256;

/// What a working tree has checked out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TreeState {
    /// The checked-out manifest, or `None` before the first commit or checkout.
    pub id: Option<Id>,
    /// The branch of the next commit.
    pub branch: String,
    /// The merge or revert that waits for a commit.
    pub merge: Option<PendingMerge>,
    /// See [`crate::MergeRequest::landing_branch`].
    pub landing_branch: Option<String>,
}

impl TreeState {
    /// Returns the state of a tree that has just checked out `id`.
    pub(crate) fn new(id: Option<Id>, branch: String) -> Self {
        Self {
            id,
            branch,
            merge: None,
            landing_branch: None,
        }
    }

    /// Returns what `path` holds without an edit, if that is known. `index` lists the checked-out manifest.
    pub(crate) fn find_expected_file(
        &self,
        path: &[u8],
        index: &Index,
    ) -> Option<Option<FileState>> {
        match &self.merge {
            Some(merge) => merge.find_result(path, index),
            None => Some(index.get_file(path)),
        }
    }
}

/// A merge or revert whose result is in the working tree and is not committed yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingMerge {
    /// The parents of the next commit. A revert has only the checked-out manifest.
    pub parents: Vec<Id>,
    /// The conflicts as the merge reported them. Editing a file does not remove it from the list.
    pub conflicts: Vec<Conflict>,
    /// The paths that the merge changed, sorted.
    pub(crate) paths: Vec<Vec<u8>>,
    /// What the merge left at each of `paths`. Releases up to 0.3.0 did not record it, and it is unknown
    /// for a merge that git made, which lists no paths.
    pub(crate) files: Option<Vec<Option<FileState>>>,
    /// The conflicts that the user has declared resolved.
    pub(crate) resolved_paths: BTreeSet<Vec<u8>>,
    /// The branch to return to on an abort.
    pub(crate) previous_branch: String,
}

impl PendingMerge {
    /// Whether git made the merge, so that its result and its conflicts are unknown.
    pub fn is_made_by_git(&self) -> bool {
        self.files.is_none() && self.paths.is_empty() && self.conflicts.is_empty()
    }

    /// Returns what the merged tree has at `path`, if that is known. `index` lists the checked-out manifest.
    pub(crate) fn find_result(&self, path: &[u8], index: &Index) -> Option<Option<FileState>> {
        match self.paths.binary_search_by(|other| (**other).cmp(path)) {
            Ok(path_index) => self.files.as_ref()?.get(path_index).copied(),
            Err(_) => Some(index.get_file(path)),
        }
    }

    /// Returns the content that the merge left in its files, which no manifest may name yet.
    pub fn list_contents(&self) -> Vec<weir_format::Reference> {
        let files = self.files.iter().flatten().flatten();
        files.map(|file| file.content).collect()
    }

    /// Iterates over the paths that the merge changed, with what it left there.
    pub fn iterate_results(&self) -> impl Iterator<Item = (&[u8], Option<FileState>)> {
        let files = self.files.iter().flatten().copied();
        self.paths.iter().map(Vec::as_slice).zip(files)
    }

    /// Returns how many files the merge wrote or deleted.
    pub fn count_changed_files(&self) -> usize {
        self.paths.len()
    }
}

/// An update or commit whose files were not fsynced yet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Transition {
    pub from: Option<Id>,
    pub to: Option<Id>,
    /// The paths at which the change on disk is not the one in the diff of `from` and `to`, sorted.
    pub overrides: Vec<Change>,
    /// The uncommitted files that the update was told to overwrite.
    pub discarded: Vec<(Vec<u8>, FileState)>,
    pub replaced_paths: ReplacedPaths,
    pub progress: WriteProgress,
    /// What the agent was seen to leave at unsynced paths, after this transition and before the next.
    pub edits: BTreeMap<Vec<u8>, Option<FileState>>,
    /// The [`JournalRecord::conflict_records`] that the transition may have written or overwritten.
    pub conflict_records: Vec<Record>,
}

/// How far the files of a transition have been written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteProgress {
    Writing {
        tag: UpdateTag,
    },
    /// The writing stopped, and the transition was reversed.
    Reversed,
    /// A recovery has begun to write.
    Repairing,
    /// A file that has changed since `end_time` was not changed by this transition.
    Finished {
        end_time: Timestamp,
    },
}

impl Default for WriteProgress {
    /// Finished at an unknown time, so any file may have changed since.
    fn default() -> Self {
        Self::Finished { end_time: 0 }
    }
}

impl WriteProgress {
    pub(crate) fn get_end_time(self) -> Option<Timestamp> {
        match self {
            Self::Finished { end_time } => Some(end_time),
            Self::Writing { .. } | Self::Reversed | Self::Repairing => None,
        }
    }
}

/// The paths that were not overwritten in place, apart from those added or deleted. A crash can remove their files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ReplacedPaths {
    Listed(BTreeSet<Vec<u8>>),
    Unknown,
}

impl Default for ReplacedPaths {
    fn default() -> Self {
        Self::Listed(BTreeSet::new())
    }
}

impl ReplacedPaths {
    pub(crate) fn extend<'a>(&mut self, new_paths: impl Iterator<Item = &'a [u8]>) {
        if let Self::Listed(paths) = self {
            paths.extend(
                new_paths
                    .take(MAX_REPLACED_PATH_COUNT + 1)
                    .map(<[u8]>::to_vec),
            );
            if paths.len() > MAX_REPLACED_PATH_COUNT {
                *self = Self::Unknown;
            }
        }
    }

    pub(crate) fn may_contain(&self, path: &[u8]) -> bool {
        match self {
            Self::Listed(paths) => paths.contains(path),
            Self::Unknown => true,
        }
    }
}

impl Transition {
    /// Returns the last state that [`Self::edits`] or [`Self::overrides`] gives `path`.
    pub(crate) fn find_listed_state(&self, path: &[u8]) -> Option<Option<FileState>> {
        self.edits.get(path).copied().or_else(|| {
            let index = self
                .overrides
                .binary_search_by(|change| (*change.path).cmp(path))
                .ok()?;
            Some(self.overrides[index].new)
        })
    }

    /// Turns this into the transition that undoes it.
    pub(crate) fn reverse(&mut self) {
        std::mem::swap(&mut self.from, &mut self.to);
        self.discarded.clear();
        if self.progress != WriteProgress::Repairing {
            self.progress = WriteProgress::Reversed;
        }
        for change in &mut self.overrides {
            std::mem::swap(&mut change.old, &mut change.new);
        }
    }
}

/// What remains to be done for the last transition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    Finished,
    /// Its manifest is being stored. It writes no files.
    Committing { previous: TreeState },
    /// Its files are being written.
    Updating { previous: TreeState },
    /// It is the reverse of an update that failed, and its files are being written.
    Undoing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct JournalRecord {
    /// The state after the last transition.
    pub state: TreeState,
    /// Oldest first.
    pub transitions: Vec<Transition>,
    pub phase: Phase,
    /// Identifies the page cache that holds the files of `transitions`. If it changed, they may be lost.
    pub cache_identity: CacheIdentity,
    /// Whether the writeback of a file of `transitions` may have failed.
    pub has_failed_sync: bool,
    /// What a recovery found at the paths where it could not tell damage from an edit.
    pub ambiguous_files: BTreeMap<Vec<u8>, Option<FileState>>,
    /// How many files recoveries have repaired since the last commit.
    pub repaired_file_count: usize,
    /// The conflicted files that the pending merge wrote, which the repository lacks.
    pub conflict_records: Vec<Record>,
}
