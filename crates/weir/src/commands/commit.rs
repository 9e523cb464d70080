//! `commit`.

use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::CommitResult;
use weir_lib::operations::commit::{CommitRequest, PreviewCommitRequest};
use weir_lib::text::{escape_text, format_count};

use super::hooks::run_commit_hooks;
use super::options::{LandOptions, MessageOption, unescape_arguments};
use super::push::{format_acknowledgement, format_landings};
use super::status::format_changes;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct CommitArguments {
    #[command(flatten)]
    message: MessageOption,
    /// Commit on this branch, and stay on it
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// Wait until two hubs have acknowledged the commit, and land it if its branch is protected or it resolves a `land`
    #[arg(long)]
    push: bool,
    #[command(flatten)]
    landing: LandOptions,
    /// List what would be committed, and store nothing
    #[arg(long, conflicts_with_all = ["push", "land"])]
    dry_run: bool,
    /// Do not run git's hooks
    #[arg(long)]
    no_verify: bool,
    /// Take this file even if it is ignored or seems to hold credentials. May be repeated
    #[arg(long = "allow", value_name = "PATH")]
    allowed_paths: Vec<PathBuf>,
    /// Commit only these files or directories
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
}

/// Runs `commit`.
pub(crate) fn run_commit(
    arguments: CommitArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let mut request = CommitRequest {
        message: arguments.message.join_paragraphs(),
        branch: arguments.branch,
        push: arguments.push,
        land: arguments.landing.land,
        into: arguments.landing.into,
        paths: unescape_arguments(&arguments.paths),
        allowed_paths: unescape_arguments(&arguments.allowed_paths),
        // `Caller::runs_hooks` says so instead, since a daemon of 0.5.0 refuses this parameter.
        no_verify: false,
    };
    if arguments.dry_run {
        let preview = client.run(&PreviewCommitRequest(request))?;
        return context.print_output(&preview, |preview| format_changes(&preview.changes));
    }
    if !arguments.no_verify {
        run_commit_hooks(&mut request, client)?;
    }
    context.print_output(&client.run(&request)?, |result| {
        format_commit("Committed", result)
    })
}

/// Returns the text of a committing command, which starts with `verb`.
pub(crate) fn format_commit(verb: &str, result: &CommitResult) -> String {
    let files = format_count(result.changed_file_count, "file");
    let branch = escape_text(&result.branch);
    let mut text = format!("{verb} {} on {branch}: {files} changed.\n", result.id);
    if let Some(hubs) = &result.acknowledged_by {
        text += &format_acknowledgement(hubs);
    }
    text + &format_landings(result.landing.as_ref())
}
