//! `push`, `pull`, `wait`, `blob put` and `scope widen`.

use std::path::PathBuf;

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::Id;
use weir_history::{MemoryRepository, RecordSink};
use weir_sync::{NodeState, Scope};

use crate::arguments::ScopeOptions;
use crate::context::Context;
use crate::leaf::Session;
use crate::output::format_count;
use crate::terminal::escape_text;

/// Runs `push`.
pub fn run_push(session: &Session, context: &Context) -> ApiResult<()> {
    let hubs = session.leaf.push(context)?;
    context.print_result(&json!({ "acknowledged_by": hubs }), || {
        match hubs.is_empty() {
            true => "This leaf has nothing to push.".to_owned(),
            false => format_acknowledgement(&hubs),
        }
    })
}

/// Returns the sentence that names the acknowledging hubs.
pub fn format_acknowledgement(hubs: &[String]) -> String {
    format!("Acknowledged by {}.", hubs.join(" and "))
}

/// Runs `pull`.
pub fn run_pull(session: &Session, context: &Context) -> ApiResult<()> {
    session.leaf.pull(context, || Ok(()))?;
    print_summary(session, context)
}

/// A hub that has lost its peers still answers a pull, so the result says whether the leaf may be stale.
fn print_summary(session: &Session, context: &Context) -> ApiResult<()> {
    let summary = session.leaf.queries.get_summary();
    let status = session.leaf.node.get_status()?;
    let mut document = json!(summary);
    document["hub"] = json!(status.hub);
    document["state"] = json!(status.state);
    document["detail"] = json!(status.detail);
    if status.state != NodeState::Serving {
        let cause = status.detail.as_deref().unwrap_or("it has no feed");
        context.print_notice(&format!(
            "notice: this leaf may lack recent commits: {}",
            escape_text(cause)
        ));
    }
    context.print_result(&document, || {
        let visible = format_count(summary.visible_count, "manifest");
        format!(
            "This leaf has {visible} visible, and {} deferred.",
            summary.deferred_count
        )
    })
}

/// Runs `wait`. A prefix names only a manifest that has arrived, visible or deferred.
pub fn run_wait(id_text: &str, session: &Session, context: &Context) -> ApiResult<()> {
    let id = session
        .leaf
        .queries
        .resolve_id(id_text)
        .map_err(|error| match error.code {
            ErrorCode::NotFound => error.with_hint(
                "to wait for a manifest that has not arrived, pass all 64 digits of its id",
            ),
            _ => error,
        })?;
    session.leaf.wait_until_visible(id, context)?;
    context.print_result(&json!({ "id": id }), || format!("{id} is visible."))
}

/// Runs `blob put`. Content that this leaf already holds is sent too, since the hubs may lack it.
pub fn run_blob_put(paths: &[PathBuf], session: &Session, context: &Context) -> ApiResult<()> {
    let sink = &session.sink;
    // A history leaves out the artifacts that its repository holds, and this one holds none.
    let (_, empty_history) = MemoryRepository::create_with_history();
    let mut ids: Vec<Id> = Vec::new();
    for path in paths {
        let file = context.open_input(path)?;
        let content = empty_history.write_file(file, None, sink);
        ids.push(
            content
                .map_err(|error| ApiError::from(error).with_context(path.display()))?
                .id,
        );
    }
    sink.flush()?;
    let hubs = session
        .leaf
        .push(context)
        .map_err(|error| error.with_detail("ids", &ids))?;
    context.print_result(&json!({ "ids": ids, "acknowledged_by": hubs }), || {
        ids.iter()
            .zip(paths)
            .map(|(id, path)| format!("{id}  {}\n", path.display()))
            .collect()
    })
}

/// Runs `scope widen`. What the options leave out is taken from the current scope.
pub fn run_scope_widen(
    options: &ScopeOptions,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    if options.branches.is_empty() && options.depth.is_none() && options.revision.is_none() {
        return Err(ApiError::new(
            ErrorCode::Usage,
            "`scope widen` needs `--branch`, `--depth` or `--rev`",
        )
        .with_hint("run `weir scope widen --branch '*'` to add every branch"));
    }
    // A full replica already holds whatever the options name.
    if let Some(current) = session.leaf.node.get_status()?.scope {
        let depth = options.depth.or(current.depth);
        let scope = match (&options.branches[..], options.revision) {
            ([], None) => Scope { depth, ..current },
            (branches, revision) => Scope {
                branches: branches.to_vec(),
                depth,
                revisions: Vec::from_iter(revision),
            },
        };
        session.leaf.widen_scope(scope, context)?;
    }
    print_summary(session, context)
}
