//! The submodules that git's index has changed. They have no files, so a scan of the working tree does not find them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use gix_hash::ObjectId;
use serde::{Deserialize, Serialize};
use weir_format::path::{iterate_ancestors, to_prefix};
use weir_history::{SHA1_ID_LENGTH, convert_submodule_id};

use crate::TreePath;
use crate::graph::CommitGraph;
use crate::index_diff::IndexDiff;
use crate::record::Record;
use crate::tree::GitFile;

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

/// Returns the paths at which `tree` has another submodule than `base_tree`, with the one in `tree`.
fn compare_submodules(
    [base_tree, tree]: [Option<ObjectId>; 2],
    graph: &CommitGraph<'_>,
) -> io::Result<BTreeMap<Vec<u8>, Option<ObjectId>>> {
    let mut changes = BTreeMap::new();
    graph.visit_changed_entries([base_tree, tree], |path, entries| {
        let [old_id, new_id] = entries.map(get_commit_id);
        if old_id != new_id {
            changes.insert(path.to_vec(), new_id);
        }
        true
    })?;
    Ok(changes)
}

fn get_commit_id(entry: Option<GitFile>) -> Option<ObjectId> {
    Some(entry.filter(|entry| !entry.is_blob())?.id)
}

/// Compares the submodules of `base_tree` with those of the index, whose difference from that tree is `diff`. One that
/// staged files replace is left out, since their commit does so. Those in which another parent of the pending merge
/// differs are listed even if the index does not, since the commit may inherit that parent's.
pub(crate) fn list_submodule_changes(
    diff: &IndexDiff<'_>,
    base_tree: Option<ObjectId>,
    record: &Record,
    graph: &CommitGraph<'_>,
) -> io::Result<BTreeMap<TreePath, SubmoduleChange>> {
    let find_ids =
        |path: &[u8]| [diff.find_tree_entry(path), diff.index.find_file(path)].map(get_commit_id);
    let staged_paths = diff.differences.iter().map(|(path, _)| path);
    let is_changed = |path: &&Vec<u8>| matches!(find_ids(path), [old, new] if old != new);
    let mut paths = BTreeSet::from_iter(staged_paths.filter(is_changed).cloned());
    for &parent in record.position.iter().flat_map(|at| &at.parents).skip(1) {
        let mut commits = record.commits.iter();
        if let Some(commit) = commits.rfind(|commit| commit.manifest_id == parent) {
            let trees = [base_tree, Some(graph.find_tree(commit.git_id)?)];
            paths.extend(compare_submodules(trees, graph)?.into_keys());
        }
    }
    let mut changes = BTreeMap::new();
    if paths.is_empty() {
        return Ok(changes);
    }
    let head_tree = record
        .head
        .commit
        .map(|id| graph.find_tree(id))
        .transpose()?;
    let committed_ids = compare_submodules([base_tree, head_tree], graph)?;
    for path in paths
        .into_iter()
        .filter(|path| !has_overlapping_file(diff, path))
    {
        let [old_id, new_id] = find_ids(&path);
        let change = SubmoduleChange {
            old_commit: old_id.map(|id| resolve_alias(id.to_string(), record)),
            new_commit: new_id.map(|id| resolve_alias(id.to_string(), record)),
            is_committed: *committed_ids.get(&path).unwrap_or(&old_id) == new_id,
        };
        changes.insert(TreePath(path), change);
    }
    Ok(changes)
}

/// Returns the id for which `git_id` stands, or `git_id` if it is no alias that `record` knows.
fn resolve_alias(git_id: String, record: &Record) -> String {
    let mut aliased_ids = record.aliased_submodule_ids.iter().flatten();
    let real_id = aliased_ids.find(|id| convert_submodule_id(id, SHA1_ID_LENGTH) == git_id);
    real_id.cloned().unwrap_or(git_id)
}

fn has_overlapping_file(diff: &IndexDiff<'_>, path: &[u8]) -> bool {
    let mut entries_below = diff.index.find_prefix(&to_prefix(path));
    entries_below.any(|index| diff.index.get_entry(index).get_file().is_blob())
        || (iterate_ancestors(path).chain([path])).any(|path| diff.find_staged_file(path).is_some())
}
