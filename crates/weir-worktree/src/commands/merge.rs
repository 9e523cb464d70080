//! Applies merges and reverts to the files, and aborts them.

use std::collections::BTreeSet;

use weir_format::{Id, Manifest, Record, validate_branch};
use weir_history::{Change, Conflict, PickDirection, RevertConflict, TreeMerge};

use super::checkout::checkout;
use super::git_checks::check_git_state;
use super::merge_output::MergeOutput;
use crate::open_tree::OpenTree;
use crate::scan::Scope;
use crate::update::{Overwrite, Update, apply_update};
use crate::{CheckoutRequest, Description, Error, PendingMerge, Result, TreeContext, TreeState};

/// What to merge into the working tree.
#[derive(Clone, Copy, Debug)]
pub struct MergeRequest<'a> {
    /// The heads to merge with the checked-out manifest.
    pub others: &'a [Id],
    /// See [`weir_history::MergeRequest::keep_all_parents`].
    pub keep_all_parents: bool,
    /// The branch of the merge commit and the following ones, if it is not the tree's.
    pub branch: Option<&'a str>,
    /// The branch into which the merge commit is to be landed. [`TreeState::landing_branch`] has it, durably, while
    /// the merge is pending and while that commit is checked out.
    pub landing_branch: Option<&'a str>,
    /// What happens if nothing conflicts.
    pub commit: MergeCommit<'a>,
}

/// How a merge without conflicts is committed. A fast-forward within a branch makes no commit in any case.
#[derive(Clone, Copy, Debug)]
pub enum MergeCommit<'a> {
    /// As the manifest that every agent gets from merging the same heads.
    Deterministic,
    /// With the caller's author, message and time.
    Described(Description<'a>),
    /// It stays pending until the next commit.
    Pending,
}

/// The result of a merge or a revert.
#[derive(Clone, Debug)]
pub struct MergeOutcome {
    /// The checked-out manifest afterwards.
    pub id: Id,
    /// Whether the result is in the files and waits for a commit.
    pub is_pending: bool,
    /// Sorted by path.
    pub conflicts: Vec<Conflict>,
    /// How many files were written or deleted.
    pub changed_file_count: usize,
}

pub(crate) fn merge(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    request: MergeRequest<'_>,
) -> Result<MergeOutcome> {
    if tree.state().merge.is_some() {
        return Err(Error::MergeInProgress("merge"));
    }
    check_git_state(tree, context, &Scope::default())?;
    let branch = request.branch.unwrap_or(&tree.state().branch).to_owned();
    validate_branch(&branch)?;
    request.landing_branch.map(validate_branch).transpose()?;
    let Some(ours) = tree.state().id else {
        return merge_into_empty_tree(tree, context, request);
    };
    let state = TreeState {
        landing_branch: request.landing_branch.map(str::to_owned),
        ..TreeState::new(Some(ours), branch.clone())
    };
    let MergeRequest {
        others,
        keep_all_parents,
        ..
    } = request;
    let history = context.history;
    let heads = weir_history::MergeRequest {
        ours,
        others,
        keep_all_parents,
    };
    let output = MergeOutput::default();
    let merge = context.measure("merge", || history.merge(heads, &output))?;
    let conflict_records = output.take_conflict_records(&merge.tree, context.sink)?;
    let is_fast_forward = match merge.parents[..] {
        [parent] if parent == ours && request.branch.is_none() => true,
        [parent] => history.read_manifest(parent)?.header().branch == branch,
        _ => false,
    };
    let is_protected = (context.is_protected)(&branch);
    let manifest = match request.commit {
        _ if is_fast_forward => Some(history.read_manifest(merge.parents[0])?),
        _ if !merge.tree.conflicts.is_empty() => None,
        MergeCommit::Deterministic => Some(context.measure("manifest", || {
            history.build_merge_manifest_on(&merge, &branch, is_protected)
        })?),
        MergeCommit::Described(description) => {
            let mut header = description.to_header(merge.parents.clone(), &branch)?;
            header.extensions.clone_from(&merge.tree.extensions);
            history.assign_mainline(&mut header, Some(ours), is_protected)?;
            Some(history.build_manifest(
                header,
                Some(ours),
                merge.tree.changes.iter().map(Change::to_entry),
            )?)
        }
        MergeCommit::Pending => None,
    };
    match manifest {
        Some(manifest) => check_out_result(tree, context, &manifest, state, merge.tree.changes),
        None => leave_result_pending(
            tree,
            context,
            merge.parents,
            state,
            merge.tree,
            conflict_records,
        ),
    }
}

pub(crate) fn pick_changes(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    target: Id,
    direction: PickDirection,
    description: Option<Description<'_>>,
) -> Result<MergeOutcome> {
    let ours = begin_pick(tree, context, direction)?;
    let output = MergeOutput::default();
    let history = context.history;
    let mut result = history.pick_changes(ours, target, direction, &output)?;
    history.pick_submodules(
        [ours, target],
        direction,
        description.is_some(),
        &mut result,
    )?;
    let conflict_records = output.take_conflict_records(&result, context.sink)?;
    finish_pick(tree, context, ours, result, conflict_records, description)
}

pub(crate) fn revert_all(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    targets: &[Id],
    description: Description<'_>,
) -> Result<Result<MergeOutcome, RevertConflict>> {
    let ours = begin_pick(tree, context, PickDirection::Reverse)?;
    match context.history.revert_all(ours, targets, context.sink)? {
        Ok(result) => {
            finish_pick(tree, context, ours, result, Vec::new(), Some(description)).map(Ok)
        }
        Err(conflict) => Ok(Err(conflict)),
    }
}

/// Returns the checked-out manifest, unless the tree's state forbids a pick.
fn begin_pick(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    direction: PickDirection,
) -> Result<Id> {
    if tree.state().merge.is_some() {
        return Err(Error::MergeInProgress(match direction {
            PickDirection::Forward => "cherry-pick",
            PickDirection::Reverse => "revert",
        }));
    }
    check_git_state(tree, context, &Scope::default())?;
    tree.state().id.ok_or(Error::NoCommit)
}

fn finish_pick(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    ours: Id,
    mut result: TreeMerge,
    conflict_records: Vec<Record>,
    description: Option<Description<'_>>,
) -> Result<MergeOutcome> {
    let state = TreeState::new(Some(ours), tree.state().branch.clone());
    match description {
        _ if result.changes.is_empty()
            && result.conflicts.is_empty()
            && result.extensions.is_empty() =>
        {
            Err(Error::NothingToCommit)
        }
        Some(description) if result.conflicts.is_empty() => {
            let mut header = description.to_header(vec![ours], &state.branch)?;
            header.extensions.append(&mut result.extensions);
            context.mark_continuation(&mut header)?;
            let entries = result.changes.iter().map(Change::to_entry);
            let manifest = context
                .history
                .build_manifest(header, Some(ours), entries)?;
            check_out_result(tree, context, &manifest, state, result.changes)
        }
        _ => leave_result_pending(tree, context, vec![ours], state, result, conflict_records),
    }
}

pub(crate) fn abort_merge(tree: &mut OpenTree, context: TreeContext<'_>) -> Result<usize> {
    if std::mem::take(&mut tree.has_recovered_abort) && tree.state().merge.is_none() {
        return Ok(0);
    }
    let merge = tree
        .state()
        .merge
        .as_ref()
        .ok_or(Error::NoMergeInProgress)?;
    if merge.is_made_by_git() {
        return Err(Error::MergeByGit("abort"));
    }
    let mut update = Update::new(TreeState::new(
        tree.state().id,
        merge.previous_branch.clone(),
    ));
    // A conflict that kept our version is not among the merge's paths, and its resolution is part of the merge too.
    let conflicted_paths = merge.conflicts.iter().map(|conflict| &conflict.path);
    let overrides = merge.paths.iter().chain(conflicted_paths).map(|path| {
        (
            path.clone(),
            (tree.cache.index().get_file(path), Overwrite::File),
        )
    });
    update.overrides = overrides.collect();
    apply_update(tree, context, update)
}

/// A tree without a manifest starts from the first head.
fn merge_into_empty_tree(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    request: MergeRequest<'_>,
) -> Result<MergeOutcome> {
    let &id = request.others.first().ok_or(Error::NoCommit)?;
    let branch = tree.state().branch.clone();
    let checked_out_count = checkout(
        tree,
        context,
        CheckoutRequest {
            id,
            branch: Some(&branch),
            force: false,
        },
    )?;
    let outcome = merge(tree, context, request)?;
    Ok(MergeOutcome {
        changed_file_count: outcome.changed_file_count + checked_out_count,
        ..outcome
    })
}

/// Stores `manifest` if it is new, but only once its `changes` are written.
fn check_out_result(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    manifest: &Manifest,
    state: TreeState,
    changes: Vec<Change>,
) -> Result<MergeOutcome> {
    let id = manifest.id();
    let is_visible = context.history.repository().get_graph_node(id)?.is_some();
    let update = Update {
        changes,
        new_manifest: (!is_visible).then_some(manifest),
        has_intact_blobs: !context.history.repository().may_have_damage(),
        ..Update::new(TreeState {
            id: Some(id),
            ..state
        })
    };
    let changed_file_count = apply_update(tree, context, update)?;
    Ok(MergeOutcome {
        id,
        is_pending: false,
        conflicts: Vec::new(),
        changed_file_count,
    })
}

fn leave_result_pending(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    parents: Vec<Id>,
    state: TreeState,
    result: TreeMerge,
    conflict_records: Vec<Record>,
) -> Result<MergeOutcome> {
    let ours = state.id.ok_or(Error::NoCommit)?;
    let merge = PendingMerge {
        parents,
        conflicts: result.conflicts.clone(),
        paths: result
            .changes
            .iter()
            .map(|change| change.path.clone())
            .collect(),
        files: Some(result.changes.iter().map(|change| change.new).collect()),
        resolved_paths: BTreeSet::new(),
        previous_branch: tree.state().branch.clone(),
    };
    let mut update = Update::new(TreeState {
        merge: Some(merge),
        ..state
    });
    update.conflict_records = conflict_records;
    update.has_intact_blobs = !context.history.repository().may_have_damage();
    // An earlier edit of a conflicted file would count as its resolution, and an abort would discard it.
    let kept_files = result.conflicts.iter().map(|conflict| {
        let file = tree.cache.index().get_file(&conflict.path);
        (conflict.path.clone(), file)
    });
    let changes = result.changes.into_iter();
    update.overrides = kept_files
        .chain(changes.map(|change| (change.path, change.new)))
        .map(|(path, file)| (path, (file, Overwrite::Nothing)))
        .collect();
    let changed_file_count = apply_update(tree, context, update)?;
    Ok(MergeOutcome {
        id: ours,
        is_pending: true,
        conflicts: result.conflicts,
        changed_file_count,
    })
}
