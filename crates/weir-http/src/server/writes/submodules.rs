//! The git submodules of a merge that a client writes. A document cannot name them, so it cannot resolve a conflict.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use weir_format::{Id, Manifest, escape_path};
use weir_history::{Tree, find_submodules};
use weir_lib::{ApiResult, LocalQueries};

use crate::server::request::create_input_error;

/// Returns the header extensions of a merge of the visible `parents` that has `files`.
pub(super) fn merge_submodules(
    parents: &[Id],
    files: &Tree,
    queries: &LocalQueries,
) -> ApiResult<BTreeMap<String, Vec<u8>>> {
    let merge = queries.history().merge_parent_submodules(parents, files)?;
    let Some(conflict) = merge.conflicts.first() else {
        return Ok(merge.extensions);
    };
    let message = format!(
        "the merge has a conflict in the submodule {}",
        escape_path(&conflict.path)
    );
    Err(create_input_error(&message).with_hint("merge with `weir merge`, or in git"))
}

/// Checks the merges among `manifests` whose baselines the client chose, as far as this hub shows their history. They
/// get no list of submodules, since their ids must not depend on what the hub shows.
pub(super) fn check_unlisted_merges(
    manifests: &[Manifest],
    queries: &LocalQueries,
) -> ApiResult<()> {
    let is_visible = |id: &Id| queries.require_visible(*id).is_ok();
    let manifests_by_id: HashMap<Id, &Manifest> = manifests
        .iter()
        .map(|manifest| (manifest.id(), manifest))
        .collect();
    // A manifest of the push changes no submodule, so its visible ancestors stand for it.
    let mut ancestors: HashMap<Id, BTreeSet<Id>> = HashMap::new();
    let mut stack = Vec::from_iter(manifests);
    while let Some(manifest) = stack.pop() {
        let header = manifest.header();
        if ancestors.contains_key(&manifest.id()) {
            continue;
        }
        let parents = header
            .parents
            .iter()
            .filter(|id| !ancestors.contains_key(id));
        let pending_parents = Vec::from_iter(parents.filter_map(|id| manifests_by_id.get(id)));
        if !pending_parents.is_empty() {
            stack.push(manifest);
            stack.extend(pending_parents);
            continue;
        }
        let mut ids = BTreeSet::new();
        for parent in &header.parents {
            match ancestors.get(parent) {
                Some(parent_ids) => ids.extend(parent_ids),
                None => ids.extend(Some(parent).filter(|id| is_visible(id))),
            }
        }
        if header.parents.len() > 1 && find_submodules(header).is_none() {
            let history = queries.history();
            let baseline = history.load_tree(header.baseline.filter(is_visible))?;
            let files = baseline.derive_tree(manifest).unwrap_or_default();
            merge_submodules(&Vec::from_iter(ids.iter().copied()), &files, queries)?;
            // Equal lists need one representative, which bounds the sets in a long chain of merges.
            let mut seen_lists = BTreeSet::new();
            for id in std::mem::take(&mut ids) {
                if seen_lists.insert(find_submodules(history.read_manifest(id)?.header())) {
                    ids.insert(id);
                }
            }
        }
        ancestors.insert(manifest.id(), ids);
    }
    Ok(())
}
