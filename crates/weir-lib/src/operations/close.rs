//! `close`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::{Id, ManifestHeader};
use weir_history::RecordSink;
use weir_sync::is_landing_head;

use super::branch::refresh_branch;
use super::intent::CommitIntent;
use super::outcome::{CommitOutcome, CommitResult};
use super::retry::{Attempt, RetryRecord};
use super::revision::{CURRENT_REVISION, wait_for_revision};
use super::{Access, Operation};
use crate::context::Context;
use crate::leaf::Session;
use crate::{ApiError, ApiResult, ErrorCode, Revision};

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

impl Operation for CloseRequest {
    const NAME: &str = "close";
    type Output = CommitResult;

    fn get_access(&self) -> Access {
        if self.push {
            Access::Network
        } else {
            Access::Local
        }
    }

    fn keeps_retry_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CommitResult> {
        let record = &RetryRecord::locate(self, session.tree_root, context);
        let start_id = session.get_current_id(context)?;
        // A retry must not close a head that the branch has gained since the first attempt.
        let revision = match record
            .read_attempt()
            .filter(|attempt| attempt.start_id == start_id)
        {
            Some(Attempt {
                target_id: Some(id),
                ..
            }) => {
                context.report_notice(&format!(
                    "finishing an interrupted run of this command, which chose {id:.12}"
                ));
                Revision {
                    id,
                    head_count: None,
                }
            }
            _ => wait_for_revision(&self.revision, session, context)?,
        };
        if self.revision == CURRENT_REVISION {
            require_own_commit(revision.id, session, context)?;
        }
        session.leaf.check_caller(context)?;
        let start_time = Instant::now();
        let attempt = Attempt {
            start_id,
            target_id: Some(revision.id),
        };
        let id = record.run_attempt(attempt, || close_head(revision, session, context))?;
        CommitOutcome {
            id,
            changed_file_count: 0,
            start_time,
        }
        .finish(self.push, session, context)
    }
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

/// Returns the manifest that closes `revision`, and writes it if there is none.
fn close_head(revision: Revision, session: &Session, context: &Context) -> ApiResult<Id> {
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
    let hint = format!("run `weir leaves --open --branch {branch}`, and pass the id of a head");
    if let Some(head_count) = revision.head_count {
        let message = format!("{branch} has {head_count} open heads");
        return Err(ApiError::new(ErrorCode::AmbiguousRevision, message).with_hint(hint));
    }
    match queries.find_closing_manifest(revision.id)? {
        Some(id) => Ok(id),
        None if queries.store().is_head(revision.id)? => {
            write_closing_manifest(revision.id, branch, session, context)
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

fn write_closing_manifest(
    head_id: Id,
    branch: String,
    session: &Session,
    context: &Context,
) -> ApiResult<Id> {
    let message = format!("Close {head_id:.12}");
    let intent = CommitIntent::record(&message, session, context)?;
    let header = ManifestHeader {
        parents: vec![head_id],
        closed: true,
        branch,
        author: context.environment.author.clone(),
        time_microseconds: intent.description.time_microseconds,
        message: message.clone(),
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
