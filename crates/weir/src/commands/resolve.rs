//! `resolve`.

use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::resolve::ResolveRequest;
use weir_lib::operations::status::format_conflicts;
use weir_lib::text::format_count;

use super::options::unescape_arguments;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct ResolveArguments {
    /// Conflicted files to commit as they are. A directory stands for its conflicts without markers
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
}

/// Runs `resolve`.
pub(crate) fn run_resolve(
    arguments: ResolveArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = ResolveRequest {
        paths: unescape_arguments(&arguments.paths),
    };
    context.print_output(&client.run(&request)?, |result| {
        let count = format_count(result.resolved_paths.len(), "conflict");
        if result.unresolved_conflicts.is_empty() {
            return format!("Resolved {count}. Finish the merge with `weir commit`.");
        }
        format!(
            "Resolved {count}. Still unresolved:\n{}",
            format_conflicts(&result.unresolved_conflicts)
        )
    })
}
