//! `close`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::{Id, ManifestHeader};
use weir_history::RecordSink;
use weir_protocol::{LandingOutcome, RefusalReason};
use weir_sync::is_landing_head;

use super::branch::refresh_branch;
use super::cancellation::{
    cancel_fork, find_pending_closing, is_closing_lost, record_cancellation,
};
use super::continuation::run_resumably;
use super::land::build_refusal_error;
use super::outcome::{CommitOutcome, CommitResult};
use super::{Access, Operation};
use crate::context::Context;
use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::history::published_heads::list_published_heads;
use crate::history::revision::{CURRENT_REVISION, wait_for_revision};
use crate::leaf::Session;
use crate::tree_state::record::OperationRecord;
use crate::tree_state::saved::Durability;
use crate::{ApiError, ApiResult, ErrorCode, HubClient, LandingStatus, Revision};

/// Retires a head. Closing a head again returns the manifest that closed it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CloseRequest {
    /// The head to close.
    pub revision: String,
    /// Whether to wait until two hubs have acknowledged the closing manifest.
    #[serde(default)]
    pub push: bool,
}

/// The closing manifest, and whether a requested landing can still take the closed head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseResult {
    /// The closing manifest.
    #[serde(flatten)]
    pub commit: CommitResult,
    /// For a fork of a protected branch, with `push`: true if no delayed landing will land it, and false if it has landed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancelled: Option<bool>,
}

impl Operation for CloseRequest {
    const NAME: &str = "close";
    type Output = CloseResult;

    fn get_access(&self) -> Access {
        // Any revision but `HEAD` may have to be fetched.
        if self.push || self.revision != CURRENT_REVISION {
            Access::Network
        } else {
            Access::Local
        }
    }

    fn keeps_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CloseResult> {
        let record = &OperationRecord::locate(self, session.tree_root, context);
        session.check_named_revision(&self.revision, context)?;
        let revision = select_head(&self.revision, self.push, record, session, context)?;
        if self.revision == CURRENT_REVISION {
            require_own_commit(revision.id, session, context)?;
        }
        let start_time = Instant::now();
        let id = record.run_attempt(&[revision.id], session, context, |attempt| {
            close_head(revision, attempt.time_microseconds, session, context)
        })?;
        let cancellation = record_cancellation(id, session, context).map_err(|error| {
            error
                .with_context(format!("{id:.12} is committed"))
                .with_detail("id", id)
        })?;
        let commit = CommitOutcome {
            id,
            changed_file_count: 0,
            is_merge_input: false,
            start_time,
        }
        .record_commit(self.push, session, context)?;
        let push = self.push;
        run_resumably(session, context, move |session, context| {
            let commit = commit.finish(session, context)?;
            let mut cancelled = None;
            if push && let Some(cancellation) = &cancellation {
                cancelled = cancel_fork(cancellation, session, context)?;
            }
            Ok(CloseResult { commit, cancelled })
        })
    }
}

/// Returns whether the `outcome` of a [`LandingKind::Cancellation`] says that the fork is cancelled, and has not landed.
pub fn is_cancelled(outcome: LandingOutcome) -> ApiResult<bool> {
    match outcome {
        LandingOutcome::Landed { .. } => Ok(false),
        LandingOutcome::Refused {
            reason: RefusalReason::Abandoned | RefusalReason::NotProtected,
            ..
        } => Ok(true),
        LandingOutcome::Refused { reason, message } => Err(build_refusal_error(reason, message)),
        LandingOutcome::Conflicted { .. } => Err(ApiError::new(
            ErrorCode::Incompatible,
            "the leader answered a cancellation with a conflict",
        )),
    }
}

/// Resolves `text`. A retry must not close a head that the branch has gained since the first attempt.
fn select_head(
    text: &str,
    push: bool,
    record: &OperationRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<Revision> {
    let Some(attempt) = record.read_attempt()? else {
        return wait_for_revision(text, session, context);
    };
    let &[id] = &attempt.target_ids[..] else {
        return wait_for_revision(text, session, context);
    };
    // If the caller knows that the first close exists, or has gone on to other work, this may be a retry or a new command.
    let has_tree_moved = attempt.start_id != session.get_current_id(context)?;
    let closing_id = find_closing_manifest(id, session)?;
    if has_tree_moved || attempt.awaits_push && closing_id.is_some() {
        let head_id = wait_for_revision(text, session, context)?.id;
        if head_id != id && Some(head_id) != closing_id {
            if let Some(closing_id) = closing_id
                && push
            {
                session.push_manifest(closing_id, context)?;
            }
            record.remove_attempt()?;
            let verb = closing_id.map_or("chosen", |_| "closed");
            let message = format!(
                "an earlier run of this command has {verb} {id:.12}, and the branch has since \
                 gained the head {head_id:.12}"
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message)
                .with_hint(format!("to close that too, run `weir close {head_id:.12}`"))
                .with_detail("id", closing_id));
        }
    }
    context.report_notice(&format!(
        "finishing an interrupted run of this command, which chose {id:.12}"
    ));
    Ok(Revision {
        id,
        head_count: None,
    })
}

/// Fails if `HEAD` is the commit from which the tree's branch starts, and so is another branch's head.
fn require_own_commit(id: Id, session: &Session, context: &Context) -> ApiResult<()> {
    let tree_branch = session.get_tree_state(context)?.branch;
    let manifest = session.leaf.queries.history().read_manifest(id)?;
    let head_branch = &manifest.header().branch;
    if *head_branch == tree_branch {
        return Ok(());
    }
    let message =
        format!("{tree_branch} has no commit to close: HEAD is a commit of {head_branch}");
    Err(ApiError::new(ErrorCode::InvalidState, message)
        .with_hint("a branch without commits needs no closing; check out another one"))
}

/// Leaves out a closing manifest that another tree has not pushed, since only that tree's token may push it (I16).
fn find_closing_manifest(id: Id, session: &Session) -> ApiResult<Option<Id>> {
    let leaf = session.leaf;
    leaf.queries
        .find_closing_manifest(id, |id| leaf.is_withheld(id))
}

/// Returns the manifest that closes `revision`, and writes it if there is none.
fn close_head(
    revision: Revision,
    time_microseconds: i64,
    session: &Session,
    context: &Context,
) -> ApiResult<Id> {
    let queries = &session.leaf.queries;
    let branch = queries
        .history()
        .read_manifest(revision.id)?
        .header()
        .branch
        .clone();
    refresh_branch(&branch, session, context)?;
    if queries.find_tip(&branch)? == Some(revision.id)
        || is_landing_head(queries.store(), revision.id, &branch)?
    {
        let message = format!(
            "{:.12} is a tip of the protected branch {branch}, and cannot be closed",
            revision.id
        );
        return Err(ApiError::new(ErrorCode::InvalidState, message)
            .with_hint("to undo its changes, run `weir revert`"));
    }
    let hint = format!("run `weir heads --open --branch {branch}`, and pass the id of a head");
    if let Some(head_count) = revision.head_count {
        let message = format!("{branch} has {head_count} open heads");
        return Err(ApiError::new(ErrorCode::AmbiguousRevision, message).with_hint(hint));
    }
    // A scoped leaf follows no closed head, so its new store lacks the result of an earlier attempt.
    if queries.store().is_scoped()
        && let Some(id) = find_pending_closing(revision.id, session)?
        && !is_closing_lost(id, &branch, session, context)?
        && let Err(error) = session.leaf.wait_until_visible(id, context)
        && error.code != ErrorCode::NotFound
    {
        return Err(error);
    }
    match find_closing_manifest(revision.id, session)? {
        Some(id) => Ok(id),
        None if queries.store().is_head(revision.id)?
            || list_published_heads(&branch, session, context)?.contains(&revision.id)
            || is_closed_elsewhere(revision.id, &branch, session, context)? =>
        {
            session.authorize_close(&branch)?;
            session.update_saved_state(Durability::Unsynced, |state| {
                state.release_branch_name(revision.id, session)
            })?;
            write_closing_manifest(revision.id, branch, time_microseconds, session, context)
        }
        None => {
            let message = format!(
                "{:.12} is not a head: it has a child on {branch}",
                revision.id
            );
            Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(hint))
        }
    }
}

/// Returns whether a hub says that the fork `id` is closed, whose closing manifest a scoped leaf does not follow. A second
/// one changes nothing, and lets this leaf request the cancellation.
fn is_closed_elsewhere(
    id: Id,
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    if !session.leaf.queries.store().is_scoped() || !session.leaf.is_protected(branch, context)? {
        return Ok(false);
    }
    let query = |hub: &HubClient| hub.get_landing_status(id, branch);
    Ok(ask_hubs(session, context, HUB_TIMEOUT, query)? == LandingStatus::Closed)
}

fn write_closing_manifest(
    head_id: Id,
    branch: String,
    time_microseconds: i64,
    session: &Session,
    context: &Context,
) -> ApiResult<Id> {
    let message = format!("Close {head_id:.12}");
    let header = ManifestHeader {
        parents: vec![head_id],
        closed: true,
        branch,
        author: context.environment.author.clone(),
        time_microseconds,
        message,
        ..ManifestHeader::default()
    };
    let manifest = session
        .leaf
        .queries
        .history()
        .build_manifest(header, Some(head_id), [])?;
    session.sink.write_manifest(&manifest)?;
    session.sink.flush()?;
    Ok(manifest.id())
}
