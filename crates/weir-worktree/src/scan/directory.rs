//! Examines the names of one directory.

use std::os::fd::{AsFd, BorrowedFd};

use rustix::fs::FileType;
use weir_format::Mode;
use weir_format::path::{is_reserved, split_path, to_path, to_prefix};

use super::budget::ScanBudget;
use super::ignore::IgnoreMatcher;
use super::watcher::{UnwatchedFile, UnwatchedFiles};
use super::{Candidate, IgnoredEntry, Purpose, ScanResult, Scanner};
use crate::Result;
use crate::disk::{DirectoryCursor, Disk, FileStat, FileSystem, list_directory, open_directory};
use crate::error::IoContext;
use crate::index::{Directory, Index, IndexEntry};

/// The scan of one directory.
pub(super) struct DirectoryScan<'a, 'root> {
    disk: &'a Disk,
    index: &'a Index,
    prefix: &'a [u8],
    tracked: Option<&'a Directory>,
    ignore: &'a mut IgnoreMatcher<'root>,
    purpose: Purpose<'a>,
    budget: &'a ScanBudget,
    /// That of the tracked files, once one has been examined.
    file_system: Option<FileSystem>,
    unwatched_files: UnwatchedFiles,
    result: ScanResult,
}

impl<'a, 'root> DirectoryScan<'a, 'root> {
    pub(super) fn new(
        scanner: &Scanner<'a>,
        prefix: &'a [u8],
        ignore: &'a mut IgnoreMatcher<'root>,
        purpose: Purpose<'a>,
        budget: &'a ScanBudget,
    ) -> Self {
        Self {
            disk: scanner.disk,
            index: scanner.index,
            prefix,
            tracked: scanner.index.get_directory(prefix),
            ignore,
            purpose,
            budget,
            file_system: None,
            unwatched_files: UnwatchedFiles::new(),
            result: ScanResult::default(),
        }
    }

    pub(super) fn into_result(mut self) -> ScanResult {
        if !self.unwatched_files.is_empty() {
            self.result
                .unwatched_files
                .push((self.prefix.to_vec(), self.unwatched_files));
        }
        self.result.ignore_files = std::mem::take(&mut self.ignore.loaded_files);
        self.result
    }

    pub(super) fn examine_names(
        &mut self,
        cursor: &mut DirectoryCursor<'_>,
        names: &[&[u8]],
    ) -> Result<()> {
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

    pub(super) fn examine_all(&mut self, cursor: &mut DirectoryCursor<'_>) -> Result<()> {
        let path = to_path(self.prefix);
        let (parent_prefix, name) = split_path(path);
        let directory = match cursor.find(parent_prefix)? {
            Some(parent) => open_directory(parent, name).in_operation("open directory", path)?,
            None => None,
        };
        let directory = directory.as_ref().map(AsFd::as_fd);
        if let Some(directory) = directory {
            if let Purpose::FindCandidatesAndWatch(watches) = self.purpose {
                watches.watch_directory(directory, self.prefix);
            }
            list_directory(directory, self.prefix, |name, file_type| {
                if self
                    .tracked
                    .is_some_and(|tracked| tracked.contains_key(name))
                {
                    if let (Purpose::ListIgnoredEntries, FileType::Directory) =
                        (self.purpose, file_type)
                    {
                        self.examine_subdirectory(&[self.prefix, name].concat())?;
                    }
                    return Ok(());
                }
                self.examine_untracked(directory, name, file_type)
            })?;
        }
        if let Purpose::ListIgnoredEntries = self.purpose {
            return Ok(());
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
        if let (Some(directory), Some(stat)) = (directory, &stat)
            && entry.matches(stat)
            && self.is_match_conclusive(directory, name, stat)?
        {
            return Ok(());
        }
        let path = [self.prefix, name].concat();
        if stat.is_some_and(|stat| stat.is_directory()) {
            self.examine_subdirectory(&path)?;
        }
        self.result.candidates.push(Candidate::new(
            path,
            stat.filter(|stat| stat.get_mode().is_some()),
        ));
        Ok(())
    }

    /// Returns whether the matching fingerprint of `name` proves its content, and notes the file if it needs a watch.
    fn is_match_conclusive(
        &mut self,
        directory: BorrowedFd<'_>,
        name: &[u8],
        stat: &FileStat,
    ) -> Result<bool> {
        // A symlink cannot change in place.
        if stat.get_mode() == Some(Mode::Symlink) {
            return Ok(true);
        }
        let file_system = match self.file_system {
            Some(file_system) => file_system,
            None => self
                .disk
                .get_file_system(directory, to_path(self.prefix), stat)?,
        };
        self.file_system = Some(file_system);
        if let Purpose::FindCandidatesAndWatch(watches) = self.purpose {
            if watches
                .files
                .contains(&[self.prefix, name].concat(), stat.inode)
            {
                return Ok(true);
            }
            let file = UnwatchedFile {
                fingerprint: stat.get_fingerprint(),
                changed: stat.changed,
                // An inode has one watch, which cannot stand for two paths.
                is_watchable: !stat.is_hard_linked(),
                needs_hash: !file_system.has_reliable_timestamps(),
            };
            self.unwatched_files.insert(name.into(), file);
        }
        Ok(file_system.has_reliable_timestamps())
    }

    fn examine_untracked(
        &mut self,
        directory: BorrowedFd<'_>,
        name: &[u8],
        file_type: FileType,
    ) -> Result<()> {
        if is_reserved(name) && self.prefix.is_empty() {
            return Ok(());
        }
        let path = [self.prefix, name].concat();
        if is_reserved(name) {
            self.record_untracked(&path);
            return Ok(());
        }
        if file_type == FileType::Directory {
            return self.examine_subdirectory(&path);
        }
        if file_type != FileType::Unknown && self.check_is_ignored(&path, false)? {
            self.record_untracked(&path);
            return Ok(());
        }
        let Some(stat) = self.stat_name(directory, name)? else {
            return Ok(());
        };
        if stat.is_directory() {
            return self.examine_subdirectory(&path);
        }
        self.record_untracked(&path);
        if stat.get_mode().is_some()
            && (file_type != FileType::Unknown || !self.check_is_ignored(&path, false)?)
        {
            self.budget.charge_path(&path)?;
            self.result
                .candidates
                .push(Candidate::new(path, Some(stat)));
        }
        Ok(())
    }

    fn examine_subdirectory(&mut self, path: &[u8]) -> Result<()> {
        let prefix = to_prefix(path);
        let is_needed = match self.index.iterate_directories(&prefix).next() {
            // A directory that directly holds tracked files was in the first wave.
            Some(first_tracked_prefix) => first_tracked_prefix != prefix,
            None => {
                self.record_untracked(path);
                !self.check_is_ignored(path, true)?
            }
        };
        if is_needed {
            self.budget.charge_path(&prefix)?;
            self.result.subdirectory_prefixes.push(prefix);
        }
        Ok(())
    }

    fn record_untracked(&mut self, path: &[u8]) {
        if let Purpose::FindCandidatesAndWatch(_) = self.purpose {
            self.result.untracked_paths.push(path.to_vec());
        }
    }

    fn check_is_ignored(&mut self, path: &[u8], is_directory: bool) -> Result<bool> {
        let is_ignored = self.ignore.is_ignored(path, is_directory)?;
        if is_ignored && let Purpose::ListIgnoredEntries = self.purpose {
            self.budget.charge_path(path)?;
            self.result.ignored_entries.push(IgnoredEntry {
                path: path.to_vec(),
                is_directory,
            });
        }
        Ok(is_ignored)
    }

    fn stat_name(&self, directory: BorrowedFd<'_>, name: &[u8]) -> Result<Option<FileStat>> {
        self.disk
            .system
            .stat_at(directory, name)
            .or_else(|error| Err(error).in_operation("stat", &[self.prefix, name].concat()))
    }
}
