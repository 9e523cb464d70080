//! The submodules that git's index has changed. They have no files, so a scan of the working tree does not find them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use gix_hash::ObjectId;
use serde::{Deserialize, Serialize};
use weir_format::path::{iterate_ancestors, to_prefix};

use crate::TreePath;
use crate::graph::CommitGraph;
use crate::tree::GitFile;

pub(crate) type Entries = BTreeMap<Vec<u8>, GitFile>;

/// An entry of [`crate::IndexState::submodule_changes`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmoduleChange {
    /// The submodule's commit in the checked-out manifest.
    pub old_commit: Option<String>,
    /// Its commit in the index.
    pub new_commit: Option<String>,
    /// Whether `HEAD` has the change too.
    pub is_committed: bool,
}

/// Compares the submodules `base` with `staged`. One that `staged_files` replace is left out, since their commit does so.
pub(crate) fn list_submodule_changes(
    [base, staged]: [&Entries; 2],
    staged_files: &Entries,
    head_commit: Option<ObjectId>,
    graph: &CommitGraph<'_>,
) -> io::Result<BTreeMap<TreePath, SubmoduleChange>> {
    let mut changes = BTreeMap::new();
    if base == staged {
        return Ok(changes);
    }
    let head_tree = head_commit.map(|id| graph.find_tree(id)).transpose()?;
    let [_, committed] = graph.list_files_and_submodules(head_tree, b"")?;
    for path in BTreeSet::from_iter(base.keys().chain(staged.keys())) {
        let [old_commit, new_commit] =
            [base, staged].map(|side| side.get(path).map(|entry| entry.id.to_string()));
        if old_commit != new_commit && !has_overlapping_file(staged_files, path) {
            let change = SubmoduleChange {
                old_commit,
                new_commit,
                is_committed: committed.get(path) == staged.get(path),
            };
            changes.insert(TreePath(path.clone()), change);
        }
    }
    Ok(changes)
}

fn has_overlapping_file(files: &Entries, path: &[u8]) -> bool {
    let prefix = to_prefix(path);
    let next_file = files.range(prefix.clone()..).next();
    next_file.is_some_and(|(next_path, _)| next_path.starts_with(&prefix))
        || (iterate_ancestors(path).chain([path])).any(|path| files.contains_key(path))
}
