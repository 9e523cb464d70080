//! The result that every committing command prints, with its optional push.

use std::time::Instant;

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::Id;

use super::sync::format_acknowledgement;
use crate::context::Context;
use crate::leaf::Session;
use crate::output::{format_count, to_microseconds};
use crate::terminal::escape_text;

/// A manifest that a command has made durable, or has found to exist.
pub struct CommitOutcome {
    /// The start of the text, such as "Committed".
    pub verb: &'static str,
    pub id: Id,
    pub changed_file_count: usize,
    /// When the command's local work began.
    pub start_time: Instant,
}

impl CommitOutcome {
    /// Waits for the acknowledgement if `push` is set, and prints the result.
    pub fn finish(self, push: bool, session: &Session, context: &Context) -> ApiResult<()> {
        let CommitOutcome {
            verb,
            id,
            changed_file_count,
            start_time,
        } = self;
        let local_duration = start_time.elapsed();
        let flush_duration = session.sink.get_flush_duration();
        context.get_console().announce_commit(id);
        let branch = session
            .leaf
            .queries
            .history()
            .read_manifest(id)?
            .header()
            .branch
            .clone();
        let mut document = json!({
            "id": id,
            "branch": branch,
            "changed_file_count": changed_file_count,
            "conflicts": [],
            "timings": {
                "scan": to_microseconds(local_duration.saturating_sub(flush_duration)),
                "durable": to_microseconds(flush_duration),
            },
        });
        session.add_tree_timings(&mut document["timings"]);
        let files = format_count(changed_file_count, "file");
        let mut text = format!(
            "{verb} {id} on {}: {files} changed.\n",
            escape_text(&branch)
        );
        if push {
            let hubs = session
                .push_manifest(id, context)
                .map_err(|error| describe_push_error(error, id))?;
            text += &format_acknowledgement(&hubs);
            document["acknowledged_by"] = json!(hubs);
            document["timings"]["acknowledged"] =
                json!(to_microseconds(start_time.elapsed() - local_duration));
        }
        context.print_result(&document, || text)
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
