//! Turns the changes on disk into a manifest.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_format::path::to_prefix;
use weir_format::{FileState, Id, Kind, Manifest, ManifestHeader, validate_path};
use weir_history::Change;

use super::ambiguous_deletions::update_ambiguous_deletions;
use super::candidates::find_candidates_beside_merge;
use super::conflicts::{check_git_merge_markers, check_moved_conflicts, list_unresolved_conflicts};
use super::content_check::{ContentChecker, list_ambiguous_paths};
use super::git_checks::{check_file_modes, check_git_state, check_sparse_deletions};
use super::git_filters::check_required_filters;
use super::git_submodules::{
    apply_submodule_changes, check_submodules_are_kept, select_submodule_changes,
};
use super::hidden_rules::check_rules_are_known;
use super::lost_pages::unmark_files;
use super::status::{classify_candidates, get_cached_file_state, record_observations};
use crate::disk::{DirectoryCursor, Fingerprint, Timestamp, read_path};
use crate::open_tree::OpenTree;
use crate::scan::{Candidate, Scope};
use crate::tree_kind::PreparedCommit;
use crate::{Error, GitSubmoduleChange, PathChange, Result, TreeContext, Warning, WarningKind};

const FILES_PER_THREAD: usize = 8;
const LOOKUPS_PER_THREAD: usize = 4096;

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
    /// Files to commit even if they are ignored, hold credentials or have a [`Warning`]. A directory stands for the
    /// files below it, but for its ignored ones only if it is itself ignored.
    pub allowed_paths: &'a [Vec<u8>],
}

impl<'a> CommitRequest<'a> {
    /// Returns a request to commit every change on the tree's branch.
    pub fn new(description: Description<'a>) -> Self {
        Self {
            description,
            branch: None,
            paths: &[],
            allowed_paths: &[],
        }
    }
}

/// A finished commit.
#[derive(Clone, Debug)]
pub struct Commit {
    /// The new manifest.
    pub id: Id,
    /// Its branch.
    pub branch: String,
    /// The [`crate::MergeRequest::landing_branch`] of the merge that it finished.
    pub landing_branch: Option<String>,
    /// Sorted by path.
    pub changes: Vec<PathChange>,
}

pub(crate) fn commit(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    request: CommitRequest<'_>,
) -> Result<Commit> {
    let state = tree.state();
    let parents = state
        .merge
        .as_ref()
        .map_or(state.id.into_iter().collect(), |merge| {
            merge.parents.clone()
        });
    let mut header = request
        .description
        .to_header(parents, request.branch.unwrap_or(&state.branch))?;
    let start_time = tree.state_directory.read_clock()?;
    let mut allowed = request.allowed_paths.iter().cloned().collect();
    let (candidates, merged_changes, submodule_changes) =
        select_candidates(tree, context, request.paths, &mut allowed)?;
    apply_submodule_changes(tree, context, &submodule_changes, &mut header)?;
    let inodes = candidates
        .iter()
        .filter_map(|file| Some((file.path.clone(), file.stat?.get_regular_inode()?)))
        .collect();
    let (mut changes, mut fingerprints) = context.measure("read", || {
        store_candidates(tree, context, candidates, &allowed, start_time)
    })?;
    let mut examined_paths = None;
    if !merged_changes.is_empty() {
        examined_paths = Some(Scope::from_iter(
            changes.iter().map(|change| change.path.clone()),
        ));
        let mut rows = Vec::from_iter(merged_changes.into_iter().map(|change| (change, None)));
        rows.extend(changes.into_iter().zip(fingerprints));
        rows.sort_by(|(left, _), (right, _)| left.path.cmp(&right.path));
        (changes, fingerprints) = rows.into_iter().unzip();
    }
    unmark_files(tree, |path, is_unchanged| {
        is_unchanged && allowed.contains(path)
    })?;
    check_is_not_empty(tree, changes.len() + submodule_changes.len())?;
    let entries = changes.iter().map(Change::to_entry);
    if header.parents.len() > 1 {
        let is_protected = (context.is_protected)(&header.branch);
        let history = context.history;
        history.assign_mainline(&mut header, tree.state().id, is_protected)?;
    }
    context.mark_continuation(&mut header)?;
    let manifest = context.measure("manifest", || {
        context
            .history
            .build_resolved_manifest(header, tree.state().id, entries)
    })?;
    check_submodules_are_kept(&manifest, &submodule_changes)?;
    let commit = PreparedCommit {
        manifest: &manifest,
        changes: &changes,
        fingerprints: &fingerprints,
        examined_paths: examined_paths.as_ref(),
        inodes: &inodes,
        read_time: start_time,
    };
    Arc::clone(&tree.kind).apply_commit(tree, context, commit)?;
    if request.paths.is_empty() {
        tree.unsynced_files.clean_time = Some(start_time);
        // The commit exists, so the command must not fail.
        if let Err(error) = unmark_files(tree, |_, _| true) {
            tracing::warn!(%error, "cannot clear the marks of possibly damaged files");
        }
    }
    let changes = changes.into_iter().map(PathChange::from).collect();
    Ok(Commit {
        id: manifest.id(),
        branch: tree.state().branch.clone(),
        landing_branch: tree.state().landing_branch.clone(),
        changes,
    })
}

pub(crate) fn preview_commit(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    paths: &[Vec<u8>],
    allowed_paths: &[Vec<u8>],
) -> Result<Vec<PathChange>> {
    let mut allowed = allowed_paths.iter().cloned().collect();
    let (candidates, merged_changes, submodule_changes) =
        select_candidates(tree, context, paths, &mut allowed)?;
    ContentChecker::new(tree, context.history, &candidates, &allowed)
        .check_candidates(tree, &candidates)?;
    let changes = classify_candidates(tree, candidates, merged_changes)?;
    check_is_not_empty(tree, changes.len() + submodule_changes.len())?;
    Ok(changes)
}

/// Makes every check of a commit that does not depend on the content of all its files. Removes the paths of the returned
/// submodules from `allowed`, so that their ignored files stay ignored. The changes are those of the pending merge
/// that need no candidate.
fn select_candidates<'a>(
    tree: &mut OpenTree,
    context: TreeContext<'a>,
    paths: &[Vec<u8>],
    allowed: &mut Scope,
) -> Result<(Vec<Candidate>, Vec<Change>, Vec<&'a GitSubmoduleChange>)> {
    let mut scope = Scope::from_arguments(paths);
    if tree.state().merge.is_some() && !scope.is_all() {
        return Err(Error::MergeInProgress("commit only some paths"));
    }
    check_git_state(tree, context, allowed)?;
    let submodule_changes = select_submodule_changes(tree, context, allowed)?;
    let is_submodule = |path: &[u8]| submodule_changes.iter().any(|change| change.path == path);
    let file_paths = allowed.iterate_paths().filter(|path| !is_submodule(path));
    *allowed = file_paths.map(<[u8]>::to_vec).collect();
    let allowed = &*allowed;
    let conflicts = list_unresolved_conflicts(tree, context.history)?;
    if !conflicts.is_empty() {
        return Err(Error::UnresolvedConflicts(conflicts));
    }
    for path in allowed.iterate_paths().filter(|path| !path.is_empty()) {
        scope.insert(path);
    }
    update_ambiguous_deletions(tree, context)?;

    let moved_paths = Mutex::new(Vec::new());
    let report_warning = |warning: Warning| match warning.kind {
        WarningKind::IgnoredAfterMove => moved_paths.lock().push(warning.path),
        kind => context.warn(kind, &warning.path),
    };
    let scan_context = TreeContext {
        warnings: Some(&report_warning),
        ..context
    };
    let (mut candidates, mut merged_changes) = context.measure("detect", || {
        find_candidates_beside_merge(tree, scan_context, &scope, allowed)
    })?;
    move_unpublished_changes(tree, context, &mut merged_changes, &mut candidates)?;
    let mut ambiguous_paths = list_ambiguous_paths(tree, context, &candidates)?;
    ambiguous_paths.retain(|path| scope.contains(path) && !allowed.contains(path));
    if !ambiguous_paths.is_empty() {
        return Err(Error::PossiblyDamaged(ambiguous_paths));
    }
    let moved_paths = moved_paths.into_inner();
    if !moved_paths.is_empty() {
        return Err(Error::IgnoredAfterMove(moved_paths));
    }
    check_rules_are_known(tree, context, &candidates, allowed)?;
    let added_paths = candidates
        .iter()
        .map(|candidate| &candidate.path)
        .filter(|path| tree.cache.index().get(path).is_none());
    check_moved_conflicts(tree, context.history, added_paths)?;
    check_sparse_deletions(tree, context, &candidates, allowed)?;
    check_file_modes(tree, context, &candidates, &scope, allowed)?;
    check_required_filters(tree, context, &candidates, allowed)?;
    check_git_merge_markers(tree, context.history, &candidates, allowed)?;
    let allowed_paths = allowed
        .iterate_paths()
        .filter(|path| !tree.journal.ambiguous_files().contains_key(*path));
    check_paths(
        tree,
        paths
            .iter()
            .map(Vec::as_slice)
            .filter(|path| !is_submodule(path))
            .chain(allowed_paths),
        &candidates,
    )?;
    Ok((candidates, merged_changes, submodule_changes))
}

/// Replaces each of `merged_changes` whose content the store lacks, or whose path has a new credential, with one of the
/// sorted `candidates`.
fn move_unpublished_changes(
    tree: &OpenTree,
    context: TreeContext<'_>,
    merged_changes: &mut Vec<Change>,
    candidates: &mut Vec<Candidate>,
) -> Result<()> {
    let allowed = Scope::default();
    let checker = ContentChecker::new(tree, context.history, &[], &allowed);
    let may_have_damage = context.history.repository().may_have_damage();
    let find_candidate = |cursor: &mut DirectoryCursor<'_>, change: &Change| {
        let needs_check = change.new.is_some() && (may_have_damage || change.old.is_none());
        if !needs_check || checker.is_published(&change.path, change.new)? {
            return Ok(None);
        }
        let file = Candidate::find_file(cursor, &change.path)?;
        Ok(file.or_else(|| Some(Candidate::new(change.path.clone(), None))))
    };
    let files = (tree.disk).map_with_cursors(merged_changes, LOOKUPS_PER_THREAD, find_candidate)?;
    if files.iter().any(Option::is_some) {
        let mut is_published = files.iter().map(Option::is_none);
        merged_changes.retain(|_| is_published.next() == Some(true));
        candidates.extend(files.into_iter().flatten());
        candidates.sort_by(|left, right| left.path.cmp(&right.path));
    }
    Ok(())
}

fn check_is_not_empty(tree: &OpenTree, change_count: usize) -> Result<()> {
    if change_count == 0 && tree.state().merge.is_none() {
        return Err(Error::NothingToCommit);
    }
    Ok(())
}

/// Fails if a named path selects nothing, or if no manifest can hold the path of a candidate.
fn check_paths<'a>(
    tree: &OpenTree,
    paths: impl Iterator<Item = &'a [u8]>,
    candidates: &[Candidate],
) -> Result<()> {
    let find_candidate = |path: &[u8]| {
        candidates
            .get(candidates.partition_point(|candidate| *candidate.path < *path))
            .map(|found| &*found.path)
    };
    for path in paths.filter(|path| !path.is_empty()) {
        let prefix = to_prefix(path);
        let is_untracked = find_candidate(path) == Some(path)
            || find_candidate(&prefix).is_some_and(|found| found.starts_with(&prefix));
        if !tree.cache.index().is_tracked(path) && !is_untracked {
            return Err(Error::PathNotFound(path.to_vec()));
        }
    }
    Ok(candidates
        .iter()
        .try_for_each(|candidate| validate_path(&candidate.path))?)
}

/// Checks all candidates, and then sends new content to the sink.
fn store_candidates(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    candidates: Vec<Candidate>,
    allowed: &Scope,
    read_time: Timestamp,
) -> Result<(Vec<Change>, Vec<Option<Fingerprint>>)> {
    let checker = ContentChecker::new(tree, context.history, &candidates, allowed);
    let checked_stats = checker.check_candidates(tree, &candidates)?;
    let checked_candidates: Vec<_> = candidates.iter().zip(checked_stats).collect();
    let report_progress = context.start_progress(candidates.len());
    let store_candidate = |cursor: &mut DirectoryCursor<'_>,
                           &(candidate, checked_stat): &(&Candidate, _)| {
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
        if cursor.stat(&candidate.path)? != checked_stat {
            checker.check_file(cursor, &candidate.path)?;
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
            .map_with_cursors(&checked_candidates, FILES_PER_THREAD, store_candidate)?;
    Ok(record_observations(tree, candidates, observations))
}
