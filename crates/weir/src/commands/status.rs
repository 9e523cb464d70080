//! `status`.

use std::fmt::Write;

use weir_console::context::CommandContext;
use weir_console::output::format_variant;
use weir_lib::operations::status::{
    ChangeRecord, ConnectionStatus, HubStatusRequest, StatusRequest, StatusResult, format_conflicts,
};
use weir_lib::text::{escape_text, format_count};
use weir_lib::{ApiResult, HubStatus, VisibleSummary};
use weir_sync::NodeState;

use super::options::HubOption;
use crate::client::LeafClient;

/// Runs `status`.
pub(crate) fn run_status(
    arguments: HubOption,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    if let Some(hub) = arguments.hub_name {
        let status = client.run(&HubStatusRequest { hub })?;
        return context.print_result(&status, || format_hub_status(&status));
    }
    context.print_output(&client.run(&StatusRequest {})?, |status| {
        let counts = format_counts(
            &status.summary,
            status.unacknowledged_count,
            status.damaged_count,
            status.connection.digest_alarm,
        );
        format!(
            "{}{}\n{counts}",
            format_tree_status(status),
            escape_text(&format_connection(&status.connection))
        )
    })
}

/// Returns an indented line for each change.
pub(crate) fn format_changes(changes: &[ChangeRecord]) -> String {
    let format_line =
        |change: &ChangeRecord| format!("  {:8}  {}\n", change.kind, escape_text(&change.path));
    changes.iter().map(format_line).collect()
}

fn format_tree_status(status: &StatusResult) -> String {
    let changes = &status.changes;
    let position = status.id.map_or_else(
        || "with no commit checked out".to_owned(),
        |id| format!("at {id:.12}"),
    );
    let mut text = if status.detached {
        format!("On no branch, {position}: git has detached HEAD.\n")
    } else {
        format!("On {}, {position}.\n", escape_text(&status.branch))
    };
    for commit in &status.unlanded {
        let _ = writeln!(
            text,
            "{:.12} has not landed, so it is not in {}. `weir push` lands it.",
            commit.id,
            escape_text(&commit.branch)
        );
    }
    if status.merge_parents.is_some() {
        text +=
            "A merge is in progress. Finish it with `weir commit`, or run `weir merge --abort`.\n";
    }
    if !status.unresolved_conflicts.is_empty() {
        let _ = write!(
            text,
            "Unresolved conflicts:\n{}",
            format_conflicts(&status.unresolved_conflicts)
        );
    }
    text + if changes.is_empty() {
        "No uncommitted changes.\n"
    } else {
        "Uncommitted changes:\n"
    } + &format_changes(changes)
}

fn format_connection(node: &ConnectionStatus) -> String {
    if node.state == NodeState::Recovering {
        return "This leaf's store is damaged, so its counts are incomplete, and it answers only reads by id. Run `weir reclone`.".to_owned();
    }
    if node.daemon_pid.is_none() {
        return "No daemon is running, so nothing syncs by itself. Run `weir daemon start`."
            .to_owned();
    }
    match (&node.hub, node.state) {
        (Some(hub), NodeState::Serving) if node.uses_relay => {
            format!("Following a relay, and pushing to {hub}.")
        }
        (None, NodeState::Serving) => "Following a relay.".to_owned(),
        (Some(hub), NodeState::Serving) => format!("Connected to {hub}."),
        _ => format!(
            "This leaf is {}.",
            format_state(node.state, node.state_age_seconds, node.detail.as_deref())
        ),
    }
}

fn format_state(state: NodeState, age_seconds: f64, detail: Option<&str>) -> String {
    let state = format_variant(state).replace('_', " ");
    let detail = detail.map(|detail| format!(": {}", detail.trim_end_matches('.')));
    format!(
        "{state} (for {:.0} s){}",
        age_seconds,
        detail.unwrap_or_default()
    )
}

fn format_counts(
    summary: &VisibleSummary,
    unacknowledged_count: u64,
    damaged_count: u64,
    digest_alarm: bool,
) -> String {
    let mut text = format!(
        "{} visible, {} deferred; {} unacknowledged.\n",
        format_count(summary.visible_count, "manifest"),
        summary.deferred_count,
        format_count(unacknowledged_count, "write"),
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
    if digest_alarm {
        text += "Another node keeps showing other manifests. A reconciliation is running.\n";
    }
    text
}

fn format_hub_status(status: &HubStatus) -> String {
    let node = &status.node;
    let mut lines = vec![format!(
        "{} is {}, with {}.",
        node.name,
        format_state(node.state, node.state_age_seconds, node.detail.as_deref()),
        format_count(node.client_count, "client")
    )];
    lines.extend(node.peers.iter().map(|peer| {
        if peer.connected {
            format!(
                "  {}: connected, lag {} batches",
                peer.name, peer.lag_batch_count
            )
        } else {
            format!("  {}: silent for {:.0} s", peer.name, peer.silence_seconds)
        }
    }));
    let text: String = lines
        .iter()
        .map(|line| format!("{}\n", escape_text(line)))
        .collect();
    text + &weir_console::output::format_busiest_tokens(&node.busiest_tokens)
        + &format_counts(
            &status.summary,
            node.unacknowledged_count,
            status.damaged_count,
            node.digest_alarm,
        )
}
