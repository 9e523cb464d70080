//! `merge`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::merge::{AbortMergeRequest, MergeRequest, MergeResult};
use weir_lib::text::format_count;

use super::commit::format_commit;
use super::options::{LandOptions, MessageOption};
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct MergeArguments {
    /// Ids, unique id prefixes or branches; a full id is waited for
    #[arg(value_name = "REV", required_unless_present_any = ["all_heads", "abort"])]
    revisions: Vec<String>,
    /// Merge every open head of the current branch; of a protected branch, only its tip
    #[arg(long)]
    all_heads: bool,
    #[command(flatten)]
    message: MessageOption,
    /// Leave the result in the working tree for `commit`
    #[arg(long, conflicts_with_all = ["message", "land"])]
    no_commit: bool,
    /// Wait until two hubs have acknowledged the merge, and land it if its branch is protected
    #[arg(long, conflicts_with = "no_commit")]
    push: bool,
    #[command(flatten)]
    landing: LandOptions,
    /// Abandon the merge in progress and restore the files that it changed
    #[arg(long, conflicts_with_all = ["revisions", "all_heads", "message", "no_commit", "push", "land"])]
    abort: bool,
}

/// Runs `merge`.
pub(crate) fn run_merge(
    arguments: MergeArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    if arguments.abort {
        return context.print_output(&client.run(&AbortMergeRequest {})?, |result| {
            let files = format_count(result.changed_file_count, "file");
            format!("Aborted the merge: {files} restored.")
        });
    }
    let request = MergeRequest {
        revisions: arguments.revisions,
        all_heads: arguments.all_heads,
        message: arguments.message.join_paragraphs(),
        no_commit: arguments.no_commit,
        push: arguments.push,
        land: arguments.landing.land,
        into: arguments.landing.into,
    };
    context.print_output(&client.run(&request)?, format_merge)
}

fn format_merge(result: &MergeResult) -> String {
    match result {
        MergeResult::Committed {
            commit,
            already_merged: true,
        } => format_commit("Already merged in", commit),
        MergeResult::Committed { commit, .. } => format_commit("Merged as", commit),
        MergeResult::Uncommitted(result) => {
            let files = format_count(result.changed_file_count, "file");
            format!("Merged {files}. Run `weir commit` to record the merge.")
        }
    }
}
