//! The commit at which git last had a protected branch.

use std::collections::BTreeMap;

use weir_format::{Id, ManifestHeader};
use weir_history::{History, HistoryError};

use crate::commit::is_from_git;
use crate::{Result, skip_ref_manifests};

/// Ends the message of a landing whose source git has pushed to the landing's branch, although it is on another.
const GIT_PUSH_TRAILER: &str = "\n\nLanded-By: git push";

/// Returns the message for the landing of a git push to `branch`, or `None` for the default one. An import learns only from
/// this message that git's `branch` had a commit which is on `source_branch`.
pub fn build_push_landing_message(source_branch: &str, branch: &str) -> Option<String> {
    (source_branch != branch)
        .then(|| format!("Merge {source_branch} into {branch}{GIT_PUSH_TRAILER}"))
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

/// Returns the git commit that came last to `branch`, whose tip is `tip`, from a git branch of that name. It may have landed
/// as an ancestor of a resolution or of a task. Commits of one landing rank by generation.
pub(super) fn find_last_import(history: &History, branch: &str, tip: Id) -> Result<Option<Id>> {
    let get_key = |id| -> Result<(u64, Id)> {
        let node = history.repository().get_graph_node(id)?;
        Ok((node.ok_or(HistoryError::NotVisible(id))?.generation, id))
    };
    // A commit's depth is that of the oldest mainline commit which contains it, where the tip has 0. Children precede their
    // parents in this walk, so a depth is final once its commit is visited.
    let mut depths = BTreeMap::from([(get_key(tip)?, 0_u64)]);
    let mut mainline_id = Some(tip);
    let mut last_import: Option<(u64, Id)> = None;
    while let Some(((_, id), depth)) = depths.pop_last() {
        let manifest = history.read_manifest(id)?;
        let header = manifest.header();
        if header.branch == branch
            && let Some(git_tip) = find_git_tip(id, header)
            && last_import.is_none_or(|(last_depth, _)| depth < last_depth)
        {
            last_import = Some((depth, git_tip));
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
    last_import
        .map(|(_, id)| skip_ref_manifests(history, id))
        .transpose()
}
