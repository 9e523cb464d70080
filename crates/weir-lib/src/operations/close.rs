//! `close`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::{Id, ManifestHeader};
use weir_history::RecordSink;
use weir_store::HeadQuery;

use super::intent::CommitIntent;
use super::outcome::{CommitOutcome, CommitResult};
use super::retry::{Attempt, RetryRecord};
use super::revision::wait_for_revision;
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

/// Returns the manifest that closes `revision`, and writes it if there is none.
fn close_head(revision: Revision, session: &Session, context: &Context) -> ApiResult<Id> {
    let (store, history) = (session.leaf.node.store(), session.leaf.queries.history());
    let branch = history.read_manifest(revision.id)?.header().branch.clone();
    let hint = format!("run `weir leaves --open --branch {branch}`, and pass the id of a head");
    if let Some(head_count) = revision.head_count {
        let message = format!("{branch} has {head_count} open heads");
        return Err(ApiError::new(ErrorCode::AmbiguousRevision, message).with_hint(hint));
    }
    let heads = store.list_heads(
        HeadQuery {
            branch: Some(&branch),
            ..HeadQuery::default()
        },
        usize::MAX,
    )?;
    let mut closing_id = None;
    for head in heads.iter().filter(|head| head.closed) {
        if head.id == revision.id
            || history.read_manifest(head.id)?.header().parents == [revision.id]
        {
            closing_id = Some(head.id);
        }
    }
    match closing_id {
        Some(id) => Ok(id),
        None if heads.iter().any(|head| head.id == revision.id) => {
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
