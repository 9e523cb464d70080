//! Narrows a scan to the paths that can have changed.
//!
//! Directory watches report names that appear and disappear, and file watches report files that may have a writer.
//! A tracked file without a watch is examined by every scan, so a missing watch costs time and never an answer.
//!
//! The kernel queues an event before the system call that caused it returns, and each scan starts by draining the
//! queue, so the watcher cannot lag. An event only ever widens the next scan. An overflow widens it to the whole
//! tree, and a directory that cannot be watched turns the watcher off.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use weir_format::path::{split_path, to_path};

use super::file_watches::WatchOutcome;
use super::ignore::{IgnoreFileVersion, read_ignore_file};
use super::notifier::Inotify;
use super::watch_registry::WatchRegistry;
use super::{
    Backlog, ChangeDetector, ChangeLog, DIRECTORIES_PER_THREAD, Purpose, ScanResult, Scanner, Scope,
};
use crate::Result;
use crate::disk::{DirectoryCursor, Disk, Fingerprint, Timestamp};
use crate::system::System;

/// Adding a file's watch can queue two events, so the queue is drained after this many.
const FILES_PER_QUEUE_DRAIN: usize = 1024;
/// More recently changed files than this are watched at once, since examining them would slow every command.
const MAX_POSTPONED_FILE_COUNT: usize = 4096;
/// After this many watches have fired, a refresh first checks whether a search is still running. Examining and watching
/// the files again beside one would double its time (journal/design/finding-changes.md).
const MIN_SEARCH_FILE_COUNT: usize = 128;
/// A search has ended once no watch has fired for this many milliseconds.
const SEARCH_GAP_MILLISECONDS: usize = 30;
/// A refresh is postponed at most this many times in a row, since a build may open files for hours.
const MAX_POSTPONEMENT_COUNT: usize = 10;

/// A tracked file that matched the index when it was last examined, and has no watch.
pub(crate) struct UnwatchedFile {
    pub fingerprint: Fingerprint,
    pub changed: Timestamp,
    pub is_watchable: bool,
    /// Whether the fingerprint proves nothing, so that the file is a candidate until it has a watch.
    pub needs_hash: bool,
}

/// The unwatched files directly in one directory, by name.
pub(crate) type UnwatchedFiles = BTreeMap<Box<[u8]>, UnwatchedFile>;

/// Tracks the paths that may differ from the index. When it is off, every scan is a full scan.
pub(crate) struct Watcher {
    watches: Option<WatchRegistry>,
    uses_fanotify: bool,
    /// Whether a scan has added the watches of the directories.
    has_scanned: bool,
    /// How many refreshes in a row have given way to a search.
    postponement_count: usize,
    /// Everything outside this scope matched the index when it was last examined, and has had no event since.
    dirty: Scope,
    /// By directory prefix.
    unwatched_files: BTreeMap<Vec<u8>, UnwatchedFiles>,
    /// The ignore files whose rules earlier scans applied, by path.
    ignore_files: HashMap<Vec<u8>, IgnoreFileVersion>,
}

impl ChangeDetector for Watcher {
    fn scan(&mut self, scanner: Scanner<'_>) -> Result<ScanResult> {
        self.read_events(scanner.disk);
        self.check_unwatched_files(scanner.disk)?;
        self.scan_dirty_paths(scanner)
    }

    /// The caller may give a candidate a new fingerprint, after which no scan would find that it has changed.
    fn scan_scope(&mut self, scanner: Scanner<'_>, scope: &Scope) -> Result<ScanResult> {
        let result = scanner.scan(scope)?;
        if let Some(watches) = &mut self.watches {
            for candidate in &result.candidates {
                watches.change_log.get_mut().record_change(&candidate.path);
            }
        }
        Ok(result)
    }

    fn mark_dirty(&mut self, path: &[u8]) {
        self.dirty.insert(path);
    }

    /// An overflow of the queue would cost a scan of the whole tree, and a new watch for each file.
    fn drain_events(&mut self) {
        if let Some(watches) = &mut self.watches {
            watches.read_events(&mut self.dirty);
        }
    }

    fn get_change_log(&self) -> Option<&Mutex<ChangeLog>> {
        let watches = self.watches.as_ref().filter(|_| self.has_scanned)?;
        Some(&watches.change_log)
    }

    fn update_change_log(&mut self, scanner: Scanner<'_>) -> Result<()> {
        match self.watches {
            Some(_) => self.scan(scanner).map(drop),
            None => Ok(()),
        }
    }

    fn get_backlog(&self) -> Backlog {
        match &self.watches {
            None => Backlog::Unsupported,
            Some(watches) if watches.has_events() || self.postponement_count > 0 => {
                Backlog::Pending
            }
            Some(_) => Backlog::Empty,
        }
    }

    /// Examines the paths that had events, and watches the files that are unchanged.
    fn refresh(&mut self, scanner: Scanner<'_>, min_age: Duration) -> Result<ScanResult> {
        self.read_events(scanner.disk);
        let may_postpone = !min_age.is_zero() && self.postponement_count < MAX_POSTPONEMENT_COUNT;
        if may_postpone && self.is_search_running(scanner)? {
            self.postponement_count += 1;
            return Ok(ScanResult::default());
        }
        let scan_result = self.scan_dirty_paths(scanner)?;
        let result = self.watch_files(scanner, min_age, may_postpone);
        self.postponement_count = match result {
            Ok(false) => self.postponement_count + 1,
            _ => 0,
        };
        self.unwatched_files.retain(|_, files| !files.is_empty());
        tracing::trace!(
            unwatched_file_count = self.count_unwatched_files(),
            "refreshed the watches"
        );
        result.map(|_| scan_result)
    }
}

impl Watcher {
    /// Creates a watcher whose first scan is full and watches the directories.
    pub(crate) fn new(system: &'static dyn System) -> Self {
        match WatchRegistry::open(system, |target| system.open_fanotify(target)) {
            Ok(watches) => Self {
                uses_fanotify: true,
                ..Self::from_registry(Some(watches))
            },
            _ => Self::with_inotify(system),
        }
    }

    fn with_inotify(system: &'static dyn System) -> Self {
        let watches = WatchRegistry::open(system, |_| Inotify::open(system));
        Self::from_registry(watches.inspect_err(|error| log_fallback(error)).ok())
    }

    fn from_registry(watches: Option<WatchRegistry>) -> Self {
        Self {
            watches,
            uses_fanotify: false,
            has_scanned: false,
            postponement_count: 0,
            dirty: Scope::all(),
            unwatched_files: BTreeMap::new(),
            ignore_files: HashMap::new(),
        }
    }

    /// How many unchanged files every scan examines.
    pub(crate) fn count_unwatched_files(&self) -> usize {
        self.unwatched_files.values().map(BTreeMap::len).sum()
    }

    /// Whether the next scan examines `path` even without an event.
    #[cfg(test)]
    pub(crate) fn will_examine(&self, path: &[u8]) -> bool {
        let (prefix, name) = split_path(path);
        self.dirty.contains(path)
            || self
                .unwatched_files
                .get(prefix)
                .is_some_and(|files| files.contains_key(name))
    }

    /// Also marks the directories dirty whose ignore files changed without an event.
    fn read_events(&mut self, disk: &Disk) {
        let Some(watches) = &mut self.watches else {
            return;
        };
        watches.check_mounts(disk, &mut self.dirty);
        watches.read_events(&mut self.dirty);
        let mut cursor = disk.create_cursor();
        self.ignore_files.retain(|path, version| {
            let directory_path = to_path(split_path(path).0);
            let is_current = !self.dirty.contains(directory_path)
                && (watches.files.contains(path, version.inode)
                    || matches!(read_ignore_file(&mut cursor, path), Ok(Some((_, found))) if found == *version));
            if !is_current {
                self.dirty.insert(directory_path);
            }
            is_current
        });
        if self.dirty.is_all() {
            self.unwatched_files.clear();
        }
    }

    /// Marks the unwatched files dirty whose metadata changed.
    fn check_unwatched_files(&mut self, disk: &Disk) -> Result<()> {
        let list_changed_paths =
            |cursor: &mut DirectoryCursor<'_>, &(prefix, files): &(&Vec<u8>, &UnwatchedFiles)| {
                let directory = cursor.find(prefix).ok().flatten();
                let changed_files = files.iter().filter(|(name, file)| {
                    let stat = directory
                        .and_then(|directory| disk.system.stat_at(directory, name).ok()?);
                    stat.is_none_or(|stat| stat.get_fingerprint() != file.fingerprint)
                });
                Ok(changed_files
                    .map(|(name, _)| [prefix, &**name].concat())
                    .collect::<Vec<_>>())
            };
        let directories: Vec<_> = self.unwatched_files.iter().collect();
        let paths =
            disk.map_with_cursors(&directories, DIRECTORIES_PER_THREAD, list_changed_paths)?;
        for path in paths.iter().flatten() {
            let (prefix, name) = split_path(path);
            self.unwatched_files
                .get_mut(prefix)
                .and_then(|files| files.remove(name));
            self.dirty.insert(path);
        }
        Ok(())
    }

    fn scan_dirty_paths(&mut self, scanner: Scanner<'_>) -> Result<ScanResult> {
        let purpose = self
            .watches
            .as_ref()
            .map_or(Purpose::FindCandidates, Purpose::FindCandidatesAndWatch);
        let mut result = scanner.run_scan(&self.dirty, purpose)?;
        if let Some(error) = self
            .watches
            .as_ref()
            .and_then(|watches| watches.failure.get())
        {
            // fanotify needs file handles, which some file systems lack.
            *self = if self.uses_fanotify {
                Self::with_inotify(scanner.disk.system)
            } else {
                log_fallback(error);
                Self::from_registry(None)
            };
            return Ok(result);
        }
        if let Some(watches) = &mut self.watches {
            let candidate_paths = result.candidates.iter().map(|candidate| &candidate.path);
            let dirty_paths = candidate_paths.chain(&result.unreadable_paths).cloned();
            // A scan that a mount has interrupted may have seen that mount's files, even if it has gone again.
            let mut new_dirty = Scope::from_iter(dirty_paths.clone());
            if watches.check_mounts(scanner.disk, &mut new_dirty) {
                new_dirty.extend(self.dirty.iterate_paths());
            }
            let change_log = watches.change_log.get_mut();
            let unobserved_paths = dirty_paths.chain(result.untracked_paths.drain(..));
            change_log.replace_unobserved_paths(&self.dirty, unobserved_paths.collect());
            for path in watches.mount_points.iterate_paths() {
                change_log.insert_unobserved_path(path);
            }
            (self.dirty, self.has_scanned) = (new_dirty, true);
            for (prefix, mut files) in result.unwatched_files.drain(..) {
                self.unwatched_files
                    .entry(prefix)
                    .or_default()
                    .append(&mut files);
            }
            for (path, version) in result.ignore_files.drain(..) {
                self.ignore_files.entry(path).or_insert(version);
            }
        }
        Ok(result)
    }

    /// Whether many watches have fired since the last refresh, and files are still being opened.
    fn is_search_running(&self, scanner: Scanner<'_>) -> Result<bool> {
        let files = self.watches.as_ref().map(|watches| &watches.files);
        if let Some(files) = files.filter(|files| files.fired_count >= MIN_SEARCH_FILE_COUNT) {
            for _ in 0..SEARCH_GAP_MILLISECONDS {
                scanner.check_interruption()?;
                std::thread::sleep(Duration::from_millis(1));
                if files.has_events() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns false if it has stopped because a search fires the new watches, which it does only if it `may_postpone`.
    fn watch_files(
        &mut self,
        scanner: Scanner<'_>,
        min_age: Duration,
        may_postpone: bool,
    ) -> Result<bool> {
        let Some(watches) = &mut self.watches else {
            return Ok(true);
        };
        watches.files.fired_count = 0;
        let mut cursor = scanner.disk.create_cursor();
        let mut attempt_count = 0;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let is_recent = |file: &UnwatchedFile| {
            !file.needs_hash && file.changed > now.saturating_sub(min_age).as_nanos() as Timestamp
        };
        let mut recent_files = self
            .unwatched_files
            .values()
            .flat_map(BTreeMap::values)
            .filter(|file| is_recent(file));
        let should_postpone = recent_files.nth(MAX_POSTPONED_FILE_COUNT).is_none();
        for (prefix, files) in &mut self.unwatched_files {
            let watchable_files = files
                .iter()
                .filter(|(_, file)| file.is_watchable && !(should_postpone && is_recent(file)));
            for name in watchable_files
                .map(|(name, _)| name.clone())
                .collect::<Vec<_>>()
            {
                scanner.check_interruption()?;
                let (Some(directory), Some(file)) = (cursor.find(prefix)?, files.get_mut(&name))
                else {
                    break;
                };
                let path = [prefix, &*name].concat();
                let mut expected_content = None;
                if file.needs_hash {
                    let Some(tracked) = scanner.index.get_file(&path) else {
                        files.remove(&name);
                        continue;
                    };
                    expected_content = Some(tracked.content);
                }
                match watches
                    .files
                    .add(directory, &path, file.fingerprint, expected_content)
                {
                    WatchOutcome::Added { displaced_path } => {
                        files.remove(&name);
                        if let Some(path) = displaced_path {
                            self.dirty.insert(&path);
                        }
                    }
                    WatchOutcome::Busy => {}
                    WatchOutcome::Unsupported => file.is_watchable = false,
                    WatchOutcome::QuotaReached => return Ok(true),
                    WatchOutcome::LimitReached => {
                        tracing::info!(
                            "fs.inotify.max_user_watches is used up, so fewer files are watched"
                        );
                        watches.files.halve_quota();
                        self.dirty.insert(b"");
                        return Ok(true);
                    }
                }
                attempt_count += 1;
                if attempt_count % FILES_PER_QUEUE_DRAIN == 0 {
                    watches.read_events(&mut self.dirty);
                    if may_postpone && watches.files.fired_count >= MIN_SEARCH_FILE_COUNT {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }
}

fn log_fallback(error: &dyn std::error::Error) {
    tracing::info!(%error, "cannot watch the working tree, so each command scans it");
}
