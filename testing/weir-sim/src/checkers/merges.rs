//! P6: a landing has the changes of both its parents, and a conflict is reported only to the landing that has it.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_protocol::LandingConflict;

use crate::model::{Model, Tree};
use crate::report::{CheckResult, require};
use crate::workload::task_files::{
    SHARED_PATH, SharedMerge, TASK_DIRECTORY, format_slots, get_shared_content, merge_shared_file,
    merge_value,
};

/// Returns the files of `id` that random commits make. If both sides change some, their merge depends on renames.
fn select_random_files(model: &Model, id: Id) -> Tree {
    let mut tree = model.get_tree(id).clone();
    tree.retain(|path, _| path != SHARED_PATH && !path.starts_with(TASK_DIRECTORY));
    tree
}

/// Whether the only parent of `id` is on its branch, and is the source of a landing manifest there, or of a
/// fast-forward that one follows.
fn is_restored_fork(model: &Model, id: Id) -> bool {
    let header = model.get_manifest(id).header();
    let [fork] = header.parents[..] else {
        return false;
    };
    let fork_header = model.get_manifest(fork).header();
    let first_index = usize::from(fork_header.get_landing_term().is_some());
    fork_header.branch == header.branch
        && model.list_leader_manifests().iter().any(|&other| {
            let other = model.get_manifest(other).header();
            other.branch == header.branch
                && other.parents.len() == 2
                && other.parents[first_index..].contains(&fork)
        })
}

/// Compares the tree of a manifest that a leader made with the model's merge of its parents.
pub(super) fn check_leader_manifest(model: &Model, id: Id) -> CheckResult {
    let (header, tree) = (model.get_manifest(id).header(), model.get_tree(id));
    require!(
        header.closed || header.get_landing_term().is_some() || is_restored_fork(model, id),
        P2,
        "no client made {id:?}, which is no landing and closes nothing: {header:?}"
    );
    let [tip, source] = header.parents[..] else {
        let is_copy = matches!(header.parents[..], [parent] if model.get_tree(parent) == tree);
        require!(is_copy, P6, "{id:?} differs from its parent: {header:?}");
        return Ok(());
    };
    let bases = model.find_merge_bases(tip, source);
    require!(
        !bases.is_empty() && bases != [source],
        P6,
        "{id:?} lands {source:?} on {tip:?}, and their merge bases are {bases:?}"
    );
    let list_task_files = |id| {
        model
            .get_tree(id)
            .iter()
            .filter(|(path, _)| path.starts_with(TASK_DIRECTORY))
    };
    let expected: BTreeSet<_> = list_task_files(tip)
        .chain(list_task_files(source))
        .collect();
    require!(
        list_task_files(id).eq(expected),
        P6,
        "the landing {id:?} lacks a task's file"
    );
    let [base] = bases[..] else {
        return Ok(());
    };
    let expected = merge_shared_file(model, base, tip, source);
    let actual = get_shared_content(model, tree).map(String::from_utf8_lossy);
    let is_equal = matches!(&expected, SharedMerge::Clean(slots) if slots.as_ref().map(format_slots).as_deref() == actual.as_deref());
    require!(
        is_equal,
        P6,
        "the landing {id:?} has the shared file {actual:?}, expected {expected:?}"
    );
    let [base_files, tip_files, source_files, actual] =
        [base, tip, source, id].map(|id| select_random_files(model, id));
    let expected = merge_value(base_files, tip_files, source_files);
    require!(
        expected.is_none_or(|files| files == actual),
        P6,
        "the landing {id:?} changes files that only one side changed"
    );
    Ok(())
}

/// Checks that `source` has each of `conflicts` with `tip`.
pub(super) fn check_conflicts(
    model: &Model,
    tip: Id,
    source: Id,
    conflicts: &[LandingConflict],
) -> CheckResult {
    require!(
        !conflicts.is_empty(),
        P6,
        "{source:?} conflicts with {tip:?} on no path"
    );
    let bases = model.find_merge_bases(tip, source);
    for conflict in conflicts {
        let path = String::from_utf8_lossy(&conflict.path);
        let is_real = match bases[..] {
            _ if path.starts_with(TASK_DIRECTORY) => false,
            [base] if path == SHARED_PATH => {
                merge_shared_file(model, base, tip, source) == SharedMerge::Conflict
            }
            [base] => {
                let [base_files, tip_files, source_files] =
                    [base, tip, source].map(|id| select_random_files(model, id));
                merge_value(base_files, tip_files, source_files).is_none()
            }
            _ => !bases.is_empty(),
        };
        require!(
            is_real,
            P6,
            "{source:?} was told of a conflict with {tip:?} on {path}, which it does not have"
        );
    }
    Ok(())
}
