//! Checkout and restore.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_format::path::is_within;
use weir_format::{Id, validate_branch};
use weir_history::Change;

use super::candidates::find_candidates;
use super::git_checks::{check_git_state, list_ignored_files};
use super::lost_pages::unmark_files;
use crate::open_tree::OpenTree;
use crate::scan::{Exception, RuleSource, Scope, list_emptied_volumes};
use crate::update::{Overwrite, Update, apply_update};
use crate::{Error, PendingMerge, Result, TreeContext, TreeState};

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
    context: TreeContext<'_>,
    request: CheckoutRequest<'_>,
) -> Result<usize> {
    if tree.state().merge.is_some() && !request.force {
        return Err(Error::MergeInProgress("check out"));
    }
    if !request.force {
        check_git_state(tree, context, &Scope::default())?;
    }
    let manifest = context.history.read_manifest(request.id)?;
    let branch = request.branch.unwrap_or(&manifest.header().branch);
    validate_branch(branch)?;

    let mut update = Update::new(TreeState::new(Some(request.id), branch.to_owned()));
    if let Some(file_count) = Arc::clone(&tree.kind).populate(tree, context, &update.state)? {
        return Ok(file_count);
    }
    update.changes = context.measure("diff", || {
        context.history.diff(tree.state().id, Some(request.id))
    })?;
    if request.force {
        let target_tree = context.history.load_tree(request.id)?;
        update.overwrite = Overwrite::Anything;
        let mut paths = list_modified_paths(tree, context, &Scope::all(), &Scope::default())?;
        if let Some(git) = context
            .git
            .filter(|git| !git.committed_additions.is_empty())
        {
            // A file that `.weirignore` matches is no candidate, and stays.
            let candidates = find_candidates(tree, context, &Scope::all(), &Scope::default())?;
            let candidate_paths = candidates.into_iter().map(|file| file.path);
            paths.extend(candidate_paths.filter(|path| git.committed_additions.contains(path)));
        }
        for path in paths {
            update.overrides.insert(
                path.clone(),
                (target_tree.find_file(&path), Overwrite::Anything),
            );
        }
    }
    let file_count = apply_update(tree, context, update)?;
    if request.force {
        unmark_files(tree, |_, is_unchanged| is_unchanged)?;
    }
    Ok(file_count)
}

pub(crate) fn set_branch(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    branch: &str,
) -> Result<()> {
    validate_branch(branch)?;
    check_git_state(tree, context, &Scope::default())?;
    // git's index, which has the only copy of the merge's result, would be replaced.
    if context.git.is_some()
        && tree
            .state()
            .merge
            .as_ref()
            .is_some_and(PendingMerge::is_made_by_git)
    {
        return Err(Error::MergeByGit("change the branch of"));
    }
    tree.journal.update_state(|state| {
        branch.clone_into(&mut state.branch);
        state.landing_branch = None;
        if let Some(merge) = &mut state.merge {
            branch.clone_into(&mut merge.previous_branch);
        }
    })
}

pub(crate) fn reset_state(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    parents: &[Id],
    branch: &str,
    landing_branch: Option<&str>,
) -> Result<()> {
    validate_branch(branch)?;
    landing_branch.map(validate_branch).transpose()?;
    for &id in parents {
        context.history.read_manifest(id)?;
    }
    let mut state = TreeState::new(parents.first().copied(), branch.to_owned());
    // git cannot tell a file that only `.weirignore` ignores from any other, so one that was tracked stays so.
    let changes = context.history.diff(tree.state().id, state.id)?;
    let deletions = changes.iter().filter(|change| change.new.is_none());
    let deleted_paths = deletions.map(|change| &*change.path);
    let kept_files = list_ignored_files(tree, context, deleted_paths, RuleSource::Weir)?;
    let kept_paths = kept_files.into_iter().map(|file| file.path).collect();
    tree.exceptions
        .insert_paths(kept_paths, Exception::Included)?;

    let parents = Vec::from_iter(BTreeSet::from_iter(parents.iter().copied()));
    if parents.len() > 1 {
        state.landing_branch = landing_branch.map(str::to_owned);
        state.merge = Some(PendingMerge {
            parents,
            conflicts: Vec::new(),
            paths: Vec::new(),
            files: None,
            resolved_paths: BTreeSet::new(),
            previous_branch: branch.to_owned(),
        });
    }
    tree.journal.update_state(|old_state| *old_state = state)?;
    tree.catch_up_index(context.history)
        .inspect_err(|_| tree.journal.mark_stale())
}

pub(crate) fn restore(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    paths: &[Vec<u8>],
    source: Option<Id>,
) -> Result<usize> {
    let scope = Scope::from_arguments(paths);
    let hidden_paths = paths.iter().filter(|path| context.is_hidden_by_git(path));
    let volume_paths = list_emptied_volumes(tree.create_scanner().0, paths)?;
    let hidden_paths = hidden_paths.chain(&volume_paths).cloned().collect();
    let mut modified_paths = list_modified_paths(tree, context, &scope, &hidden_paths)?;
    modified_paths.retain(|path| scope.contains(path));
    let mut update = Update::new(tree.state().clone());
    update.emptied_volumes = Scope::from_iter(volume_paths);
    let index = tree.cache.index();
    for path in modified_paths {
        let tracked = index.get_file(&path);
        update.overrides.insert(path, (tracked, Overwrite::File));
    }
    let named_paths: BTreeSet<&Vec<u8>> = paths.iter().collect();
    if source.is_some() {
        for change in context.history.diff(tree.state().id, source)? {
            if !scope.contains(&change.path) {
                continue;
            }
            let may_overwrite = change.old.is_some()
                || named_paths.contains(&change.path)
                || update.overrides.contains_key(&change.path);
            let overwrite = if may_overwrite {
                Overwrite::File
            } else {
                Overwrite::Nothing
            };
            if change.old.is_none() {
                update.included_paths.push(change.path.clone());
            }
            update
                .overrides
                .insert(change.path, (change.new, overwrite));
        }
        check_merged_changes_are_kept(tree, &update, &named_paths)?;
        let hidden_paths = update.overrides.iter().filter(|&(path, &(file, _))| {
            context.is_hidden_by_git(path) && file != index.get_file(path)
        });
        let hidden_paths = Vec::from_iter(hidden_paths.map(|(path, _)| path.clone()));
        if !hidden_paths.is_empty() {
            return Err(Error::HiddenByGit(hidden_paths));
        }
    } else if let Some(merge) = &tree.state().merge {
        // The checked-out version would silently drop the other side's changes from the merge.
        for path in merge.paths.iter().filter(|path| scope.contains(path)) {
            let merged = merge
                .find_result(path, index)
                .ok_or(Error::MergeInProgress(
                    "restore a file that an earlier release merged",
                ))?;
            update
                .overrides
                .insert(path.clone(), (merged, Overwrite::File));
        }
    }
    if let Some(merge) = tree
        .state()
        .merge
        .as_ref()
        .filter(|merge| merge.is_made_by_git())
    {
        // The merge's result is known only where the parents agree.
        for &parent in &merge.parents {
            for Change { path, .. } in context.history.diff(tree.state().id, Some(parent))? {
                if scope.contains(&path) && (source.is_none() || !named_paths.contains(&path)) {
                    return Err(Error::MergeByGit("restore the files of"));
                }
            }
        }
    }
    // A file that the pending merge added is known even if it has been deleted since.
    let merged_paths = tree.state().merge.iter().flat_map(|merge| &merge.paths);
    for path in paths.iter().filter(|path| !path.is_empty()) {
        let mut known_paths = update.overrides.keys().chain(merged_paths.clone());
        if !index.is_tracked(path) && !known_paths.any(|other| is_within(other, path)) {
            return Err(Error::PathNotFound(path.clone()));
        }
    }
    // Choosing a version resolves a conflict, and returning to the merge's result makes it a conflict again.
    if let Some(merge) = &mut update.state.merge {
        merge.resolved_paths.retain(|path| !scope.contains(path));
        if source.is_some() {
            let conflicts = merge
                .conflicts
                .iter()
                .filter(|conflict| scope.contains(&conflict.path));
            merge
                .resolved_paths
                .extend(conflicts.map(|conflict| conflict.path.clone()));
        }
    }
    let file_count = apply_update(tree, context, update)?;
    unmark_files(tree, |path, is_unchanged| {
        is_unchanged && scope.contains(path)
    })?;
    Ok(file_count)
}

/// Fails if `update` replaces the clean result of a pending merge at a path that is not in `named_paths`. Taking one
/// side of a whole directory would silently drop all of the other side's changes in it.
fn check_merged_changes_are_kept(
    tree: &OpenTree,
    update: &Update,
    named_paths: &BTreeSet<&Vec<u8>>,
) -> Result<()> {
    let Some(merge) = &tree.state().merge else {
        return Ok(());
    };
    let conflicted_paths: Scope = merge
        .conflicts
        .iter()
        .map(|conflict| conflict.path.clone())
        .collect();
    let mut discarded_paths = Vec::new();
    for (path, (file, _)) in &update.overrides {
        if !named_paths.contains(path)
            && !conflicted_paths.contains(path)
            && merge.find_result(path, tree.cache.index()) != Some(*file)
        {
            discarded_paths.push(path.clone());
        }
    }
    if discarded_paths.is_empty() {
        Ok(())
    } else {
        Err(Error::DiscardsMergedChanges(discarded_paths))
    }
}

/// Returns the paths in `scope` that may differ from the manifest and are tracked or part of the pending merge.
/// Of those that git hides, only `hidden_paths` are examined.
fn list_modified_paths(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    scope: &Scope,
    hidden_paths: &Scope,
) -> Result<Vec<Vec<u8>>> {
    let context = TreeContext {
        warnings: None,
        ..context
    };
    let candidates = find_candidates(tree, context, scope, hidden_paths)?;
    let merged_paths = tree
        .state()
        .merge
        .as_ref()
        .map_or(&[][..], |merge| &merge.paths);
    let paths = candidates.into_iter().map(|candidate| candidate.path);
    Ok(paths
        .filter(|path| {
            tree.cache.index().get(path).is_some() || merged_paths.binary_search(path).is_ok()
        })
        .collect())
}
