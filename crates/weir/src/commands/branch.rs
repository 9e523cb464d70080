//! `branch`.

use clap::Subcommand;
use weir_admin::{PolicyArguments, ProtectionArguments, format_policy};
use weir_console::context::CommandContext;
use weir_lib::operations::branch::ListBranchesRequest;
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
}

/// Runs `branch list`.
pub(crate) fn run_list(client: &LeafClient, context: &CommandContext) -> ApiResult<()> {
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
        format_policy(&branch.allowed_tokens, &branch.required_checks)
    )
}
