//! Checkout and restore.

use std::collections::BTreeSet;

use weir_format::path::{is_within, to_prefix};
use weir_format::{Id, validate_branch};

use super::status::find_candidates;
use crate::open_tree::OpenTree;
use crate::scan::Scope;
use crate::update::{Overwrite, Update, apply_update};
use crate::{Context, Error, Result, TreeState};

/// What to check out.
#[derive(Clone, Copy, Debug)]
pub struct CheckoutRequest<'a> {
    /// A visible manifest.
    pub id: Id,
    /// The branch of the next commit, if it is not the manifest's.
    pub branch: Option<&'a str>,
    /// Whether to discard every change to a tracked file, a pending merge, and untracked files that are in the way.
    pub force: bool,
}

pub(crate) fn checkout(
    tree: &mut OpenTree,
    context: Context<'_>,
    request: CheckoutRequest<'_>,
) -> Result<usize> {
    if tree.state().merge.is_some() && !request.force {
        return Err(Error::MergeInProgress("check out"));
    }
    let manifest = context.history.read_manifest(request.id)?;
    let branch = request.branch.unwrap_or(&manifest.header().branch);
    validate_branch(branch)?;

    let mut update = Update::new(TreeState {
        id: Some(request.id),
        branch: branch.to_owned(),
        merge: None,
    });
    update.changes = context.measure("diff", || {
        context.history.diff(tree.state().id, Some(request.id))
    })?;
    if request.force {
        let target_tree = context.history.load_tree(request.id)?;
        update.overwrite = Overwrite::Anything;
        for path in list_modified_paths(tree, &[])? {
            update.overrides.insert(
                path.clone(),
                (target_tree.find_file(&path), Overwrite::Anything),
            );
        }
    }
    apply_update(tree, context, update)
}

pub(crate) fn set_branch(tree: &mut OpenTree, branch: &str) -> Result<()> {
    validate_branch(branch)?;
    tree.journal
        .update_state(|state| branch.clone_into(&mut state.branch))
}

pub(crate) fn restore(
    tree: &mut OpenTree,
    context: Context<'_>,
    paths: &[Vec<u8>],
    source: Option<Id>,
) -> Result<usize> {
    let scope = Scope::from_arguments(paths);
    let mut modified_paths = list_modified_paths(tree, paths)?;
    modified_paths.retain(|path| scope.contains(path));
    let source_tree = context.history.load_tree(source.or(tree.state().id))?;
    for path in paths.iter().filter(|path| !path.is_empty()) {
        let is_known = tree.cache.index().get(path).is_some()
            || tree.cache.index().has_files_below(&to_prefix(path))
            || source_tree.find_file(path).is_some()
            || source_tree.iterate_directory(path).next().is_some()
            || modified_paths
                .iter()
                .any(|modified_path| is_within(modified_path, path));
        if !is_known {
            return Err(Error::PathNotFound(path.clone()));
        }
    }
    let named_paths: BTreeSet<&Vec<u8>> = paths.iter().collect();
    let mut update = Update::new(tree.state().clone());
    for change in context
        .history
        .load_tree(tree.state().id)?
        .diff(&source_tree)
    {
        if scope.contains(&change.path) {
            let may_overwrite = change.old.is_some() || named_paths.contains(&change.path);
            let overwrite = if may_overwrite {
                Overwrite::File
            } else {
                Overwrite::Nothing
            };
            update
                .overrides
                .insert(change.path, (change.new, overwrite));
        }
    }
    for path in modified_paths {
        update.overrides.insert(
            path.clone(),
            (source_tree.find_file(&path), Overwrite::File),
        );
    }
    apply_update(tree, context, update)
}

/// Returns the paths in `paths` that may differ from the manifest and are tracked or part of the pending merge.
fn list_modified_paths(tree: &mut OpenTree, paths: &[Vec<u8>]) -> Result<Vec<Vec<u8>>> {
    let candidates = find_candidates(tree, paths)?
        .into_iter()
        .map(|candidate| candidate.path);
    let merged_paths = tree
        .state()
        .merge
        .as_ref()
        .map_or(&[][..], |merge| &merge.paths);
    Ok(candidates
        .filter(|path| {
            tree.cache.index().get(path).is_some() || merged_paths.binary_search(path).is_ok()
        })
        .collect())
}
