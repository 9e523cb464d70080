//! Compares the files with the checked-out manifest.

use weir_format::FileState;
use weir_history::Change;

use super::ambiguous_deletions::update_ambiguous_deletions;
use super::candidates::find_candidates_beside_merge;
use super::content_check::list_ambiguous_paths;
use crate::disk::{DirectoryCursor, Fingerprint, hash_path};
use crate::open_tree::OpenTree;
use crate::scan::{Candidate, Scope};
use crate::{Result, TreeContext, TreeState, WarningKind};

const FILES_PER_THREAD: usize = 16;
/// How many files, and how many bytes of each, the background thread hashes at once. A command may wait for it.
const MAX_BACKGROUND_FILE_COUNT: usize = 64;
const MAX_BACKGROUND_FILE_BYTES: u64 = 256 << 10;

/// A working tree's state and its uncommitted changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// What is checked out.
    pub state: TreeState,
    /// Sorted by path.
    pub changes: Vec<PathChange>,
}

/// A path that differs from the checked-out manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathChange {
    /// Relative to the root.
    pub path: Vec<u8>,
    /// How it differs.
    pub kind: ChangeKind,
}

/// How a path differs. A change of mode is a modification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// The manifest has no file at the path.
    Added,
    /// The content or the mode differs.
    Modified,
    /// The tree has no file at the path.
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

pub(crate) fn get_status(tree: &mut OpenTree, context: TreeContext<'_>) -> Result<Status> {
    let (candidates, merged_changes) =
        find_candidates_beside_merge(tree, context, &Scope::all(), &Scope::default())?;
    update_ambiguous_deletions(tree, context)?;
    let ignored_paths = tree.kind.list_damaged_ignored_paths(tree)?;
    for path in [
        list_ambiguous_paths(tree, context, &candidates)?,
        ignored_paths,
    ]
    .concat()
    {
        context.warn(WarningKind::PossiblyDamaged, &path);
    }
    let changes = classify_candidates(tree, candidates, merged_changes)?;
    // A merged or restored file that the agent has reset is no change, and differs from what was written.
    let overrides = tree
        .journal
        .transitions()
        .iter()
        .flat_map(|transition| &transition.overrides);
    let reset_files: Vec<_> = overrides
        .filter(|written| {
            changes
                .binary_search_by(|change| change.path.cmp(&written.path))
                .is_err()
        })
        .map(|written| (written, tree.cache.index().get_file(&written.path)))
        .filter(|(written, tracked)| written.new != *tracked)
        .map(|(written, tracked)| (written.path.clone(), tracked))
        .collect();
    record_edits(
        tree,
        reset_files
            .iter()
            .map(|(path, file)| (path.as_slice(), *file)),
    )?;
    Ok(Status {
        state: tree.state().clone(),
        changes,
    })
}

/// Journals the agent's edits to unsynced files, as a status does, with a bounded amount of reading.
pub(crate) fn record_recent_edits(
    tree: &mut OpenTree,
    mut candidates: Vec<Candidate>,
) -> Result<()> {
    candidates.retain(|candidate| {
        let is_small = candidate
            .stat
            .is_none_or(|stat| stat.size <= MAX_BACKGROUND_FILE_BYTES);
        is_small && get_cached_file_state(tree, candidate).is_none()
    });
    let (mut unsynced, _) = partition_unsynced(tree, candidates);
    let mut file_count = 0;
    unsynced.retain(|candidate| {
        file_count += usize::from(candidate.stat.is_some());
        candidate.stat.is_none() || file_count <= MAX_BACKGROUND_FILE_COUNT
    });
    hash_candidates(tree, unsynced).map(drop)
}

/// Returns the candidates that a recovery would check, and the others.
fn partition_unsynced(
    tree: &OpenTree,
    candidates: Vec<Candidate>,
) -> (Vec<Candidate>, Vec<Candidate>) {
    let unsynced_paths = tree
        .unsynced_files
        .select_paths(candidates.iter().map(|candidate| &*candidate.path));
    let flags: Vec<bool> = candidates
        .iter()
        .map(|candidate| unsynced_paths.contains(&*candidate.path))
        .collect();
    let mut flags = flags.into_iter();
    candidates
        .into_iter()
        .partition(|_| flags.next() == Some(true))
}

pub(crate) fn list_changes(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    paths: &[Vec<u8>],
) -> Result<Vec<Change>> {
    let (candidates, mut changes) = find_candidates_beside_merge(
        tree,
        context,
        &Scope::from_arguments(paths),
        &Scope::default(),
    )?;
    changes.extend(hash_candidates(tree, candidates)?);
    changes.sort_by(|left, right| left.path.cmp(&right.path));
    Ok(changes)
}

/// Returns `merged_changes` and the candidates that are changes. Untracked files are not read, unless an update has just
/// written or deleted their path.
pub(super) fn classify_candidates(
    tree: &mut OpenTree,
    candidates: Vec<Candidate>,
    merged_changes: Vec<Change>,
) -> Result<Vec<PathChange>> {
    let (mut tracked, untracked): (Vec<_>, Vec<_>) = candidates
        .into_iter()
        .partition(|candidate| tree.cache.index().get(&candidate.path).is_some());
    let (unsynced, untracked) = partition_unsynced(tree, untracked);
    tracked.extend(unsynced);
    let mut changes: Vec<PathChange> = hash_candidates(tree, tracked)?
        .into_iter()
        .chain(merged_changes)
        .map(PathChange::from)
        .collect();
    changes.extend(untracked.into_iter().map(|added| PathChange {
        path: added.path,
        kind: ChangeKind::Added,
    }));
    changes.sort_by(|left, right| left.path.cmp(&right.path));
    Ok(changes)
}

fn hash_candidates(tree: &mut OpenTree, candidates: Vec<Candidate>) -> Result<Vec<Change>> {
    if candidates.is_empty() {
        return Ok(Vec::new());
    }
    let read_time = tree.state_directory.read_clock()?;
    let observe =
        |cursor: &mut DirectoryCursor<'_>, candidate: &Candidate| match get_cached_file_state(
            tree, candidate,
        ) {
            None if candidate.stat.is_some() => hash_path(cursor, &candidate.path, read_time),
            observation => Ok(observation),
        };
    let observations = tree
        .disk
        .map_with_cursors(&candidates, FILES_PER_THREAD, observe)?;
    let (changes, _) = record_observations(tree, candidates, observations);
    record_edits(
        tree,
        changes.iter().map(|change| (&*change.path, change.new)),
    )?;
    Ok(changes)
}

/// Returns what `candidate` holds, if it has not changed since it was last read or written.
pub(super) fn get_cached_file_state(tree: &OpenTree, candidate: &Candidate) -> Observation {
    if let Some(file) = candidate.stored_file {
        return Some((file, None));
    }
    let stat = candidate
        .stat
        .filter(|stat| tree.disk.has_reliable_timestamps(stat))?;
    let (file, fingerprint) = tree.cache.find_modified_file(&candidate.path, &stat)?;
    Some((file, Some(fingerprint)))
}

/// Refreshes the index entries of the unchanged candidates, and returns the others with their fingerprints.
pub(super) fn record_observations(
    tree: &mut OpenTree,
    candidates: Vec<Candidate>,
    observations: Vec<Observation>,
) -> (Vec<Change>, Vec<Option<Fingerprint>>) {
    let mut changes = Vec::new();
    for (Candidate { path, .. }, observation) in candidates.into_iter().zip(observations) {
        if let Some((file, fingerprint)) = observation {
            tree.cache.record_file(&path, file, fingerprint);
        }
        let old = tree.cache.index().get_file(&path);
        let (new, fingerprint) = observation.unzip();
        if old != new {
            changes.push((Change { path, old, new }, fingerprint.flatten()));
        }
    }
    changes.into_iter().unzip()
}

/// Durably journals what the agent left at those of `observations` that a recovery would check.
fn record_edits<'a>(
    tree: &mut OpenTree,
    observations: impl Iterator<Item = (&'a [u8], Option<FileState>)>,
) -> Result<()> {
    let Some(transition) = tree.journal.transitions().last() else {
        return Ok(());
    };
    let mut edits: Vec<_> = observations.collect();
    edits.retain(|&(path, file)| transition.find_listed_state(path) != Some(file));
    let unsynced_paths = tree
        .unsynced_files
        .select_paths(edits.iter().map(|&(path, _)| path));
    edits.retain(|(path, _)| unsynced_paths.contains(path));
    if edits.is_empty() {
        return Ok(());
    }
    tree.journal
        .record_edits(edits.into_iter().map(|(path, file)| (path.to_vec(), file)))
}
