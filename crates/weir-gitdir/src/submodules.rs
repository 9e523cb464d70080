//! The submodules that git's index has changed. They have no files, so a scan of the working tree does not find them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use weir_format::path::{iterate_ancestors, to_prefix};
use weir_history::{SHA1_ID_LENGTH, convert_submodule_id};

use crate::TreePath;
use crate::graph::CommitGraph;
use crate::record::Record;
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

/// Returns the paths at which the other parents of the pending merge have other submodules than `base`.
pub(crate) fn list_merged_submodule_paths(
    base: &Entries,
    record: &Record,
    graph: &CommitGraph<'_>,
) -> io::Result<BTreeSet<Vec<u8>>> {
    let mut paths = BTreeSet::new();
    let parents = record
        .position
        .iter()
        .flat_map(|position| &position.parents);
    for &parent in parents.skip(1) {
        let mut commits = record.commits.iter();
        if let Some(commit) = commits.rfind(|commit| commit.manifest_id == parent) {
            let tree = graph.find_tree(commit.git_id)?;
            let [_, merged] = graph.list_files_and_submodules(Some(tree), b"")?;
            let candidates = base.keys().chain(merged.keys());
            paths.extend(
                candidates
                    .filter(|&path| base.get(path) != merged.get(path))
                    .cloned(),
            );
        }
    }
    Ok(paths)
}

/// Compares the submodules `base` with `staged`. One that `staged_files` replace is left out, since their commit does so.
/// Those at `merged_paths` are listed even if they are equal, since the commit may inherit another parent's.
pub(crate) fn list_submodule_changes(
    [base, staged]: [&Entries; 2],
    merged_paths: &BTreeSet<Vec<u8>>,
    staged_files: &Entries,
    record: &Record,
    graph: &CommitGraph<'_>,
) -> io::Result<BTreeMap<TreePath, SubmoduleChange>> {
    let mut changes = BTreeMap::new();
    if base == staged && merged_paths.is_empty() {
        return Ok(changes);
    }
    let head_tree = record
        .head
        .commit
        .map(|id| graph.find_tree(id))
        .transpose()?;
    let [_, committed] = graph.list_files_and_submodules(head_tree, b"")?;
    for path in BTreeSet::from_iter(base.keys().chain(staged.keys()).chain(merged_paths)) {
        let [old_commit, new_commit] =
            [base, staged].map(|side| side.get(path).map(|entry| entry.id.to_string()));
        if (old_commit != new_commit || merged_paths.contains(path))
            && !has_overlapping_file(staged_files, path)
        {
            let change = SubmoduleChange {
                old_commit: old_commit.map(|git_id| resolve_alias(git_id, record)),
                new_commit: new_commit.map(|git_id| resolve_alias(git_id, record)),
                is_committed: committed.get(path) == staged.get(path),
            };
            changes.insert(TreePath(path.clone()), change);
        }
    }
    Ok(changes)
}

/// Returns the id for which `git_id` stands, or `git_id` if it is no alias that `record` knows.
fn resolve_alias(git_id: String, record: &Record) -> String {
    let mut aliased_ids = record.aliased_submodule_ids.iter().flatten();
    let real_id = aliased_ids.find(|id| convert_submodule_id(id, SHA1_ID_LENGTH) == git_id);
    real_id.cloned().unwrap_or(git_id)
}

fn has_overlapping_file(files: &Entries, path: &[u8]) -> bool {
    let prefix = to_prefix(path);
    let next_file = files.range(prefix.clone()..).next();
    next_file.is_some_and(|(next_path, _)| next_path.starts_with(&prefix))
        || (iterate_ancestors(path).chain([path])).any(|path| files.contains_key(path))
}
