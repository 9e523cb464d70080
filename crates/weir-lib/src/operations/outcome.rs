//! The result that every committing command returns, with its optional push.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::status::ConflictRecord;
use crate::context::Context;
use crate::leaf::Session;
use crate::records::to_microseconds;
use crate::{ApiError, ApiResult, ErrorCode, Timings};

/// The manifest that an operation has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitResult {
    /// The manifest.
    pub id: Id,
    /// Its branch.
    pub branch: String,
    /// The files that the operation added, changed or deleted.
    pub changed_file_count: usize,
    /// Always empty, since conflicts are an error.
    pub conflicts: Vec<ConflictRecord>,
    /// The hubs that hold the manifest, if it was pushed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acknowledged_by: Option<Vec<String>>,
    /// The duration of each stage.
    pub timings: Timings,
}

/// A manifest that a command has made durable, or has found to exist.
pub struct CommitOutcome {
    pub id: Id,
    pub changed_file_count: usize,
    /// When the command's local work began.
    pub start_time: Instant,
}

impl CommitOutcome {
    /// Waits for the acknowledgement if `push` is set, and returns the result.
    pub fn finish(
        self,
        push: bool,
        session: &Session,
        context: &Context,
    ) -> ApiResult<CommitResult> {
        let CommitOutcome {
            id,
            changed_file_count,
            start_time,
        } = self;
        let local_duration = start_time.elapsed();
        let flush_duration = session.sink.get_flush_duration();
        context.get_caller().announce_commit(id);
        let branch = session
            .leaf
            .queries
            .history()
            .read_manifest(id)?
            .header()
            .branch
            .clone();
        let mut timings = session.build_timings(&[
            ("scan", local_duration.saturating_sub(flush_duration)),
            ("durable", flush_duration),
        ]);
        let mut acknowledged_by = None;
        if push {
            let hubs = session
                .push_manifest(id, context)
                .map_err(|error| describe_push_error(error, id))?;
            acknowledged_by = Some(hubs);
            timings.insert(
                "acknowledged".to_owned(),
                to_microseconds(start_time.elapsed() - local_duration),
            );
        }
        Ok(CommitResult {
            id,
            branch,
            changed_file_count,
            conflicts: Vec::new(),
            acknowledged_by,
            timings,
        })
    }
}

fn describe_push_error(error: ApiError, id: Id) -> ApiError {
    let error = error
        .with_context(format!("{id:.12} is committed"))
        .with_detail("id", id);
    match error.code {
        ErrorCode::OutcomeUnknown => {
            error.with_hint("run the same command again, or `weir push`, to keep waiting")
        }
        _ => error,
    }
}
