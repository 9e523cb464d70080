//! The changes of SHA-256 submodules that git drops when it copies commits in a `.git` of 0.4.0, which omits them.

use std::collections::BTreeMap;

use weir_format::Id;
use weir_history::{History, SHA256_ID_LENGTH, find_submodules};
use weir_worktree::GitSubmoduleChange;

use crate::ApiResult;

/// Adds those changes of the manifests `copied_ids`, parents first, to `changes`, which git's index has.
pub(super) fn add_omitted_changes(
    history: &History,
    copied_ids: &[Id],
    changes: &mut Vec<GitSubmoduleChange>,
) -> ApiResult<()> {
    let is_sha256_id = |git_id: &str| git_id.len() == SHA256_ID_LENGTH;
    let mut commits_by_path = BTreeMap::new();
    for &id in copied_ids {
        // A reclone may have dropped it.
        if history.repository().get_graph_node(id)?.is_none() {
            continue;
        }
        let manifest = history.read_manifest(id)?;
        let header = manifest.header();
        if let (&[parent], Some(new)) = (&header.parents[..], find_submodules(header))
            && (new.values().map(String::as_str).chain(header.get_git_id())).any(is_sha256_id)
            && history.repository().get_graph_node(parent)?.is_some()
        {
            let old = history.load_inherited_submodules(&[parent], None)?;
            for (path, git_id) in old.iter().chain(&new) {
                if is_sha256_id(git_id) && old.get(path) != new.get(path) {
                    let commits = commits_by_path.entry(path.clone());
                    commits.or_insert([old.get(path).cloned(), None])[1] = new.get(path).cloned();
                }
            }
        }
    }
    for (path, [old_commit, new_commit]) in commits_by_path {
        if old_commit != new_commit && changes.iter().all(|change| change.path != path) {
            changes.push(GitSubmoduleChange {
                path,
                old_commit,
                new_commit,
                is_committed: true,
            });
        }
    }
    Ok(())
}
