//! `reclone`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::reclone::{LostCommit, RecloneRequest};
use weir_lib::text::{escape_text, format_count};

use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct RecloneArguments {
    /// Delete the commits of removed sandboxes that no hub has
    #[arg(long)]
    discard_removed: bool,
}

/// Runs `reclone`.
pub(crate) fn run_reclone(
    arguments: RecloneArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = RecloneRequest {
        discard_removed: arguments.discard_removed,
    };
    context.print_output(&client.reclone_leaf(request)?, |result| {
        let summary = format!(
            "Freed {} MB. The new store has {} in {} MB.",
            result.freed_bytes / 1_000_000,
            format_count(result.visible_count, "manifest"),
            result.store_bytes.div_ceil(1_000_000)
        );
        summary + &String::from_iter(result.lost_commits.iter().map(format_lost_commit))
    })
}

fn format_lost_commit(commit: &LostCommit) -> String {
    let id = commit.id;
    let Some(root) = &commit.tree else {
        return format!("\nThe commit {id:.12} is lost.");
    };
    let root = escape_text(&root.to_string_lossy()).into_owned();
    if commit.checked_out {
        format!(
            "\nThe tree {root} has lost its commit {id:.12}. There, run `weir checkout main --force`, which saves \
             the files that differ, and commit those again."
        )
    } else {
        format!("\nThe commit {id:.12}, which the tree {root} was to land or merge, is lost.")
    }
}
