//! Finds the paths whose metadata does not prove that they equal the checked-out manifest.
//!
//! A full scan, a scan of named paths and a scan of what the watcher reported are the same code with another
//! [`Scope`]. The scan runs in waves: the first takes every tracked directory from the index, and each later one the
//! untracked directories that the previous one found.

mod budget;
mod change_log;
mod detector;
mod directory;
mod exceptions;
mod file_watches;
mod ignore;
mod masks;
mod moves;
pub(crate) mod notifier;
mod scope;
mod watch_quota;
mod watch_registry;
pub(crate) mod watcher;

use std::collections::BTreeMap;

use weir_format::FileState;
use weir_format::path::{split_path, to_path, to_prefix};
use weir_os::threads::map_parallel;

use self::budget::ScanBudget;
pub(crate) use self::budget::get_max_listing_bytes;
pub(crate) use self::change_log::{ChangeLog, LogPosition};
pub(crate) use self::detector::{Backlog, ChangeDetector, create_change_detector};
use self::directory::DirectoryScan;
pub(crate) use self::exceptions::{Exception, IgnoreExceptions};
pub(crate) use self::ignore::{
    GlobalExcludes, RuleSource, build_sparse_matcher, is_ignore_file_name, may_unignore_paths,
    read_ignore_file,
};
use self::ignore::{IgnoreFileVersion, IgnoreMatcher};
pub(crate) use self::masks::{
    check_is_uncovered, check_is_unmasked, is_mask, list_emptied_volumes, list_masked_paths,
};
pub(crate) use self::moves::{IgnoredMoves, find_ignored_moves};
pub(crate) use self::scope::Scope;
use self::watch_registry::WatchRegistry;
use self::watcher::UnwatchedFiles;
use crate::disk::{DirectoryCursor, Disk, FileStat};
use crate::index::Index;
use crate::{Error, Result};

const DIRECTORIES_PER_THREAD: usize = 16;

/// A path that may have changed: an untracked file, or a tracked one that is absent or has other metadata.
pub(crate) struct Candidate {
    pub path: Vec<u8>,
    /// `None` if there is no regular file or symlink at `path`.
    pub stat: Option<FileStat>,
    /// The file, if a mount's server is known to serve it from the store, so that it need not be read.
    pub stored_file: Option<FileState>,
}

impl Candidate {
    pub(crate) fn new(path: Vec<u8>, stat: Option<FileStat>) -> Self {
        Self {
            path,
            stat,
            stored_file: None,
        }
    }

    /// Returns the regular file or symlink at `path`, if there is one.
    pub(crate) fn find_file(cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<Option<Self>> {
        let stat = cursor.stat(path)?.filter(|stat| stat.get_mode().is_some());
        Ok(stat.map(|stat| Self::new(path.to_vec(), Some(stat))))
    }
}

/// An untracked file or directory that the rules ignore.
pub(crate) struct IgnoredEntry {
    pub path: Vec<u8>,
    pub is_directory: bool,
}

/// What a scan is for.
#[derive(Clone, Copy)]
enum Purpose<'a> {
    FindCandidates,
    /// Also adds a watch to each directory before listing it.
    FindCandidatesAndWatch(&'a WatchRegistry),
    /// Examines no tracked file.
    ListIgnoredEntries,
}

#[derive(Default)]
pub(crate) struct ScanResult {
    /// In path order.
    pub candidates: Vec<Candidate>,
    /// The untracked directories that this process may not read.
    pub unreadable_paths: Vec<Vec<u8>>,
    ignored_entries: Vec<IgnoredEntry>,
    /// Every untracked name, of any type and ignored or not. Only a scan that watches lists them.
    untracked_paths: Vec<Vec<u8>>,
    /// With the prefix of their directory. Only a scan that watches lists them.
    unwatched_files: Vec<(Vec<u8>, UnwatchedFiles)>,
    ignore_files: Vec<(Vec<u8>, IgnoreFileVersion)>,
    subdirectory_prefixes: Vec<Vec<u8>>,
}

/// The inputs of a scan.
#[derive(Clone, Copy)]
pub(crate) struct Scanner<'a> {
    pub disk: &'a Disk,
    pub index: &'a Index,
    /// The text of git's global excludes file.
    pub global_excludes: &'a GlobalExcludes,
    /// Makes this a background scan: it uses one thread, and fails with [`Error::Interrupted`] once this is true.
    pub should_stop: Option<&'a (dyn Fn() -> bool + Sync)>,
}

/// Some names of a directory, or all of them.
struct Task<'a> {
    prefix: &'a [u8],
    names: Option<Vec<&'a [u8]>>,
}

/// What a thread caches between directories.
type ThreadState<'root> = (DirectoryCursor<'root>, IgnoreMatcher<'root>);

impl<'root> Scanner<'root> {
    /// Examines everything in `scope`.
    pub(crate) fn scan(&self, scope: &Scope) -> Result<ScanResult> {
        self.run_scan(scope, Purpose::FindCandidates)
    }

    /// Returns the topmost ignored files and directories in `scope`.
    pub(crate) fn list_ignored_entries(&self, scope: &Scope) -> Result<Vec<IgnoredEntry>> {
        Ok(self
            .run_scan(scope, Purpose::ListIgnoredEntries)?
            .ignored_entries)
    }

    pub(crate) fn create_matcher(&self) -> IgnoreMatcher<'root> {
        IgnoreMatcher::new(self.disk, self.global_excludes)
    }

    fn run_scan(&self, scope: &Scope, purpose: Purpose<'_>) -> Result<ScanResult> {
        let mut result = ScanResult::default();
        let mut state = self.create_thread_state();
        let budget = ScanBudget::new();
        let mut prefixes = self.run_wave(
            &self.plan_first_wave(scope),
            (purpose, &budget),
            &mut state,
            &mut result,
        )?;
        while !prefixes.is_empty() {
            let tasks: Vec<Task<'_>> = prefixes
                .iter()
                .map(|prefix| Task {
                    prefix,
                    names: None,
                })
                .collect();
            prefixes = self.run_wave(&tasks, (purpose, &budget), &mut state, &mut result)?;
        }
        budget.finish()?;
        result
            .candidates
            .sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(result)
    }

    fn check_interruption(&self) -> Result<()> {
        if self.should_stop.is_some_and(|should_stop| should_stop()) {
            Err(Error::Interrupted)
        } else {
            Ok(())
        }
    }

    fn create_thread_state(&self) -> ThreadState<'root> {
        (self.disk.create_cursor(), self.create_matcher())
    }

    fn plan_first_wave<'a>(&'a self, scope: &'a Scope) -> Vec<Task<'a>> {
        let mut tasks = Vec::new();
        let mut names_by_prefix: BTreeMap<&[u8], Vec<&[u8]>> = BTreeMap::new();
        for path in scope.iterate_roots() {
            let (prefix, name) = split_path(path);
            if !path.is_empty() {
                names_by_prefix.entry(prefix).or_default().push(name);
            } else if self.index.get_directory(b"").is_none() {
                tasks.push(Task {
                    prefix,
                    names: None,
                });
            }
            let subtree_prefix = to_prefix(path);
            let directories = self.index.iterate_directories(&subtree_prefix);
            tasks.extend(directories.map(|prefix| Task {
                prefix,
                names: None,
            }));
        }
        tasks.extend(names_by_prefix.into_iter().map(|(prefix, names)| Task {
            prefix,
            names: Some(names),
        }));
        tasks
    }

    /// Adds the findings of `tasks` to `result`, and returns the directories of the next wave.
    ///
    /// A small wave uses `state`, so that a deep, narrow tree does not load the rules of all ancestors at each level.
    fn run_wave(
        &self,
        tasks: &[Task<'_>],
        (purpose, budget): (Purpose<'_>, &ScanBudget),
        state: &mut ThreadState<'root>,
        result: &mut ScanResult,
    ) -> Result<Vec<Vec<u8>>> {
        let tasks_per_thread = if self.should_stop.is_some() {
            usize::MAX
        } else {
            DIRECTORIES_PER_THREAD
        };
        let run_task = |(cursor, ignore): &mut ThreadState<'root>, task: &Task<'_>| {
            self.check_interruption()?;
            let mut scan = DirectoryScan::new(self, task.prefix, ignore, purpose, budget);
            let outcome = match &task.names {
                Some(names) => scan.examine_names(cursor, names),
                None => scan.examine_all(cursor),
            };
            match outcome {
                Err(error)
                    if error.is_permission_denied()
                        && !task.prefix.is_empty()
                        && !self.index.has_files_below(task.prefix) =>
                {
                    return Ok(ScanResult {
                        unreadable_paths: vec![to_path(task.prefix).to_vec()],
                        ..ScanResult::default()
                    });
                }
                outcome => outcome?,
            }
            Ok(scan.into_result())
        };
        let task_results: Vec<ScanResult> = if tasks.len() < DIRECTORIES_PER_THREAD {
            tasks
                .iter()
                .map(|task| run_task(state, task))
                .collect::<Result<_>>()?
        } else {
            let thread_count = self.disk.limit_threads(tasks.len(), tasks_per_thread);
            map_parallel(tasks, thread_count, || self.create_thread_state(), run_task)?
        };
        let mut prefixes = Vec::new();
        for task_result in task_results {
            result.candidates.extend(task_result.candidates);
            result.unreadable_paths.extend(task_result.unreadable_paths);
            result.ignored_entries.extend(task_result.ignored_entries);
            result.untracked_paths.extend(task_result.untracked_paths);
            result.unwatched_files.extend(task_result.unwatched_files);
            result.ignore_files.extend(task_result.ignore_files);
            prefixes.extend(task_result.subdirectory_prefixes);
        }
        Ok(prefixes)
    }
}
