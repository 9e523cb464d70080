//! Turns the changes on disk into a manifest.

use weir_format::path::to_prefix;
use weir_format::{FileState, Id, Kind, Manifest, ManifestHeader, validate_path};
use weir_history::Change;

use crate::disk::{Fingerprint, read_path};
use crate::open_tree::OpenTree;
use crate::parallel::map_parallel;
use crate::scan::Candidate;
use crate::{Context, Error, PathChange, Result};

const FILES_PER_THREAD: usize = 8;

/// Who made a commit, when and why.
#[derive(Clone, Copy, Debug)]
pub struct Description<'a> {
    pub author: &'a str,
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
    pub description: Description<'a>,
    /// The branch of this commit and the following ones, if it is not the tree's.
    pub branch: Option<&'a str>,
    /// The files and directories to commit. If there are none, every change is committed.
    pub paths: &'a [Vec<u8>],
}

/// A finished commit.
#[derive(Clone, Debug)]
pub struct Commit {
    pub id: Id,
    pub branch: String,
    /// Sorted by path.
    pub changes: Vec<PathChange>,
}

impl OpenTree {
    pub fn commit(&mut self, context: Context<'_>, request: CommitRequest<'_>) -> Result<Commit> {
        let state = self.state();
        let parents = state
            .merge
            .as_ref()
            .map_or(state.id.into_iter().collect(), |merge| {
                merge.parents.clone()
            });
        let header = request
            .description
            .to_header(parents, request.branch.unwrap_or(&state.branch))?;
        let start_time = self.read_clock()?;
        let (changes, fingerprints) =
            self.collect_changes(context, request.paths, |tree, candidates| {
                tree.store_candidates(context, candidates)
                    .map(|stored| (stored.0.len(), stored))
            })?;
        let entries = changes.iter().map(Change::to_entry);
        let manifest = context.measure("manifest", || {
            context
                .history
                .build_resolved_manifest(header, self.state().id, entries)
        })?;
        self.apply_commit(context, &manifest, &changes, &fingerprints)?;
        if request.paths.is_empty() {
            self.clean_time = Some(start_time);
        }
        let changes = changes.into_iter().map(PathChange::from).collect();
        Ok(Commit {
            id: manifest.id(),
            branch: self.state().branch.clone(),
            changes,
        })
    }

    pub fn preview_commit(
        &mut self,
        context: Context<'_>,
        paths: &[Vec<u8>],
    ) -> Result<Vec<PathChange>> {
        self.collect_changes(context, paths, |tree, candidates| {
            tree.classify_candidates(candidates)
                .map(|changes| (changes.len(), changes))
        })
    }

    /// Makes every check of a commit. `process` returns the number of changes among the candidates, and the result.
    fn collect_changes<Output>(
        &mut self,
        context: Context<'_>,
        paths: &[Vec<u8>],
        process: impl FnOnce(&mut Self, Vec<Candidate>) -> Result<(usize, Output)>,
    ) -> Result<Output> {
        let is_whole_tree = paths.is_empty() || paths.iter().any(Vec::is_empty);
        if let Some(merge) = &self.state().merge {
            if !is_whole_tree {
                return Err(Error::MergeInProgress("commit only some paths"));
            }
            self.check_conflict_markers(context, merge)?;
        }
        let candidates = context.measure("detect", || self.find_candidates(paths))?;
        self.check_paths(paths, &candidates)?;
        let (change_count, output) = context.measure("read", || process(self, candidates))?;
        if change_count > 0 || self.state().merge.is_some() {
            Ok(output)
        } else {
            Err(Error::NothingToCommit)
        }
    }

    /// Fails if a named path selects nothing, or if no manifest can hold the path of a candidate.
    fn check_paths(&self, paths: &[Vec<u8>], candidates: &[Candidate]) -> Result<()> {
        let find_candidate = |path: &[u8]| {
            candidates
                .get(candidates.partition_point(|candidate| *candidate.path < *path))
                .map(|found| &found.path)
        };
        for path in paths.iter().filter(|path| !path.is_empty()) {
            let prefix = to_prefix(path);
            let is_tracked = self.index.get(path).is_some() || self.index.has_files_below(&prefix);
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
        &mut self,
        context: Context<'_>,
        candidates: Vec<Candidate>,
    ) -> Result<(Vec<Change>, Vec<Option<Fingerprint>>)> {
        let read_time = self.read_clock()?;
        let report_progress = context.start_progress(candidates.len());
        let store_candidate = |cursor: &mut _, candidate: &Candidate| {
            report_progress();
            if candidate.stat.is_none() {
                return Ok(None);
            }
            if let Some(observation @ (FileState { content, .. }, _)) =
                self.get_cached_file_state(candidate)
                && content.kind == Kind::Blob
                && context.history.repository().contains_artifact(content)?
            {
                return Ok(Some(observation));
            }
            let previous = self
                .index
                .get_file(&candidate.path)
                .map(|file| file.content);
            read_path(cursor, &candidate.path, read_time, |file| {
                context.history.write_file(file, previous, context.sink)
            })
        };
        let observations = map_parallel(
            &candidates,
            FILES_PER_THREAD,
            || self.create_cursor(),
            store_candidate,
        )?;
        Ok(self.record_observations(candidates, observations))
    }
}
