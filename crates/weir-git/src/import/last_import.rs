//! The commit at which git last had a protected branch.

use std::collections::BTreeMap;

use weir_format::Id;
use weir_history::{History, HistoryError};

use crate::commit::is_from_git;
use crate::{Result, skip_ref_manifests};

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
            && is_from_git(header)
            && last_import.is_none_or(|(last_depth, _)| depth < last_depth)
        {
            last_import = Some((depth, id));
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
