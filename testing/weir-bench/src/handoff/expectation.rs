//! What a working tree must contain, computed without weir.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use weir_format::{Id, Kind};

use crate::workload::{FileKey, SourceTree};

/// A hash of a file's content, or `None` if the file is absent.
type Fingerprint = Option<u64>;

fn compute_fingerprint(content: &[u8]) -> u64 {
    Id::compute(Kind::Blob, content).get_prefix()
}

/// The files in which a tree may differ from the initial tree.
#[derive(Clone, Debug, Default)]
pub(super) struct Overlay(BTreeMap<FileKey, Fingerprint>);

impl Overlay {
    /// Records that `key` has `content`.
    pub(super) fn set_file(&mut self, key: FileKey, content: Option<&[u8]>) {
        self.0.insert(key, content.map(compute_fingerprint));
    }

    /// Returns the files in which the two trees may differ.
    pub(super) fn find_differences(&self, other: &Self) -> BTreeSet<FileKey> {
        let keys = self.0.keys().chain(other.0.keys());
        keys.filter(|key| self.0.get(key) != other.0.get(key))
            .copied()
            .collect()
    }
}

/// The initial tree with the fingerprints of its files.
pub(super) struct Expectation {
    pub tree: SourceTree,
    initial_fingerprints: Vec<u64>,
}

impl Expectation {
    /// Generates and hashes every file of `tree`.
    pub(super) fn new(tree: SourceTree) -> Self {
        let keys = (0..tree.get_file_count() as u64).into_par_iter();
        let initial_fingerprints = keys
            .map(|key| compute_fingerprint(&tree.generate_content(key)))
            .collect();
        Self {
            tree,
            initial_fingerprints,
        }
    }

    /// Reads `key` from the working tree at `root`.
    pub(super) fn read_file(&self, root: &Path, key: FileKey) -> io::Result<Option<Vec<u8>>> {
        match fs::read(root.join(self.tree.get_path(key))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Fails unless `merged` has each initial file that only one side has ever changed as that side has it.
    /// Other files depend on renames or on a line merge, which the landing loop checks.
    pub(super) fn check_merge(
        &self,
        ours: &Overlay,
        theirs: &Overlay,
        merged: &Overlay,
    ) -> Result<()> {
        let initial_keys = ..self.initial_fingerprints.len() as FileKey;
        for (side, other_side) in [(ours, theirs), (theirs, ours)] {
            for (key, expected) in side.0.range(initial_keys) {
                let actual = merged.0.get(key);
                ensure!(
                    other_side.0.contains_key(key) || actual == Some(expected),
                    "a merge gave {} the fingerprint {actual:?}, expected {expected:?}",
                    self.tree.get_path(*key)
                );
            }
        }
        Ok(())
    }

    /// Fails unless `key` is in the working tree at `root` as `overlay` says.
    pub(super) fn check_file(&self, root: &Path, overlay: &Overlay, key: FileKey) -> Result<()> {
        let initial = self.initial_fingerprints.get(key as usize).copied();
        let expected = overlay.0.get(&key).copied().unwrap_or(initial);
        let actual = self
            .read_file(root, key)?
            .as_deref()
            .map(compute_fingerprint);
        let path = root.join(self.tree.get_path(key));
        ensure!(
            actual == expected,
            "{} has fingerprint {actual:?}, expected {expected:?}",
            path.display()
        );
        Ok(())
    }

    /// Fails unless the working tree at `root` has exactly the expected files.
    pub(super) fn check_tree(&self, root: &Path, overlay: &Overlay) -> Result<()> {
        let mut keys: BTreeSet<FileKey> = (0..self.tree.get_file_count() as u64)
            .chain(overlay.0.keys().copied())
            .collect();
        for entry in walkdir::WalkDir::new(root)
            .min_depth(1)
            .into_iter()
            .filter_entry(|entry| {
                entry.file_name() != ".weir"
                    && entry.file_name() != ".git"
                    && (entry.depth() != 1 || entry.file_name() != ".git")
            })
        {
            let entry = entry?;
            if !entry.file_type().is_dir() {
                let key = entry
                    .path()
                    .strip_prefix(root)?
                    .to_str()
                    .and_then(|path| self.tree.parse_path(path));
                keys.insert(key.with_context(|| {
                    format!("{} is not a file of the workload", entry.path().display())
                })?);
            }
        }
        keys.into_par_iter()
            .try_for_each(|key| self.check_file(root, overlay, key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_that_drops_either_side_fails_the_check() {
        let expectation = Expectation::new(SourceTree::new(1, 30));
        let (mut ours, mut theirs) = (Overlay::default(), Overlay::default());
        ours.set_file(3, Some(b"ours"));
        theirs.set_file(4, None);
        let mut merged = ours.clone();
        merged.set_file(4, None);
        expectation.check_merge(&ours, &theirs, &merged).unwrap();
        assert!(expectation.check_merge(&ours, &theirs, &ours).is_err());
        assert!(expectation.check_merge(&ours, &theirs, &theirs).is_err());
    }

    #[test]
    fn a_changed_missing_or_extra_file_fails_the_check() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let expectation = Expectation::new(SourceTree::new(1, 30));
        let mut overlay = Overlay::default();
        expectation.tree.write_files(root).unwrap();
        for (key, content) in [
            (3, Some(&b"changed"[..])),
            (4, None),
            (1 << 40, Some(b"added")),
        ] {
            expectation.check_tree(root, &overlay).unwrap();
            let path = root.join(expectation.tree.get_path(key));
            content
                .map_or_else(
                    || fs::remove_file(&path),
                    |content| fs::write(&path, content),
                )
                .unwrap();
            assert!(expectation.check_tree(root, &overlay).is_err());
            overlay.set_file(key, content);
        }
    }
}
