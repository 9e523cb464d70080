//! The stat cache: every file of the checked-out manifest, with the fingerprint at which it was last seen unmodified.
//!
//! The index is derived data. It is never fsynced, and a lost or stale index costs only time.
//! That of a mounted tree reads its entries from the decoded manifests, which the leaf's trees share.

mod cache;
mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::OnceLock;

use bytes::Bytes;
use weir_format::path::{iterate_ancestors, split_path, to_prefix};
use weir_format::{FileState, Id};
use weir_history::{Change, Tree};

pub(crate) use self::cache::StatCache;
pub(crate) use self::file::IndexWrite;
use self::file::{IndexFile, decode_directory};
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
#[derive(Default)]
struct LazyDirectory {
    decoded: OnceLock<Directory>,
    /// Without this, the entries are in [`Index::tree`].
    encoded: Option<Bytes>,
}

impl LazyDirectory {
    fn from_encoded(bytes: Bytes) -> Self {
        Self {
            decoded: OnceLock::new(),
            encoded: Some(bytes),
        }
    }

    fn decode(&self, tree: &Tree, prefix: &[u8]) -> &Directory {
        self.decoded.get_or_init(|| match &self.encoded {
            Some(bytes) => decode_directory(bytes),
            None => iterate_direct_files(tree, prefix)
                .map(|(name, file)| {
                    (
                        name.into(),
                        IndexEntry {
                            file,
                            fingerprint: None,
                        },
                    )
                })
                .collect(),
        })
    }

    fn is_in_tree(&self) -> bool {
        self.encoded.is_none() && self.decoded.get().is_none()
    }
}

impl From<Directory> for LazyDirectory {
    fn from(directory: Directory) -> Self {
        Self {
            decoded: directory.into(),
            encoded: None,
        }
    }
}

/// Iterates over the name and the state of each file of `tree` that is directly in the directory with `prefix`.
fn iterate_direct_files<'a>(
    tree: &'a Tree,
    prefix: &'a [u8],
) -> impl Iterator<Item = (&'a [u8], FileState)> {
    let mut files = tree.iterate_files_from(prefix);
    std::iter::from_fn(move || {
        loop {
            let (path, file) = files.next()?;
            let name = path.strip_prefix(prefix)?;
            let Some(length) = memchr::memchr(b'/', name) else {
                return Some((name, file));
            };
            // `0` follows `/`, so this skips the subdirectory.
            files = tree.iterate_files_from(&[prefix, &name[..length], b"0"].concat());
        }
    })
}

#[derive(Default)]
pub(crate) struct Index {
    /// The manifest whose tree the index lists.
    manifest: Option<Id>,
    /// By directory prefix. A directory with no file directly in it is absent.
    directories: BTreeMap<Box<[u8]>, LazyDirectory>,
    /// Has the entries of the directories that are neither decoded nor encoded.
    tree: Tree,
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
        let directories = directories
            .into_iter()
            .map(|(prefix, entries)| (prefix.into(), Directory::from_iter(entries).into()));
        Self {
            manifest: Some(manifest),
            directories: directories.collect(),
            ..Self::default()
        }
    }

    /// Returns the index of `tree`, without fingerprints. It holds only the prefixes itself.
    pub(crate) fn from_tree(tree: Tree) -> Self {
        Self::from_paths(tree.clone(), tree.iterate_files().map(|(path, _)| path))
    }

    /// As [`Self::from_tree`], given the `paths` of all files of `tree`.
    pub(crate) fn from_paths<'a>(tree: Tree, paths: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut prefixes = Vec::from_iter(paths.map(|path| split_path(path).0));
        prefixes.dedup();
        let directories = prefixes
            .into_iter()
            .map(|prefix| (prefix.into(), LazyDirectory::default()));
        Self {
            manifest: tree.id(),
            directories: directories.collect(),
            tree,
            unsaved_prefixes: BTreeSet::new(),
        }
    }

    /// Makes this [`Self::from_tree`] of `tree`, to which `changes` lead.
    fn move_to_tree(&mut self, tree: Tree, changes: &[Change]) {
        fn get_prefix(change: &Change) -> &[u8] {
            split_path(&change.path).0
        }
        for run in changes.chunk_by(|left, right| get_prefix(left) == get_prefix(right)) {
            let prefix = get_prefix(&run[0]);
            if run.iter().all(|change| change.new.is_none()) {
                // This search is the only slow step.
                if iterate_direct_files(&tree, prefix).next().is_none() {
                    self.directories.remove(prefix);
                }
            } else if run.iter().any(|change| change.old.is_none()) {
                self.directories.entry(prefix.into()).or_default();
            }
        }
        for directory in self.directories.values_mut() {
            *directory = LazyDirectory::default();
        }
        self.unsaved_prefixes.clear();
        (self.manifest, self.tree) = (tree.id(), tree);
    }

    pub(crate) fn manifest(&self) -> Option<Id> {
        self.manifest
    }

    /// Records that the entries now list the tree of `manifest`.
    pub(crate) fn set_manifest(&mut self, manifest: Option<Id>) {
        self.manifest = manifest;
    }

    pub(crate) fn get(&self, path: &[u8]) -> Option<IndexEntry> {
        let (prefix, name) = split_path(path);
        let directory = self.directories.get(prefix)?;
        if directory.is_in_tree() {
            let (file, fingerprint) = (self.tree.find_file(path)?, None);
            return Some(IndexEntry { file, fingerprint });
        }
        directory.decode(&self.tree, prefix).get(name).copied()
    }

    /// Returns the tracked state of `path`.
    pub(crate) fn get_file(&self, path: &[u8]) -> Option<FileState> {
        self.get(path).map(|entry| entry.file)
    }

    pub(crate) fn get_directory(&self, prefix: &[u8]) -> Option<&Directory> {
        Some(self.directories.get(prefix)?.decode(&self.tree, prefix))
    }

    /// Iterates over the names of [`Self::get_directory`], without keeping a copy of a shared directory.
    pub(crate) fn iterate_names<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> Box<dyn Iterator<Item = &'a [u8]> + 'a> {
        if self
            .directories
            .get(prefix)
            .is_some_and(LazyDirectory::is_in_tree)
        {
            return Box::new(iterate_direct_files(&self.tree, prefix).map(|(name, _)| name));
        }
        let entries = self.get_directory(prefix).into_iter().flatten();
        Box::new(entries.map(|(name, _)| &**name))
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
        let directory = self.directories.get_mut(prefix).and_then(|directory| {
            directory.decode(&self.tree, prefix);
            directory.encoded = None;
            directory.decoded.get_mut()
        });
        match (directory, entry) {
            (Some(directory), Some(entry)) => match directory.get_mut(name) {
                Some(existing) => *existing = entry,
                None => {
                    directory.insert(name.into(), entry);
                }
            },
            (None, Some(entry)) => {
                let directory = Directory::from([(name.into(), entry)]);
                self.directories.insert(prefix.into(), directory.into());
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
