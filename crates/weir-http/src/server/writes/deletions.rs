//! Deletions of directories. In a manifest a deletion names one file, and that of any other path has no effect.

use std::collections::{BTreeSet, HashMap};

use weir_format::{FileState, Id, Manifest, escape_path};
use weir_history::Tree;
use weir_lib::{ApiResult, LocalQueries};

use crate::server::request::create_input_error;

/// The deletions of a manifest whose baseline the client chose, apart from those that it declared to be of files.
pub(super) struct UncheckedDeletions {
    pub manifest: Manifest,
    pub paths: Vec<Vec<u8>>,
}

/// Lists the files of `base` that are below a path that `entries` deletes, and have no entry.
pub(super) fn list_implied_deletions(
    entries: &[(impl AsRef<[u8]>, Option<FileState>)],
    base: Option<Id>,
    queries: &LocalQueries,
) -> ApiResult<BTreeSet<Vec<u8>>> {
    let deletions = entries.iter().filter(|(_, file)| file.is_none());
    let deleted_paths = BTreeSet::from_iter(deletions.map(|(path, _)| path.as_ref()));
    if deleted_paths.is_empty() {
        return Ok(BTreeSet::new());
    }
    let entry_paths = entries.iter().map(|(path, _)| path.as_ref());
    let tree = queries.history().load_tree(base)?;
    Ok(list_files_below(&tree, deleted_paths, entry_paths))
}

/// Fails unless the baseline of each of `deletions` is known, from the hub or from `manifests`, and has no directory at
/// its paths. No entry can be added instead, since a manifest's id must not depend on what the hub shows.
pub(super) fn check_deletions(
    deletions: &[UncheckedDeletions],
    manifests: &[Manifest],
    queries: &LocalQueries,
) -> ApiResult<()> {
    let manifests_by_id = HashMap::from_iter(manifests.iter().map(|entry| (entry.id(), entry)));
    let mut trees = HashMap::new();
    for UncheckedDeletions { manifest, paths } in deletions {
        let baseline = manifest.header().baseline;
        let tree =
            resolve_tree(baseline, &manifests_by_id, &mut trees, queries).map_err(|error| {
                let context = format!(
                    "the deletion of {} needs a visible baseline",
                    escape_path(&paths[0])
                );
                error.with_context(context).with_hint(
                "send the request again, or add `\"kind\": \"blob\"` to each deletion of a file",
            )
            })?;
        let entry_paths = manifest.entries().map(|entry| entry.path);
        let files = list_files_below(&tree, paths.iter().map(Vec::as_slice), entry_paths);
        if let Some(path) = files.first() {
            return Err(create_input_error(format!(
                "an entry deletes a directory that contains {}: list each of its files, or use `\"baseline\": \"auto\"`",
                escape_path(path)
            )));
        }
    }
    Ok(())
}

/// Returns the tree of `id`, and caches in `trees` those that it derives from `manifests`.
fn resolve_tree(
    mut id: Option<Id>,
    manifests: &HashMap<Id, &Manifest>,
    trees: &mut HashMap<Id, Tree>,
    queries: &LocalQueries,
) -> ApiResult<Tree> {
    let mut chain = Vec::new();
    let mut tree = loop {
        let Some(current_id) = id else {
            break Tree::default();
        };
        if let Some(tree) = trees.get(&current_id) {
            break tree.clone();
        }
        let Some(&manifest) = manifests.get(&current_id) else {
            queries.require_visible(current_id)?;
            break queries.history().load_tree(current_id)?;
        };
        chain.push(manifest);
        id = manifest.header().baseline;
    };
    for manifest in chain.into_iter().rev() {
        tree = tree
            .derive_tree(manifest)
            .expect("tree is that of the manifest's baseline");
        trees.insert(manifest.id(), tree.clone());
    }
    Ok(tree)
}

fn list_files_below<'a>(
    tree: &Tree,
    directories: impl IntoIterator<Item = &'a [u8]>,
    excluded_paths: impl Iterator<Item = &'a [u8]>,
) -> BTreeSet<Vec<u8>> {
    let mut paths = BTreeSet::new();
    for directory in directories {
        let files = tree.iterate_directory(directory);
        paths.extend(files.map(|(path, _)| path.to_vec()));
    }
    for path in excluded_paths {
        paths.remove(path);
    }
    paths
}
