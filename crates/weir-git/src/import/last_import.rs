//! The commit at which git last had a protected branch.

use std::collections::BTreeMap;

use weir_format::{Id, ManifestHeader};
use weir_history::{History, HistoryError};

use crate::commit::is_from_git;
use crate::{Result, skip_ref_manifests};

/// Ends the message of a landing whose source git has pushed to the landing's branch.
const GIT_PUSH_TRAILER: &str = "\n\nLanded-By: git push";

/// Returns the message for the landing of a git push of `source` to `branch`. An import learns only from this message that
/// git's `branch` had a commit which is on `source_branch`, and that nothing has compared it with the previous one.
pub fn build_push_landing_message(source: Id, source_branch: &str, branch: &str) -> String {
    match source_branch == branch {
        true => format!("Merge {source:.12} into {branch}{GIT_PUSH_TRAILER}"),
        false => format!("Merge {source_branch} into {branch}{GIT_PUSH_TRAILER}"),
    }
}

/// Whether a git push may have asked for the landing with `header`, whose source is on `source_branch`. That of 0.6.0 has
/// the default message, which a leader changes for `weir land` once the cluster is finalized at 0.7.0.
pub(crate) fn may_be_git_push(header: &ManifestHeader, source_branch: &str) -> bool {
    header.message.ends_with(GIT_PUSH_TRAILER)
        || header.message == format!("Merge {source_branch} into {}", header.branch)
}

/// Returns the manifest that git had on the branch of the manifest `id` with `header`, if that manifest shows one.
fn find_git_tip(id: Id, header: &ManifestHeader) -> Option<Id> {
    if is_from_git(header) {
        return Some(id);
    }
    let is_git_push =
        header.get_landing_term().is_some() && header.message.ends_with(GIT_PUSH_TRAILER);
    header.parents.last().copied().filter(|_| is_git_push)
}

/// Returns the commits that git's `branch`, whose tip in weir is `tip`, must still have: the last one, and each that a git
/// push has dropped since the last import. A forced push lands as a merge, which keeps them.
pub(super) fn list_last_imports(history: &History, branch: &str, tip: Id) -> Result<Vec<Id>> {
    let (mut ids, mut next_tip) = (Vec::new(), Some(tip));
    while let Some(tip) = next_tip
        && let Some([id, git_tip]) = find_last_import(history, branch, tip)?
    {
        let is_contained = |id| -> Result<bool> {
            Ok(!ids.is_empty()
                && (ids.contains(&id)
                    || !history
                        .find_independent_heads(&[&ids[..], &[id]].concat())?
                        .contains(&id)))
        };
        if is_contained(id)? {
            break;
        }
        let commit = skip_ref_manifests(history, git_tip)?;
        if !is_contained(commit)? {
            ids.push(commit);
        }
        next_tip = match history.read_manifest(id)?.header().parents[..] {
            [previous_tip, _] if id != git_tip => Some(previous_tip),
            _ => None,
        };
    }
    Ok(ids)
}

/// Returns the last manifest on `branch`, whose tip is `tip`, for which [`find_git_tip`] has a result, and that result. It
/// may have landed as an ancestor of a resolution or of a task. Commits of one landing rank by generation.
fn find_last_import(history: &History, branch: &str, tip: Id) -> Result<Option<[Id; 2]>> {
    let get_key = |id| -> Result<(u64, Id)> {
        let node = history.repository().get_graph_node(id)?;
        Ok((node.ok_or(HistoryError::NotVisible(id))?.generation, id))
    };
    // A commit's depth is that of the oldest mainline commit which contains it, where the tip has 0. Children precede their
    // parents in this walk, so a depth is final once its commit is visited.
    let mut depths = BTreeMap::from([(get_key(tip)?, 0_u64)]);
    let mut mainline_id = Some(tip);
    let mut last_import: Option<(u64, [Id; 2])> = None;
    while let Some(((_, id), depth)) = depths.pop_last() {
        let manifest = history.read_manifest(id)?;
        let header = manifest.header();
        if header.branch == branch
            && let Some(git_tip) = find_git_tip(id, header)
            && last_import.is_none_or(|(last_depth, _)| depth < last_depth)
        {
            last_import = Some((depth, [id, git_tip]));
        }
        let is_on_mainline = mainline_id == Some(id);
        if is_on_mainline {
            mainline_id = history.find_first_parent(header)?;
        }
        for &parent in &header.parents {
            let is_next_tip = is_on_mainline && mainline_id == Some(parent);
            let entry = depths.entry(get_key(parent)?).or_default();
            *entry = (*entry).max(depth + u64::from(is_next_tip));
        }
        if last_import
            .is_some_and(|(last_depth, _)| depths.values().all(|&depth| depth >= last_depth))
        {
            break;
        }
    }
    Ok(last_import.map(|(_, ids)| ids))
}
