//! What the reclone of a leaf that has lost a frame can keep, and what it must report as lost.

use std::cell::Cell;
use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use weir_format::{Id, Kind, Reference};
use weir_store::{Presence, StoreError};
use weir_worktree::{TreeState, WorkingTree};

use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::operations::frame_loss::is_about_missing_artifact;
use crate::tree_state::unlanded::{CommitStatus, forget_commit};
use crate::{ApiError, ApiResult, Context, ErrorCode, Leaf, LocalPath, Queries, Session};

/// A commit that a lost frame has destroyed, whole or in part, before a hub had it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostCommit {
    /// The commit.
    pub id: Id,
    /// The root of the working tree that is at it, is merging it or was to land it, if there is one.
    pub tree: Option<LocalPath>,
    /// Whether that tree is at it, and so still has its files.
    pub checked_out: bool,
}

/// A working tree's use of a commit.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CommitUse {
    pub id: Id,
    pub is_checked_out: bool,
    pub root: PathBuf,
}

/// Waits until every write of `leaf` is acknowledged, apart from those that a lost frame has made impossible to push.
pub(super) fn push_surviving_writes(leaf: &Leaf, context: &Context) -> ApiResult<()> {
    loop {
        match leaf.push(context) {
            // The writes that it names have left the outbox.
            Err(error) if leaf.has_lost_frame() && error.code == ErrorCode::HistoryMissing => {}
            // Only damaged writes remain, and those that need them.
            Err(error) if leaf.has_lost_frame() && error.code == ErrorCode::VerificationFailed => {
                return Ok(());
            }
            result => return result.map(drop),
        }
    }
}

/// Returns the state of the session's tree, also if the tree cannot be opened because a lost frame held its commit.
pub(super) fn read_tree_state(session: &Session, context: &Context) -> ApiResult<TreeState> {
    match session.get_tree_state(context) {
        Err(error) if is_caused_by_loss(&error, session.leaf) => {
            // An interrupted update has no stored state, and its recovery names the manifest that it lacks.
            let id = error
                .details
                .get("id")
                .and_then(|id| id.as_str()?.parse().ok());
            let state = WorkingTree::read_stored_state(session.tree_root)?;
            Ok(state.unwrap_or(TreeState {
                id,
                ..TreeState::default()
            }))
        }
        result => result,
    }
}

pub(super) fn is_caused_by_loss(error: &ApiError, leaf: &Leaf) -> bool {
    leaf.has_lost_frame() && is_about_missing_artifact(error)
}

/// Whether no hub that answers shows the commit `id`, and `old_leaf` cannot supply all of it.
pub(super) fn is_commit_lost(
    id: Id,
    old_leaf: &Leaf,
    new_leaf: &Leaf,
    context: &Context,
) -> ApiResult<bool> {
    let (old_store, new_store) = (old_leaf.node.store(), new_leaf.node.store());
    let mut references = vec![Reference::manifest(id)];
    let mut visited = HashSet::new();
    while let Some(reference) = references.pop() {
        if !visited.insert(reference) {
            continue;
        }
        let is_saved = match reference.kind {
            Kind::Manifest => is_shown_by_hub(reference.id, new_leaf, context)?,
            _ => new_store.get_presence(reference)? == Presence::Durable,
        };
        if is_saved {
            continue;
        } else if !old_store.is_visible(id)? {
            return Ok(true);
        }
        // The index still shows a commit whose frame the scrub has found lost.
        match old_store.read_artifact(reference) {
            Err(StoreError::Damaged(_)) => return Ok(true),
            result => references.extend(result?.iter().flat_map(|artifact| artifact.references())),
        }
    }
    Ok(false)
}

fn is_shown_by_hub(id: Id, leaf: &Leaf, context: &Context) -> ApiResult<bool> {
    if leaf.node.store().is_visible(id)? {
        return Ok(true);
    }
    let session = Session::new(leaf, &leaf.directory);
    let has_answer = Cell::new(false);
    // Both codes are retryable, so the other hubs are asked too.
    let result = ask_hubs(&session, context, HUB_TIMEOUT, |hub| {
        hub.resolve_revision(&id.to_string()).inspect_err(|error| {
            if matches!(error.code, ErrorCode::UnknownId | ErrorCode::NotVisible) {
                has_answer.set(true);
            }
        })
    });
    match result {
        Err(_) if has_answer.get() => Ok(false),
        result => result.map(|_| true),
    }
}

/// Returns `lost_ids`, each once for every tree that uses it.
pub(super) fn describe_lost_commits(
    lost_ids: &BTreeSet<Id>,
    uses: &BTreeSet<CommitUse>,
) -> Vec<LostCommit> {
    let mut commits = Vec::new();
    for &id in lost_ids {
        let previous_count = commits.len();
        let trees = uses.iter().filter(|commit_use| commit_use.id == id);
        commits.extend(trees.map(|commit_use| LostCommit {
            id,
            tree: Some(commit_use.root.clone().into()),
            checked_out: commit_use.is_checked_out,
        }));
        if commits.len() == previous_count {
            commits.push(LostCommit {
                id,
                tree: None,
                checked_out: false,
            });
        }
    }
    commits
}

/// Keeps each tree's `push` from waiting for `commits`. A tree that is at one forgets it with its forced checkout.
pub(super) fn cancel_lost_landings(commits: &[LostCommit], leaf: &Leaf) -> ApiResult<()> {
    for commit in commits.iter().filter(|commit| !commit.checked_out) {
        if let Some(root) = &commit.tree {
            let session = Session::new(leaf, root);
            for status in [CommitStatus::Imported, CommitStatus::Pending] {
                forget_commit(commit.id, status, &session)?;
            }
        }
    }
    Ok(())
}
