//! Refuses a source with a merge whose conflict of submodules nobody has seen (journal/bugs/git-bridge/landings-drop-submodules.md).
//!
//! A hub cannot check a merge that is written over HTTP before its parents.

use std::collections::{BTreeSet, HashSet};

use weir_format::{GIT_HEADERS_EXTENSION, escape_path};
use weir_history::{History, SubmoduleCache, find_submodules};
use weir_protocol::RefusalReason;
use weir_store::ManifestInfo;

use crate::error::LandingError;

/// `commits` are the source and its ancestors that the tip lacks, with children before their parents.
///
/// A conflict is resolved by a later change of the submodule, or by a merge of the same parents that lists its submodules.
pub(crate) fn refuse_unresolved_submodules(
    history: &History,
    commits: &[ManifestInfo],
) -> Result<(), LandingError> {
    let Some(last_index) = commits.iter().rposition(|commit| commit.parents.len() > 1) else {
        return Ok(());
    };
    let source = commits[0].id;
    let mut unchecked_ids = HashSet::from([source]);
    let mut resolved_parents = HashSet::new();
    let mut unlisted_merges = Vec::new();
    for commit in &commits[..=last_index] {
        if !unchecked_ids.remove(&commit.id) {
            continue;
        }
        let manifest = history.read_manifest(commit.id)?;
        let header = manifest.header();
        // What has landed on another branch, or was continued in git, has been accepted there.
        if header.get_landing_term().is_some()
            || header.extensions.contains_key(GIT_HEADERS_EXTENSION)
        {
            continue;
        }
        unchecked_ids.extend(&commit.parents);
        if commit.parents.len() < 2 {
            continue;
        }
        if find_submodules(header).is_some() {
            resolved_parents.insert(BTreeSet::from_iter(&commit.parents));
        } else {
            unlisted_merges.push(commit);
        }
    }
    let mut cache = SubmoduleCache::default();
    for ManifestInfo { id, parents, .. } in unlisted_merges {
        if resolved_parents.contains(&BTreeSet::from_iter(parents)) {
            continue;
        }
        let merge = history.merge_parent_submodules(parents, &history.load_tree(*id)?)?;
        for conflict in merge.conflicts {
            let merged = cache.load_present_submodules(history, *id)?;
            let current = cache.load_present_submodules(history, source)?;
            if merged.get(&conflict.path) == current.get(&conflict.path) {
                let other_parents = Vec::from_iter(parents[1..].iter().map(ToString::to_string));
                let message = format!(
                    "the merge {id:.12} has a conflict in the submodule {}; run `weir checkout {} --new-branch NAME && weir merge {}` and then `weir merge {source}`, and resolve any conflict of each",
                    escape_path(&conflict.path),
                    parents[0],
                    other_parents.join(" ")
                );
                return Err(LandingError::Refused(RefusalReason::InvalidResult, message));
            }
        }
    }
    Ok(())
}
