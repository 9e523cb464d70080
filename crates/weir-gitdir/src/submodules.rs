//! The changes of submodules that git's index has. A working tree has no file for them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use gix_hash::ObjectId;
use serde::{Deserialize, Serialize};

use crate::TreePath;
use crate::graph::CommitGraph;
use crate::resets::{Reset, ResetFile};

/// The commit of each submodule, by path.
pub(crate) type SubmoduleIds = BTreeMap<Vec<u8>, ObjectId>;

/// An entry of [`crate::IndexState::submodule_changes`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmoduleChange {
    /// The commit in the checked-out manifest.
    pub(crate) old: Option<ObjectId>,
    /// The commit in the index.
    pub new: Option<ObjectId>,
}

/// Returns the changes from `current_ids` to `staged_ids`, without those that one of `resets` has only left behind. A
/// submodule that both sides of a reset changed is also added to `reset_files`.
///
/// `git add --all` removes a submodule without a directory, and adds a nested repository. So an addition or a removal
/// counts only if `has_new_gitmodules`.
pub(crate) fn list_submodule_changes(
    graph: &CommitGraph<'_>,
    [current_ids, staged_ids]: [&SubmoduleIds; 2],
    has_new_gitmodules: bool,
    resets: &[Reset],
    reset_files: &mut Vec<ResetFile>,
) -> io::Result<BTreeMap<TreePath, SubmoduleChange>> {
    let mut changes = BTreeMap::new();
    for path in BTreeSet::from_iter(current_ids.keys().chain(staged_ids.keys())) {
        let [old, new] = [current_ids, staged_ids].map(|ids| ids.get(path).copied());
        if old != new && (has_new_gitmodules || old.is_some() && new.is_some()) {
            changes.insert(TreePath(path.clone()), SubmoduleChange { old, new });
        }
    }
    if changes.is_empty() {
        return Ok(changes);
    }
    for reset in resets {
        let ancestor_ids = graph.list_submodules(Some(reset.ancestor_tree))?;
        let old_ids = graph.list_submodules(Some(reset.old_tree))?;
        let new_ids = graph.list_submodules(Some(reset.new_tree))?;
        changes.retain(|path, change| {
            let [ancestor, old, new] =
                [&ancestor_ids, &old_ids, &new_ids].map(|ids| ids.get(&path.0).copied());
            if change.new != old || new == ancestor {
                return true;
            }
            if old != ancestor {
                reset_files.push(ResetFile::for_submodule(path.clone()));
            }
            old != ancestor
        });
    }
    Ok(changes)
}
