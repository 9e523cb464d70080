//! Merges the submodules with SHA-256 ids for a merge from a working tree's `.git`, which cannot hold them.

use std::collections::{BTreeSet, HashMap};

use weir_format::{Id, Manifest};
use weir_history::{History, Submodules};

use super::tree_builder::Snapshot;
use crate::Result;

pub(super) fn is_sha1_id(git_id: &str) -> bool {
    git_id.len() == 40
}

fn iterate_sha256_submodules(submodules: &Submodules) -> impl Iterator<Item = (&Vec<u8>, &String)> {
    submodules.iter().filter(|(_, id)| !is_sha1_id(id))
}

pub(super) fn have_different_sha256_submodules(parents: &[Snapshot]) -> bool {
    parents.windows(2).any(|pair| {
        iterate_sha256_submodules(&pair[0].submodules)
            .ne(iterate_sha256_submodules(&pair[1].submodules))
    })
}

/// Returns the SHA-1 `submodules` with the merged SHA-256 ones of `parents`, or `None` if those conflict.
pub(super) fn merge_sha256_submodules(
    history: &History,
    new_manifests: &[Manifest],
    parents: &[Id],
    submodules: &Submodules,
) -> Result<Option<Submodules>> {
    // None of `new_manifests` has changed such a submodule, so their stored ancestors decide.
    let new_parents: HashMap<Id, &[Id]> = new_manifests
        .iter()
        .map(|manifest| (manifest.id(), &manifest.header().parents[..]))
        .collect();
    let (mut pending_ids, mut seen_ids, mut stored_ids) =
        (parents.to_vec(), BTreeSet::new(), Vec::new());
    while let Some(id) = pending_ids.pop() {
        if seen_ids.insert(id) {
            match new_parents.get(&id) {
                Some(parents) => pending_ids.extend(*parents),
                None => stored_ids.push(id),
            }
        }
    }
    let heads = history.find_independent_heads(&stored_ids)?;
    let mut merged = history.load_inherited_submodules(&heads, Some(heads[0]))?;
    for &ours in &heads[1..] {
        if history.load_inherited_submodules(&heads, Some(ours))? != merged {
            return Ok(None);
        }
    }
    merged.retain(|_, id| !is_sha1_id(id));
    merged.extend(
        submodules
            .clone()
            .into_iter()
            .filter(|(_, id)| is_sha1_id(id)),
    );
    Ok(Some(merged))
}
