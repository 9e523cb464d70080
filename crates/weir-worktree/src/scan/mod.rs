//! Finds the paths whose metadata does not prove that they equal the checked-out manifest.
//!
//! A full scan, a scan of named paths and a scan of what the watcher reported are the same code with another
//! [`Scope`]. The scan runs in waves: the first takes every tracked directory from the index, and each later one the
//! untracked directories that the previous one found.

mod detector;
mod file_watches;
mod ignore;
mod scope;
mod watch_quota;
mod watch_registry;
pub(crate) mod watcher;

use std::collections::BTreeMap;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::fs::FileType;
use weir_format::Mode;
use weir_format::path::{is_reserved, split_path, to_path, to_prefix};
use weir_os::threads::map_parallel;

pub(crate) use self::detector::{Backlog, ChangeDetector, create_change_detector};
use self::ignore::{IgnoreFileVersion, IgnoreMatcher};
pub(crate) use self::scope::Scope;
use self::watch_registry::WatchRegistry;
use self::watcher::{UnwatchedFile, UnwatchedFiles};
use crate::disk::{DirectoryCursor, Disk, FileStat, list_directory, open_directory};
use crate::error::IoContext;
use crate::index::{Directory, Index, IndexEntry};
use crate::{Error, Result};

const DIRECTORIES_PER_THREAD: usize = 16;

/// A path that may have changed: an untracked file, or a tracked one that is absent or has other metadata.
pub(crate) struct Candidate {
    pub path: Vec<u8>,
    /// `None` if there is no regular file or symlink at `path`.
    pub stat: Option<FileStat>,
}

#[derive(Default)]
pub(crate) struct ScanResult {
    /// In path order.
    pub candidates: Vec<Candidate>,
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
        self.scan_and_watch(scope, None)
    }

    /// Also adds a watch to each directory before listing it.
    fn scan_and_watch(&self, scope: &Scope, watches: Option<&WatchRegistry>) -> Result<ScanResult> {
        let mut result = ScanResult::default();
        let mut state = self.create_thread_state();
        let mut prefixes = self.run_wave(
            &self.plan_first_wave(scope),
            watches,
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
            prefixes = self.run_wave(&tasks, watches, &mut state, &mut result)?;
        }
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
        (self.disk.create_cursor(), IgnoreMatcher::new(self.disk))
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
        watches: Option<&WatchRegistry>,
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
            let mut scan = DirectoryScan {
                disk: self.disk,
                index: self.index,
                prefix: task.prefix,
                tracked: self.index.get_directory(task.prefix),
                ignore,
                watches,
                unwatched_files: UnwatchedFiles::new(),
                result: ScanResult::default(),
            };
            match &task.names {
                Some(names) => scan.examine_names(cursor, names)?,
                None => scan.examine_all(cursor)?,
            }
            if !scan.unwatched_files.is_empty() {
                scan.result
                    .unwatched_files
                    .push((task.prefix.to_vec(), scan.unwatched_files));
            }
            scan.result.ignore_files = std::mem::take(&mut scan.ignore.loaded_files);
            Ok(scan.result)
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
            result.unwatched_files.extend(task_result.unwatched_files);
            result.ignore_files.extend(task_result.ignore_files);
            prefixes.extend(task_result.subdirectory_prefixes);
        }
        Ok(prefixes)
    }
}

/// The scan of one directory.
struct DirectoryScan<'a, 'root> {
    disk: &'a Disk,
    index: &'a Index,
    prefix: &'a [u8],
    tracked: Option<&'a Directory>,
    ignore: &'a mut IgnoreMatcher<'root>,
    watches: Option<&'a WatchRegistry>,
    unwatched_files: UnwatchedFiles,
    result: ScanResult,
}

impl DirectoryScan<'_, '_> {
    fn examine_names(&mut self, cursor: &mut DirectoryCursor<'_>, names: &[&[u8]]) -> Result<()> {
        let directory = cursor.find(self.prefix)?;
        for name in names {
            match (
                self.tracked.and_then(|tracked| tracked.get(*name)),
                directory,
            ) {
                (Some(entry), _) => self.examine_tracked(directory, name, entry)?,
                (None, Some(directory)) => {
                    self.examine_untracked(directory, name, FileType::Unknown)?
                }
                (None, None) => {}
            }
        }
        Ok(())
    }

    fn examine_all(&mut self, cursor: &mut DirectoryCursor<'_>) -> Result<()> {
        let path = to_path(self.prefix);
        let (parent_prefix, name) = split_path(path);
        let directory = match cursor.find(parent_prefix)? {
            Some(parent) => open_directory(parent, name).in_operation("open directory", path)?,
            None => None,
        };
        let directory = directory.as_ref().map(AsFd::as_fd);
        if let Some(directory) = directory {
            if let Some(watches) = self.watches {
                watches.watch_directory(directory, self.prefix);
            }
            list_directory(directory, self.prefix, |name, file_type| {
                if self
                    .tracked
                    .is_some_and(|tracked| tracked.contains_key(name))
                {
                    return Ok(());
                }
                self.examine_untracked(directory, name, file_type)
            })?;
        }
        let mut entries = self.tracked.into_iter().flatten();
        entries.try_for_each(|(name, entry)| self.examine_tracked(directory, name, entry))
    }

    fn examine_tracked(
        &mut self,
        directory: Option<BorrowedFd<'_>>,
        name: &[u8],
        entry: &IndexEntry,
    ) -> Result<()> {
        let stat = match directory {
            Some(directory) => self.stat_name(directory, name)?,
            None => None,
        };
        if let Some(stat) = stat.filter(|stat| entry.matches(stat)) {
            self.record_unchanged_file(name, &stat);
        } else {
            let path = [self.prefix, name].concat();
            if stat.is_some_and(|stat| stat.is_directory()) {
                self.examine_subdirectory(&path)?;
            }
            self.result.candidates.push(Candidate {
                path,
                stat: stat.filter(|stat| stat.get_mode().is_some()),
            });
        }
        Ok(())
    }

    fn record_unchanged_file(&mut self, name: &[u8], stat: &FileStat) {
        // A symlink cannot change in place.
        if let Some(watches) = self.watches
            && stat.get_mode() != Some(Mode::Symlink)
            && !watches
                .files
                .contains(&[self.prefix, name].concat(), stat.inode)
        {
            // An inode has one watch, which cannot stand for two paths.
            let file = UnwatchedFile {
                fingerprint: stat.get_fingerprint(),
                changed: stat.changed,
                is_watchable: !stat.is_hard_linked(),
            };
            self.unwatched_files.insert(name.into(), file);
        }
    }

    fn examine_untracked(
        &mut self,
        directory: BorrowedFd<'_>,
        name: &[u8],
        file_type: FileType,
    ) -> Result<()> {
        if is_reserved(name) {
            return Ok(());
        }
        let path = [self.prefix, name].concat();
        if file_type == FileType::Directory {
            return self.examine_subdirectory(&path);
        }
        if file_type != FileType::Unknown && self.ignore.is_ignored(&path, false)? {
            return Ok(());
        }
        let Some(stat) = self.stat_name(directory, name)? else {
            return Ok(());
        };
        if stat.is_directory() {
            return self.examine_subdirectory(&path);
        }
        if stat.get_mode().is_some()
            && (file_type != FileType::Unknown || !self.ignore.is_ignored(&path, false)?)
        {
            self.result.candidates.push(Candidate {
                path,
                stat: Some(stat),
            });
        }
        Ok(())
    }

    fn examine_subdirectory(&mut self, path: &[u8]) -> Result<()> {
        let prefix = to_prefix(path);
        let is_needed = match self.index.iterate_directories(&prefix).next() {
            // A directory that directly holds tracked files was in the first wave.
            Some(first_tracked_prefix) => first_tracked_prefix != prefix,
            None => !self.ignore.is_ignored(path, true)?,
        };
        if is_needed {
            self.result.subdirectory_prefixes.push(prefix);
        }
        Ok(())
    }

    fn stat_name(&self, directory: BorrowedFd<'_>, name: &[u8]) -> Result<Option<FileStat>> {
        self.disk
            .system
            .stat_at(directory, name)
            .or_else(|error| Err(error).in_operation("stat", &[self.prefix, name].concat()))
    }
}
