//! What the journal holds.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{FileState, Id, Record};
use weir_history::{Change, Conflict};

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
    /// The branch to return to on an abort.
    pub(crate) previous_branch: String,
}

impl PendingMerge {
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
    /// What the agent was seen to leave at unsynced paths, after this transition and before the next.
    pub edits: BTreeMap<Vec<u8>, Option<FileState>>,
    /// The [`Journal::conflict_records`] that the transition may have written or overwritten.
    pub conflict_records: Vec<Record>,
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
    pub cache_epoch: u64,
    /// How many files recoveries have rewritten after a power loss, since the last commit.
    pub repaired_file_count: usize,
    /// The conflicted files that the pending merge wrote, which the repository lacks.
    pub conflict_records: Vec<Record>,
}
