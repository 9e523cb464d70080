//! `checkout`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::checkout::CheckoutRequest;
use weir_lib::text::{escape_text, format_count};

use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct CheckoutArguments {
    /// An id, a unique id prefix or a branch; a full id is waited for
    #[arg(value_name = "REV", required_unless_present = "new_branch")]
    revision: Option<String>,
    /// Name the branch of the next commits
    #[arg(long, short = 'b', value_name = "NAME")]
    new_branch: Option<String>,
    /// Discard uncommitted changes
    #[arg(long, short, requires = "revision")]
    force: bool,
}

/// Runs `checkout`.
pub(crate) fn run_checkout(
    arguments: CheckoutArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = CheckoutRequest {
        revision: arguments.revision,
        new_branch: arguments.new_branch,
        force: arguments.force,
    };
    context.print_output(&client.run(&request)?, |result| {
        let branch = escape_text(&result.branch);
        match (&request.revision, result.id) {
            (Some(_), Some(id)) => {
                let files = format_count(result.changed_file_count, "file");
                format!("Checked out {id:.12} on {branch}: {files} updated.")
            }
            _ => format!("The next commit goes to {branch}."),
        }
    })
}
