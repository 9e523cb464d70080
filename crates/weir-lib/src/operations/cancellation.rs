//! The cancellation of a closed fork, which `close --push` or a later `push` has the leader order.

use std::path::PathBuf;
use std::sync::Arc;

use weir_format::Id;
use weir_node::LEAF_DIRECTORY;
use weir_protocol::{BranchRequest, LandingKind, LandingRequest};
use weir_sync::Request;

use super::close::is_cancelled;
use crate::leaf::{SandboxedTree, WithoutMajority, is_caused_by_exchange};
use crate::text::format_count;
use crate::tree_state::landing_log::find_status_on_hubs;
use crate::tree_state::saved::{Durability, PendingCancellation, SavedTreeState};
use crate::tree_state::unlanded::UnlandedCommit;
use crate::{ApiError, ApiResult, Context, ErrorCode, Leaf, Session};

/// How many closes on branches that the leaf took for unprotected are kept, in case that was outdated.
const MAX_PROVISIONAL_COUNT: usize = 32;

/// Returns the `.weir` that all trees share whose `push` sends the session's writes.
fn get_state_directory(session: &Session) -> PathBuf {
    match session.leaf.is_sandboxed() {
        true => session.tree_root.join(LEAF_DIRECTORY),
        false => session.leaf.directory.clone(),
    }
}

/// Returns the closes that a `push` in the session's tree must complete.
pub(super) fn list_pending_cancellations(session: &Session) -> ApiResult<Vec<PendingCancellation>> {
    Ok(SavedTreeState::load(&get_state_directory(session))?.pending_cancellations)
}

/// Returns the manifest that has closed `fork_id`, if its cancellation is pending.
pub(super) fn find_pending_closing(fork_id: Id, session: &Session) -> ApiResult<Option<Id>> {
    let mut cancellations = list_pending_cancellations(session)?.into_iter();
    let cancellation = cancellations.find(|cancellation| cancellation.fork_id == fork_id);
    Ok(cancellation.map(|cancellation| cancellation.closing_id))
}

/// Records the visible manifest `closing_id` for the next `push`. Returns `None` if it closes no commit.
pub(super) fn record_cancellation(
    closing_id: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<PendingCancellation>> {
    let manifest = session.leaf.queries.history().read_manifest(closing_id)?;
    let header = manifest.header();
    let Some(&fork_id) = header.parents.first() else {
        return Ok(None);
    };
    let cancellation = PendingCancellation {
        branch: header.branch.clone(),
        fork_id,
        closing_id,
        is_protected: session.leaf.is_protected(&header.branch, context)?,
    };
    let durability = match cancellation.is_protected {
        true => Durability::Synced,
        false => Durability::Unsynced,
    };
    SavedTreeState::update(&get_state_directory(session), durability, |state| {
        let pending = &mut state.pending_cancellations;
        pending.retain(|other| other.fork_id != fork_id);
        pending.push(cancellation.clone());
        let provisional_count = pending.iter().filter(|other| !other.is_protected).count();
        if provisional_count > MAX_PROVISIONAL_COUNT {
            pending.extract_if(.., |other| !other.is_protected).next();
        }
        Ok(())
    })?;
    Ok(Some(cancellation))
}

/// Returns whether neither the leaf nor a hub shows `closing_id`, as after a reclone and a restore of the hubs.
/// Without a majority it returns false, since the hubs that do not answer may have it.
pub(super) fn is_closing_lost(
    closing_id: Id,
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    let leaf = session.leaf;
    if leaf.queries.store().is_visible(closing_id)? || !leaf.is_protected(branch, context)? {
        return Ok(false);
    }
    let commit = UnlandedCommit {
        branch: branch.to_owned(),
        id: closing_id,
    };
    let result = leaf
        .run_request(Request::Branch(BranchRequest::ConfirmTips), context)
        .and_then(|_| find_status_on_hubs(&commit, session, context));
    match result {
        Err(error) if is_caused_by_exchange(&error) => Err(error),
        result => Ok(matches!(result, Ok(None))),
    }
}

fn remove_cancellations(closing_ids: &[Id], session: &Session) -> ApiResult<()> {
    SavedTreeState::update(
        &get_state_directory(session),
        Durability::Unsynced,
        |state| {
            (state.pending_cancellations).retain(|other| !closing_ids.contains(&other.closing_id));
            Ok(())
        },
    )?;
    Ok(())
}

/// Completes each of `cancellations` that is still pending, after a push. Fails once for those whose closing manifest is lost.
pub(super) fn cancel_forks(
    cancellations: &[PendingCancellation],
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let (mut lost_ids, mut fork_ids) = (Vec::new(), Vec::new());
    for cancellation in cancellations {
        let (fork_id, closing_id) = (cancellation.fork_id, cancellation.closing_id);
        if find_pending_closing(fork_id, session)?.is_none() {
            continue;
        }
        if is_closing_lost(closing_id, &cancellation.branch, session, context)? {
            lost_ids.push(closing_id);
            fork_ids.push(fork_id);
        } else if cancel_fork(cancellation, session, context)? == Some(false) {
            context.report_notice(&format!(
                "{fork_id:.12} is closed, but it had already landed"
            ));
        }
    }
    if lost_ids.is_empty() {
        return Ok(());
    }
    remove_cancellations(&lost_ids, session)?;
    let short_ids = Vec::from_iter(fork_ids.iter().map(|id| format!("{id:.12}")));
    let message = format!(
        "the hubs have lost the close of {} ({}), and a reclone has dropped this leaf's copy",
        format_count(fork_ids.len(), "fork"),
        short_ids.join(", ")
    );
    Err(ApiError::new(ErrorCode::HistoryMissing, message)
        .with_hint("run `weir close ID --push` for each one that `weir heads --open --long` lists, and then `weir push`")
        .with_detail("lost", lost_ids))
}

/// Has the leader order `cancellation`, whose closing manifest is pushed, and returns false if the fork has landed.
/// Returns `None` if the branch is not protected, or the cluster not finalized. It stays pending only after a retryable error.
pub(super) fn cancel_fork(
    cancellation: &PendingCancellation,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<bool>> {
    let (fork_id, closing_id) = (cancellation.fork_id, cancellation.closing_id);
    let leaf = session.leaf;
    if leaf.is_sandboxed() {
        // A kill must not lose the acknowledgement, without which the close has no effect in other trees.
        leaf.wait_until_durable(leaf.node.begin_request(Request::Flush))?;
    }
    let mut result = Ok(None);
    if leaf.is_protected(&cancellation.branch, context)? {
        result = match request_cancellation(cancellation, leaf, context) {
            Err(error) if is_caused_by_exchange(&error) => return Err(error),
            result => result.map(Some),
        };
    }
    let is_pending = |error: &ApiError| error.retryable || error.code == ErrorCode::Unauthenticated;
    if !result.as_ref().is_err_and(is_pending) {
        remove_cancellations(&[closing_id], session)?;
    }
    result.or_else(|error| {
        if error.code == ErrorCode::Incompatible {
            context.report_notice("a landing that was requested earlier may still take the closed commit: cancellations need `weir cluster finalize`");
            return Ok(None);
        }
        let message = format!(
            "the closing manifest {closing_id:.12} is pushed, but no majority of the hubs has confirmed the cancellation: {error}"
        );
        let code = if error.retryable {
            ErrorCode::OutcomeUnknown
        } else {
            error.code
        };
        Err(ApiError::new(code, message)
            .with_hint(format!("run `weir close {fork_id:.12} --push` again"))
            .with_detail("id", closing_id)
            .with_detail("cancelled", None::<bool>))
    })
}

/// Returns false if the fork has landed.
fn request_cancellation(
    cancellation: &PendingCancellation,
    leaf: &Leaf,
    context: &Context,
) -> ApiResult<bool> {
    let request = LandingRequest {
        source: cancellation.closing_id,
        branch: cancellation.branch.clone(),
        message: None,
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Cancellation,
    };
    is_cancelled(leaf.land(request, WithoutMajority::Fail, context)?)
}

/// The pending cancellations of some sandboxes, which a command of the host completes under their tokens.
pub(super) struct SandboxCancellations(Vec<(Arc<SandboxedTree>, Vec<PendingCancellation>)>);

impl SandboxCancellations {
    /// Reads those of `trees`, without a request to their servers. A damaged state fails only its own tree's commands.
    pub(super) fn load(trees: Vec<Arc<SandboxedTree>>) -> Self {
        let load_tree = |tree: Arc<SandboxedTree>| {
            let state = SavedTreeState::load(&tree.get_uncovered_root().join(LEAF_DIRECTORY));
            Some((tree, state.ok()?.pending_cancellations))
        };
        Self(trees.into_iter().filter_map(load_tree).collect())
    }

    /// Has the leader order each, once the trees' outboxes are pushed. Returns the first error after it has tried all trees.
    pub(super) fn complete(&self, context: &Context) -> ApiResult<()> {
        let mut first_error = None;
        for (tree, cancellations) in &self.0 {
            let result = (cancellations.iter())
                .try_for_each(|cancellation| cancel_sandbox_fork(cancellation, tree, context));
            match result {
                Err(error) if error.retryable => return Err(error),
                result => first_error = first_error.or(result.err()),
            }
        }
        first_error.map_or(Ok(()), Err)
    }
}

/// After any error `cancellation` stays pending, so that the sandbox's own `push` reports that too.
fn cancel_sandbox_fork(
    cancellation: &PendingCancellation,
    tree: &SandboxedTree,
    context: &Context,
) -> ApiResult<()> {
    let (leaf, root) = (tree.get_unconfined_leaf(), &tree.get_uncovered_root());
    let (session, context) = (&Session::new(leaf, root), &context.for_host_command(root));
    let (fork_id, closing_id) = (cancellation.fork_id, cancellation.closing_id);
    let cancel = || {
        if !leaf.is_protected(&cancellation.branch, context)? {
            return Ok(());
        }
        if is_closing_lost(closing_id, &cancellation.branch, session, context)? {
            let message = "the hubs have lost the close";
            return Err(ApiError::new(ErrorCode::HistoryMissing, message));
        }
        match request_cancellation(cancellation, leaf, context) {
            Err(error) if error.code == ErrorCode::Incompatible => Ok(()),
            // The sandbox's own `push` says that the fork had landed.
            Ok(false) => Ok(()),
            result => result.and_then(|_| remove_cancellations(&[closing_id], session)),
        }
    };
    match cancel() {
        Err(error) if is_caused_by_exchange(&error) => Err(error),
        Err(error) if !tree.is_removed() => {
            let message = format!(
                "{} has closed {fork_id:.12}, but no majority of the hubs has confirmed the cancellation: {error}",
                tree.directory.display()
            );
            Err(match error.retryable {
                true => ApiError::new(ErrorCode::OutcomeUnknown, message)
                    .with_hint("run the command again"),
                false => ApiError::new(ErrorCode::InvalidState, message).with_hint(
                    "run `weir push` in that tree, after `weir worktree set-token` if its token is refused, or remove it with `--force`",
                ),
            })
        }
        _ => Ok(()),
    }
}
