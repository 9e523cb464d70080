//! Compares the files with the checked-out manifest.

use std::os::fd::AsFd;

use weir_format::path::iterate_ancestors;
use weir_format::{FileState, validate_path};
use weir_history::Change;

use crate::disk::{DirectoryCursor, Fingerprint, hash_path};
use crate::open_tree::OpenTree;
use crate::parallel::map_parallel;
use crate::scan::{Candidate, Scope};
use crate::{Result, TreeState};

const FILES_PER_THREAD: usize = 16;
/// How many files, and how many bytes of each, the background thread hashes at once. A command may wait for it.
const MAX_BACKGROUND_FILE_COUNT: usize = 64;
const MAX_BACKGROUND_FILE_BYTES: u64 = 256 << 10;

/// A working tree's state and its uncommitted changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub state: TreeState,
    /// Sorted by path.
    pub changes: Vec<PathChange>,
}

/// A path that differs from the checked-out manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathChange {
    pub path: Vec<u8>,
    pub kind: ChangeKind,
}

/// How a path differs. A change of mode is a modification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    Added,
    Modified,
    Deleted,
}

impl ChangeKind {
    /// The name in JSON and in messages.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Added => "added",
            Self::Modified => "modified",
            Self::Deleted => "deleted",
        }
    }
}

impl From<Change> for PathChange {
    fn from(change: Change) -> Self {
        let kind = match (change.old, change.new) {
            (None, _) => ChangeKind::Added,
            (_, None) => ChangeKind::Deleted,
            _ => ChangeKind::Modified,
        };
        Self {
            path: change.path,
            kind,
        }
    }
}

/// What a path holds, with the fingerprint that proves it, or `None` if it holds no file.
pub(super) type Observation = Option<(FileState, Option<Fingerprint>)>;

impl OpenTree {
    pub fn get_status(&mut self) -> Result<Status> {
        let candidates = self.find_candidates(&[])?;
        let (state, changes) = (self.state().clone(), self.classify_candidates(candidates)?);
        // A merged or restored file that the agent has reset is no change, and differs from what was written.
        let overrides = self
            .journal
            .transitions
            .iter()
            .flat_map(|transition| &transition.overrides);
        let reset_files: Vec<_> = overrides
            .map(|written| (written, self.index.get_file(&written.path)))
            .filter(|(written, tracked)| written.new != *tracked)
            .filter(|(written, _)| {
                changes
                    .binary_search_by(|change| change.path.cmp(&written.path))
                    .is_err()
            })
            .map(|(written, tracked)| (written.path.clone(), tracked))
            .collect();
        self.record_edits(
            reset_files
                .iter()
                .map(|(path, file)| (path.as_slice(), *file)),
        )?;
        Ok(Status { state, changes })
    }

    /// Journals the agent's edits to unsynced files, as a status does, with a bounded amount of reading.
    pub fn record_recent_edits(&mut self, mut candidates: Vec<Candidate>) -> Result<()> {
        candidates.retain(|candidate| {
            let is_small = candidate
                .stat
                .is_none_or(|stat| stat.size <= MAX_BACKGROUND_FILE_BYTES);
            is_small && self.get_cached_file_state(candidate).is_none()
        });
        let (mut unsynced, _) = self.partition_unsynced(candidates);
        let mut file_count = 0;
        unsynced.retain(|candidate| {
            file_count += usize::from(candidate.stat.is_some());
            candidate.stat.is_none() || file_count <= MAX_BACKGROUND_FILE_COUNT
        });
        self.hash_candidates(unsynced).map(drop)
    }

    /// Returns the candidates that a recovery would check, and the others.
    fn partition_unsynced(&self, candidates: Vec<Candidate>) -> (Vec<Candidate>, Vec<Candidate>) {
        let unsynced_paths =
            self.select_unsynced_paths(candidates.iter().map(|candidate| &*candidate.path));
        let flags: Vec<bool> = candidates
            .iter()
            .map(|candidate| unsynced_paths.contains(&*candidate.path))
            .collect();
        let mut flags = flags.into_iter();
        candidates
            .into_iter()
            .partition(|_| flags.next() == Some(true))
    }

    pub fn list_changes(&mut self, paths: &[Vec<u8>]) -> Result<Vec<Change>> {
        let candidates = self.find_candidates(paths)?;
        self.hash_candidates(candidates)
    }

    /// Returns the candidates in `paths`, or in the whole tree if there are none, in path order.
    pub(super) fn find_candidates(&mut self, paths: &[Vec<u8>]) -> Result<Vec<Candidate>> {
        paths
            .iter()
            .filter(|path| !path.is_empty())
            .try_for_each(|path| validate_path(path))?;
        let scope = Scope::from_arguments(paths);
        let (scanner, watcher) = self.create_scanner();
        let mut candidates = if scope.is_all() {
            watcher.scan(scanner)
        } else {
            scanner.scan(&scope)
        }?
        .candidates;

        let mut cursor = DirectoryCursor::new(self.root.as_fd());
        let scanned_count = candidates.len();
        // A file that a merge added belongs to the merge even if it is ignored.
        let merged_paths = self.state().merge.iter().flat_map(|merge| &merge.paths);
        for path in
            merged_paths.filter(|path| scope.contains(path) && self.index.get(path).is_none())
        {
            if let Some(stat) = cursor.stat(path)?.filter(|stat| stat.get_mode().is_some()) {
                candidates.push(Candidate {
                    path: path.clone(),
                    stat: Some(stat),
                });
            }
        }
        // A named path may lie in a directory that replaced a tracked file.
        for path in scope
            .iterate_roots()
            .flat_map(iterate_ancestors)
            .filter(|path| self.index.get(path).is_some())
        {
            if cursor.stat(path)?.is_some_and(|stat| stat.is_directory()) {
                candidates.push(Candidate {
                    path: path.to_vec(),
                    stat: None,
                });
            }
        }
        if candidates.len() > scanned_count {
            candidates.sort_by(|left, right| left.path.cmp(&right.path));
            candidates.dedup_by(|left, right| left.path == right.path);
        }
        if scope.is_all() {
            self.modified_files.retain(|path, _| {
                candidates
                    .binary_search_by(|candidate| candidate.path.cmp(path))
                    .is_ok()
            });
        }
        Ok(candidates)
    }

    /// Returns the candidates that are changes. Untracked files are not read, unless an update has just
    /// written or deleted their path.
    pub(super) fn classify_candidates(
        &mut self,
        candidates: Vec<Candidate>,
    ) -> Result<Vec<PathChange>> {
        let (mut tracked, untracked): (Vec<_>, Vec<_>) = candidates
            .into_iter()
            .partition(|candidate| self.index.get(&candidate.path).is_some());
        let (unsynced, untracked) = self.partition_unsynced(untracked);
        tracked.extend(unsynced);
        let mut changes: Vec<PathChange> = self
            .hash_candidates(tracked)?
            .into_iter()
            .map(PathChange::from)
            .collect();
        changes.extend(untracked.into_iter().map(|added| PathChange {
            path: added.path,
            kind: ChangeKind::Added,
        }));
        changes.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(changes)
    }

    fn hash_candidates(&mut self, candidates: Vec<Candidate>) -> Result<Vec<Change>> {
        if candidates.is_empty() {
            return Ok(Vec::new());
        }
        let read_time = self.read_clock()?;
        let observe =
            |cursor: &mut _, candidate: &Candidate| match self.get_cached_file_state(candidate) {
                None if candidate.stat.is_some() => hash_path(cursor, &candidate.path, read_time),
                observation => Ok(observation),
            };
        let observations = map_parallel(
            &candidates,
            FILES_PER_THREAD,
            || self.create_cursor(),
            observe,
        )?;
        let (changes, fingerprints) = self.record_observations(candidates, observations);
        self.record_edits(changes.iter().map(|change| (&*change.path, change.new)))?;
        let modified_files = changes.iter().zip(fingerprints);
        self.modified_files
            .extend(modified_files.filter_map(|(change, fingerprint)| {
                Some((change.path.clone(), (change.new?, fingerprint?)))
            }));
        Ok(changes)
    }

    /// Returns what `candidate` holds, if it has not changed since it was last read or written.
    pub(super) fn get_cached_file_state(&self, candidate: &Candidate) -> Observation {
        let &(file, fingerprint) = self.modified_files.get(&candidate.path)?;
        (fingerprint == candidate.stat?.get_fingerprint()).then_some((file, Some(fingerprint)))
    }

    /// Refreshes the index entries of the unchanged candidates, and returns the others with their fingerprints.
    pub(super) fn record_observations(
        &mut self,
        candidates: Vec<Candidate>,
        observations: Vec<Observation>,
    ) -> (Vec<Change>, Vec<Option<Fingerprint>>) {
        let pairs = candidates.into_iter().zip(observations);
        let changes = pairs.filter_map(|(Candidate { path, .. }, observation)| {
            let (old, new) = (
                self.index.get_file(&path),
                observation.map(|(file, _)| file),
            );
            if old != new {
                return Some((
                    Change { path, old, new },
                    observation.and_then(|(_, fingerprint)| fingerprint),
                ));
            }
            if let Some((file, fingerprint)) = observation {
                self.index.confirm(&path, file, fingerprint);
            }
            None
        });
        changes.unzip()
    }
}
