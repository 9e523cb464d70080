//! Turning a merged tree into changes to `ours`, without a file where there is a directory.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::FileState;
use weir_format::limits::MAX_PATH_COMPONENT_BYTES;
use weir_format::path::{iterate_ancestors, split_path};

use super::tree::MergedTree;
use super::{Conflict, ConflictKind, TreeMerge};
use crate::{Change, Tree};

/// Returns the changes from `ours` to `merged`, and the conflicts.
pub(super) fn build_output(ours: &Tree, merged: MergedTree) -> TreeMerge {
    let mut builder = MergeOutputBuilder {
        ours: ours.clone(),
        changes: BTreeMap::new(),
    };
    let mut conflicts = BTreeMap::new();
    for (path, [old, new]) in MergedTree::from(ours.clone()).diff(&merged) {
        if let Some(kind) = new.conflict {
            conflicts.insert(path.clone(), kind);
        }
        if old.file != new.file {
            builder.changes.insert(path, (old.file, new.file));
        }
    }
    for path in builder.find_blocking_files() {
        builder.rename_conflicting_file(&path);
        conflicts.insert(path, ConflictKind::FileDirectory);
    }
    let changes = builder
        .changes
        .into_iter()
        .map(|(path, (old, new))| Change { path, old, new });
    TreeMerge {
        changes: changes.filter(|change| change.old != change.new).collect(),
        conflicts: conflicts
            .into_iter()
            .map(|(path, kind)| Conflict { path, kind })
            .collect(),
        renames: merged.renames.into_iter().collect(),
        extensions: BTreeMap::new(),
    }
}

/// A merged tree that may still have a file where it also has a directory.
struct MergeOutputBuilder {
    ours: Tree,
    /// The old and the new file of each changed path.
    changes: BTreeMap<Vec<u8>, (Option<FileState>, Option<FileState>)>,
}

impl MergeOutputBuilder {
    fn find_file(&self, path: &[u8]) -> Option<FileState> {
        self.changes
            .get(path)
            .map_or_else(|| self.ours.find_file(path), |&(_, new)| new)
    }

    fn is_directory(&self, path: &[u8]) -> bool {
        let prefix = [path, b"/"].concat();
        let mut changes = self
            .changes
            .range(prefix.clone()..)
            .take_while(|(path, _)| path.starts_with(&prefix));
        changes.any(|(_, (_, new))| new.is_some())
            || self
                .ours
                .iterate_directory(path)
                .any(|(path, _)| !self.changes.contains_key(path))
    }

    /// Returns the files whose paths are also directories. `ours` has none, so each involves an added path.
    fn find_blocking_files(&self) -> BTreeSet<Vec<u8>> {
        let added_paths = self
            .changes
            .iter()
            .filter(|(_, (old, _))| old.is_none())
            .map(|(path, _)| path.as_slice());
        let directories: BTreeSet<&[u8]> =
            added_paths.clone().flat_map(iterate_ancestors).collect();
        let blocked_directories = directories
            .into_iter()
            .filter(|path| self.find_file(path).is_some());
        blocked_directories
            .chain(added_paths.filter(|path| self.is_directory(path)))
            .map(<[u8]>::to_vec)
            .collect()
    }

    /// Moves the file at `path` to the first free one of `PATH~conflict`, `PATH~conflict2` and so on.
    fn rename_conflicting_file(&mut self, path: &[u8]) {
        let name_start = split_path(path).0.len();
        let make_path = |number: u64| {
            let suffix = if number == 1 {
                "~conflict".to_owned()
            } else {
                format!("~conflict{number}")
            };
            [
                &path[..path
                    .len()
                    .min(name_start + MAX_PATH_COMPONENT_BYTES - suffix.len())],
                suffix.as_bytes(),
            ]
            .concat()
        };
        let mut free_paths = (1..)
            .map(make_path)
            .filter(|path| self.find_file(path).is_none() && !self.is_directory(path));
        let new_path = free_paths.next().expect("the numbers do not end");
        for (path, new) in [(new_path, self.find_file(path)), (path.to_vec(), None)] {
            let old = self.ours.find_file(&path);
            self.changes.insert(path, (old, new));
        }
    }
}
