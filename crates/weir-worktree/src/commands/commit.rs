//! Turns the changes on disk into a manifest.

use weir_format::path::to_prefix;
use weir_format::{FileState, Id, Kind, Manifest, ManifestHeader, validate_path};
use weir_history::Change;

use super::markers::check_conflict_markers;
use super::status::{
    classify_candidates, find_candidates, get_cached_file_state, record_observations,
};
use crate::disk::{DirectoryCursor, Fingerprint, read_path};
use crate::open_tree::OpenTree;
use crate::scan::Candidate;
use crate::update::apply_commit;
use crate::{Context, Error, PathChange, Result};

const FILES_PER_THREAD: usize = 8;

/// Who made a commit, when and why.
#[derive(Clone, Copy, Debug)]
pub struct Description<'a> {
    /// Who made it.
    pub author: &'a str,
    /// Why it was made.
    pub message: &'a str,
    /// Microseconds since the Unix epoch.
    pub time_microseconds: i64,
}

impl Description<'_> {
    /// Returns a header that [`Manifest::build`] is known to accept.
    pub(crate) fn to_header(self, parents: Vec<Id>, branch: &str) -> Result<ManifestHeader> {
        let header = ManifestHeader {
            parents,
            branch: branch.to_owned(),
            author: self.author.to_owned(),
            message: self.message.to_owned(),
            time_microseconds: self.time_microseconds,
            ..ManifestHeader::default()
        };
        Manifest::build(&header, [])?;
        Ok(header)
    }
}

/// What to commit.
#[derive(Clone, Copy, Debug)]
pub struct CommitRequest<'a> {
    /// The author, message and time.
    pub description: Description<'a>,
    /// The branch of this commit and the following ones, if it is not the tree's.
    pub branch: Option<&'a str>,
    /// The files and directories to commit. If there are none, every change is committed.
    pub paths: &'a [Vec<u8>],
}

/// A finished commit.
#[derive(Clone, Debug)]
pub struct Commit {
    /// The new manifest.
    pub id: Id,
    /// Its branch.
    pub branch: String,
    /// Sorted by path.
    pub changes: Vec<PathChange>,
}

pub(crate) fn commit(
    tree: &mut OpenTree,
    context: Context<'_>,
    request: CommitRequest<'_>,
) -> Result<Commit> {
    let state = tree.state();
    let parents = state
        .merge
        .as_ref()
        .map_or(state.id.into_iter().collect(), |merge| {
            merge.parents.clone()
        });
    let header = request
        .description
        .to_header(parents, request.branch.unwrap_or(&state.branch))?;
    let start_time = tree.state_directory.read_clock()?;
    let (changes, fingerprints) =
        collect_changes(tree, context, request.paths, |tree, candidates| {
            store_candidates(tree, context, candidates).map(|stored| (stored.0.len(), stored))
        })?;
    let entries = changes.iter().map(Change::to_entry);
    let manifest = context.measure("manifest", || {
        context
            .history
            .build_resolved_manifest(header, tree.state().id, entries)
    })?;
    apply_commit(tree, context, &manifest, &changes, &fingerprints)?;
    if request.paths.is_empty() {
        tree.unsynced_files.clean_time = Some(start_time);
    }
    let changes = changes.into_iter().map(PathChange::from).collect();
    Ok(Commit {
        id: manifest.id(),
        branch: tree.state().branch.clone(),
        changes,
    })
}

pub(crate) fn preview_commit(
    tree: &mut OpenTree,
    context: Context<'_>,
    paths: &[Vec<u8>],
) -> Result<Vec<PathChange>> {
    collect_changes(tree, context, paths, |tree, candidates| {
        classify_candidates(tree, candidates).map(|changes| (changes.len(), changes))
    })
}

/// Makes every check of a commit. `process` returns the number of changes among the candidates, and the result.
fn collect_changes<Output>(
    tree: &mut OpenTree,
    context: Context<'_>,
    paths: &[Vec<u8>],
    process: impl FnOnce(&mut OpenTree, Vec<Candidate>) -> Result<(usize, Output)>,
) -> Result<Output> {
    let is_whole_tree = paths.is_empty() || paths.iter().any(Vec::is_empty);
    if let Some(merge) = &tree.state().merge {
        if !is_whole_tree {
            return Err(Error::MergeInProgress("commit only some paths"));
        }
        check_conflict_markers(tree, context, merge)?;
    }
    let candidates = context.measure("detect", || find_candidates(tree, paths))?;
    check_paths(tree, paths, &candidates)?;
    let (change_count, output) = context.measure("read", || process(tree, candidates))?;
    if change_count > 0 || tree.state().merge.is_some() {
        Ok(output)
    } else {
        Err(Error::NothingToCommit)
    }
}

/// Fails if a named path selects nothing, or if no manifest can hold the path of a candidate.
fn check_paths(tree: &OpenTree, paths: &[Vec<u8>], candidates: &[Candidate]) -> Result<()> {
    let find_candidate = |path: &[u8]| {
        candidates
            .get(candidates.partition_point(|candidate| *candidate.path < *path))
            .map(|found| &found.path)
    };
    for path in paths.iter().filter(|path| !path.is_empty()) {
        let prefix = to_prefix(path);
        let is_tracked =
            tree.cache.index().get(path).is_some() || tree.cache.index().has_files_below(&prefix);
        let is_untracked = find_candidate(path) == Some(path)
            || find_candidate(&prefix).is_some_and(|found| found.starts_with(&prefix));
        if !is_tracked && !is_untracked {
            return Err(Error::PathNotFound(path.clone()));
        }
    }
    Ok(candidates
        .iter()
        .try_for_each(|candidate| validate_path(&candidate.path))?)
}

/// Reads each candidate once, and sends new content to the sink.
fn store_candidates(
    tree: &mut OpenTree,
    context: Context<'_>,
    candidates: Vec<Candidate>,
) -> Result<(Vec<Change>, Vec<Option<Fingerprint>>)> {
    let read_time = tree.state_directory.read_clock()?;
    let report_progress = context.start_progress(candidates.len());
    let store_candidate = |cursor: &mut DirectoryCursor<'_>, candidate: &Candidate| {
        report_progress();
        if candidate.stat.is_none() {
            return Ok(None);
        }
        if let Some(observation @ (FileState { content, .. }, _)) =
            get_cached_file_state(tree, candidate)
            && content.kind == Kind::Blob
            && context.history.repository().contains_artifact(content)?
        {
            return Ok(Some(observation));
        }
        let previous = tree
            .cache
            .index()
            .get_file(&candidate.path)
            .map(|file| file.content);
        read_path(cursor, &candidate.path, read_time, |file| {
            context.history.write_file(file, previous, context.sink)
        })
    };
    let observations =
        tree.disk
            .map_with_cursors(&candidates, FILES_PER_THREAD, store_candidate)?;
    Ok(record_observations(tree, candidates, observations))
}
