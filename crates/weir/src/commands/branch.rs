//! `branch`.

use clap::Subcommand;
use weir_admin::{
    PauseArguments, PolicyArguments, ProtectionArguments, format_policy, print_pause,
};
use weir_console::context::CommandContext;
use weir_lib::operations::branch::ListBranchesRequest;
use weir_lib::operations::pause::{PauseBranchRequest, ResumeBranchRequest};
use weir_lib::text::{escape_text, format_count};
use weir_lib::{ApiResult, ProtectedBranch};

use crate::client::LeafClient;

#[derive(Debug, Subcommand)]
pub(crate) enum BranchCommand {
    /// List the protected branches, with their tips and policies
    List,
    /// Give a branch one tip that only landings move, and replace its policy; its open heads are landed
    Protect(PolicyArguments),
    /// Let a branch's name mean its newest head again
    Unprotect(ProtectionArguments),
    /// Let only this token land; it must be the administrator's, or may set a tip check of the branch
    Pause(PauseArguments),
    /// End a pause, with a token that could pause the branch
    Resume(PauseArguments),
}

/// Runs a subcommand that needs a leaf.
pub(crate) fn run_branch(
    command: BranchCommand,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let result = match command {
        BranchCommand::Pause(PauseArguments { name, .. }) => {
            client.run(&PauseBranchRequest { name })?
        }
        BranchCommand::Resume(PauseArguments { name, .. }) => {
            client.run(&ResumeBranchRequest { name })?
        }
        _ => return run_list(client, context),
    };
    print_pause(&result, context)
}

fn run_list(client: &LeafClient, context: &CommandContext) -> ApiResult<()> {
    context.print_output(&client.run(&ListBranchesRequest {})?, |list| {
        list.branches.iter().map(format_branch).collect()
    })
}

fn format_branch(branch: &ProtectedBranch) -> String {
    let tip = branch
        .tip
        .map_or_else(|| "(no tip yet)".to_owned(), |id| id.to_string());
    format!(
        "{tip}  {}  {}{}\n",
        escape_text(&branch.name),
        format_count(branch.fork_count, "fork"),
        format_policy(branch)
    )
}
