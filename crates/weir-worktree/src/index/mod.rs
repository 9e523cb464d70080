//! The stat cache: every file of the checked-out manifest, with the fingerprint at which it was last seen unmodified.
//!
//! The index is derived data. It is never fsynced, and a lost or stale index costs only time.

mod cache;
mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::LazyLock;

use weir_format::path::{iterate_ancestors, split_path, to_prefix};
use weir_format::{FileState, Id};

pub(crate) use self::cache::StatCache;
use self::file::IndexFile;
pub(crate) use self::file::IndexWrite;
use crate::disk::{FileStat, Fingerprint};

/// A tracked file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IndexEntry {
    pub file: FileState,
    /// If the file on disk has this fingerprint, it equals `file`.
    pub fingerprint: Option<Fingerprint>,
}

impl IndexEntry {
    /// Whether `stat` proves that the file on disk equals [`Self::file`].
    pub(crate) fn matches(&self, stat: &FileStat) -> bool {
        self.fingerprint == Some(stat.get_fingerprint())
    }
}

/// The tracked files directly in one directory, by name.
pub(crate) type Directory = BTreeMap<Box<[u8]>, IndexEntry>;

/// Opening a tree decodes no directory. A command decodes those that it uses, and a scan does so in parallel.
type LazyDirectory = LazyLock<Directory, Box<dyn FnOnce() -> Directory + Send>>;

#[derive(Default)]
pub(crate) struct Index {
    /// The manifest whose tree the index lists.
    manifest: Option<Id>,
    /// By directory prefix. A directory with no file directly in it is absent.
    directories: BTreeMap<Box<[u8]>, LazyDirectory>,
    /// The directories that changed since [`IndexFile::prepare_write`] last ran.
    unsaved_prefixes: BTreeSet<Box<[u8]>>,
}

impl Index {
    /// Returns the index of `manifest`, which only a new [`IndexFile`] saves whole. `entries` is in path order.
    pub(crate) fn from_entries<'a>(
        manifest: Id,
        entries: impl Iterator<Item = (&'a [u8], IndexEntry)>,
    ) -> Self {
        let entries: Vec<_> = entries
            .map(|(path, entry)| (split_path(path), entry))
            .collect();
        let mut directories: BTreeMap<&[u8], Vec<_>> = BTreeMap::new();
        for run in entries
            .chunk_by(|((left_prefix, _), _), ((right_prefix, _), _)| left_prefix == right_prefix)
        {
            let ((prefix, _), _) = run[0];
            directories
                .entry(prefix)
                .or_default()
                .extend(run.iter().map(|&((_, name), entry)| (name.into(), entry)));
        }
        let directories = directories.into_iter().map(|(prefix, entries)| {
            (
                prefix.into(),
                LazyDirectory::new(Box::new(|| entries.into_iter().collect())),
            )
        });
        Self {
            manifest: Some(manifest),
            directories: directories.collect(),
            unsaved_prefixes: BTreeSet::new(),
        }
    }

    pub(crate) fn manifest(&self) -> Option<Id> {
        self.manifest
    }

    /// Records that the entries now list the tree of `manifest`.
    pub(crate) fn set_manifest(&mut self, manifest: Option<Id>) {
        self.manifest = manifest;
    }

    pub(crate) fn get(&self, path: &[u8]) -> Option<&IndexEntry> {
        let (prefix, name) = split_path(path);
        self.directories.get(prefix)?.get(name)
    }

    /// Returns the tracked state of `path`.
    pub(crate) fn get_file(&self, path: &[u8]) -> Option<FileState> {
        self.get(path).map(|entry| entry.file)
    }

    pub(crate) fn get_directory(&self, prefix: &[u8]) -> Option<&Directory> {
        self.directories.get(prefix).map(LazyLock::force)
    }

    /// Iterates over the prefixes of the directories at and below `prefix` that directly hold a tracked file.
    pub(crate) fn iterate_directories<'a>(
        &'a self,
        prefix: &[u8],
    ) -> impl Iterator<Item = &'a [u8]> {
        let directories = self
            .directories
            .range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        directories
            .map(|(key, _)| &**key)
            .take_while(move |key| key.starts_with(prefix))
    }

    /// Whether any tracked file lies below `prefix`.
    pub(crate) fn has_files_below(&self, prefix: &[u8]) -> bool {
        self.iterate_directories(prefix).next().is_some()
    }

    /// Whether `path` is a tracked file, or a directory with one below it.
    pub(crate) fn is_tracked(&self, path: &[u8]) -> bool {
        self.get(path).is_some() || self.has_files_below(&to_prefix(path))
    }

    /// Returns the topmost directory above `path` that has no tracked file below it.
    pub(crate) fn find_untracked_ancestor<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        if self.directories.contains_key(split_path(path).0) {
            return None;
        }
        iterate_ancestors(path).find(|ancestor| !self.has_files_below(&to_prefix(ancestor)))
    }

    /// Sets or removes the entry of `path`.
    pub(crate) fn set(&mut self, path: &[u8], entry: Option<IndexEntry>) {
        let (prefix, name) = split_path(path);
        if !self.unsaved_prefixes.contains(prefix) {
            self.unsaved_prefixes.insert(prefix.into());
        }
        match (self.directories.get_mut(prefix), entry) {
            (Some(directory), Some(entry)) => match directory.get_mut(name) {
                Some(existing) => *existing = entry,
                None => {
                    directory.insert(name.into(), entry);
                }
            },
            (None, Some(entry)) => {
                let directory = Directory::from([(name.into(), entry)]);
                self.directories
                    .insert(prefix.into(), LazyLock::new(Box::new(|| directory)));
            }
            (Some(directory), None) => {
                directory.remove(name);
                if directory.is_empty() {
                    self.directories.remove(prefix);
                }
            }
            (None, None) => {}
        }
    }

    /// Records that `path` held `file` when it had `fingerprint`, if `file` is its tracked state.
    pub(crate) fn confirm(
        &mut self,
        path: &[u8],
        file: FileState,
        fingerprint: Option<Fingerprint>,
    ) {
        if self
            .get(path)
            .is_some_and(|entry| entry.file == file && entry.fingerprint != fingerprint)
        {
            self.set(path, Some(IndexEntry { file, fingerprint }));
        }
    }
}
