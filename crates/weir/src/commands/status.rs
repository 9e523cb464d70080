//! `status`.

use std::fmt::Write;

use serde_json::{Value, json};
use weir_api::{ApiError, ApiResult, ErrorCode, HubStatus, VisibleSummary};
use weir_format::escape_path;
use weir_node::Connectivity;
use weir_sync::NodeState;
use weir_worktree::{PathChange, Status};

use super::merge::{build_conflict_records, format_conflicts};
use crate::arguments::HubOption;
use crate::context::Context;
use crate::leaf::Session;
use crate::output::{format_count, format_variant};
use crate::terminal::escape_text;

/// Runs `status`.
pub fn run_status(hub: &HubOption, session: &Session, context: &Context) -> ApiResult<()> {
    if let Some(hub_name) = &hub.hub_name {
        let status = session
            .leaf
            .connect_to_hub(hub_name, context)?
            .get_status()?;
        return context.print_result(&status, || format_hub_status(&status));
    }
    let tree_status = read_tree_status(session, context)?;
    let node = session.leaf.node.get_status()?;
    let store_status = session.leaf.node.store().get_status();
    let summary = VisibleSummary::from(&store_status);
    let has_daemon = session.leaf.connectivity == Connectivity::Daemon;
    let Status { state, changes } = &tree_status;
    let document = json!({
        "id": state.id,
        "branch": state.branch,
        "changes": build_change_records(changes),
        "merge_parents": state.merge.as_ref().map(|merge| &merge.parents),
        "conflicts": build_conflict_records(state.merge.as_ref().map_or(&[], |merge| &merge.conflicts)),
        "repaired_file_count": session.get_repaired_file_count(),
        "visible_count": summary.visible_count,
        "visible_digest": summary.visible_digest,
        "deferred_count": summary.deferred_count,
        "unacknowledged_count": node.unacknowledged_count,
        "damaged_count": store_status.damaged_count,
        "scope": node.scope,
        "connection": {
            "daemon_pid": has_daemon.then(std::process::id),
            "state": node.state,
            "state_age_seconds": node.state_age_seconds,
            "hub": node.hub,
            "uses_relay": node.uses_relay,
            "backlog_batch_count": node.backlog_batch_count,
            "digest_alarm": node.digest_alarm,
            "detail": node.detail,
        },
    });
    context.print_result(&document, || {
        let connection = match has_daemon {
            true => format_connection(&node),
            false => "No daemon is running, so nothing syncs by itself. Run `weir daemon start`."
                .to_owned(),
        };
        let counts = format_counts(&summary, &node, store_status.damaged_count);
        format!(
            "{}{}\n{counts}",
            format_tree_status(&tree_status),
            escape_text(&connection)
        )
    })
}

fn read_tree_status(session: &Session, context: &Context) -> ApiResult<Status> {
    session.use_tree(context, "Reading files", |tree, tree_context| {
        tree.get_status(tree_context)
    })
}

/// Fails with `hint` if the working tree has uncommitted changes or a pending merge.
pub fn require_clean_tree(session: &Session, hint: &str, context: &Context) -> ApiResult<()> {
    let Status { state, changes } = read_tree_status(session, context)?;
    if state.merge.is_some() {
        return Err(weir_worktree::Error::MergeInProgress("do this").into());
    }
    let Some(first) = changes.first() else {
        return Ok(());
    };
    let count = format_count(changes.len(), "uncommitted change");
    let message = format!(
        "the working tree has {count}, starting with {}",
        escape_path(&first.path)
    );
    Err(ApiError::new(ErrorCode::UncommittedChanges, message).with_hint(hint))
}

/// Returns the JSON form of `changes`.
pub fn build_change_records(changes: &[PathChange]) -> Value {
    changes
        .iter()
        .map(|change| json!({ "path": escape_path(&change.path), "kind": change.kind.as_str() }))
        .collect()
}

/// Returns an indented line for each change.
pub fn format_changes(changes: &[PathChange]) -> String {
    let format_line = |change: &PathChange| {
        format!(
            "  {:8}  {}\n",
            change.kind.as_str(),
            escape_text(&escape_path(&change.path))
        )
    };
    changes.iter().map(format_line).collect()
}

fn format_tree_status(Status { state, changes }: &Status) -> String {
    let position = state.id.map_or_else(
        || "with no commit checked out".to_owned(),
        |id| format!("at {id:.12}"),
    );
    let mut text = format!("On {}, {position}.\n", escape_text(&state.branch));
    if let Some(merge) = &state.merge {
        text +=
            "A merge is in progress. Finish it with `weir commit`, or run `weir merge --abort`.\n";
        if !merge.conflicts.is_empty() {
            let _ = write!(
                text,
                "It had conflicts in:\n{}",
                format_conflicts(&merge.conflicts)
            );
        }
    }
    text + if changes.is_empty() {
        "No uncommitted changes.\n"
    } else {
        "Uncommitted changes:\n"
    } + &format_changes(changes)
}

fn format_connection(node: &weir_sync::Status) -> String {
    match (&node.hub, node.state) {
        (Some(hub), NodeState::Serving) if node.uses_relay => {
            format!("Following a relay, and pushing to {hub}.")
        }
        (None, NodeState::Serving) => "Following a relay.".to_owned(),
        (Some(hub), NodeState::Serving) => format!("Connected to {hub}."),
        _ => format!("This leaf is {}.", format_state(node)),
    }
}

fn format_state(node: &weir_sync::Status) -> String {
    let state = format_variant(node.state).replace('_', " ");
    let detail = node
        .detail
        .as_ref()
        .map(|detail| format!(": {}", detail.trim_end_matches('.')));
    format!(
        "{state} (for {:.0} s){}",
        node.state_age_seconds,
        detail.unwrap_or_default()
    )
}

fn format_counts(summary: &VisibleSummary, node: &weir_sync::Status, damaged_count: u64) -> String {
    let mut text = format!(
        "{} visible, {} deferred; {} unacknowledged.\n",
        format_count(summary.visible_count, "manifest"),
        summary.deferred_count,
        format_count(node.unacknowledged_count, "write"),
    );
    if summary.deferred_count > 0 {
        text += "Run `weir deferred` to see what is missing.\n";
    }
    if damaged_count > 0 {
        let _ = writeln!(
            text,
            "Fetching {} again.",
            format_count(damaged_count, "damaged artifact")
        );
    }
    if node.digest_alarm {
        text += "Another node with the same batches shows other manifests. A reconciliation is running.\n";
    }
    text
}

fn format_hub_status(status: &HubStatus) -> String {
    let node = &status.node;
    let mut lines = vec![format!(
        "{} is {}, with {}.",
        node.name,
        format_state(node),
        format_count(node.client_count, "client")
    )];
    lines.extend(node.peers.iter().map(|peer| match peer.connected {
        true => format!(
            "  {}: connected, lag {} batches",
            peer.name, peer.lag_batch_count
        ),
        false => format!("  {}: silent for {:.0} s", peer.name, peer.silence_seconds),
    }));
    let text: String = lines
        .iter()
        .map(|line| format!("{}\n", escape_text(line)))
        .collect();
    text + &format_counts(&status.summary, node, status.damaged_count)
}
