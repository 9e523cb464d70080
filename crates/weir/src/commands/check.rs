//! `check`.

use clap::{Subcommand, ValueEnum};
use weir_console::context::CommandContext;
use weir_console::output::format_variant;
use weir_lib::ApiResult;
use weir_lib::operations::check::{CheckRecord, ListChecksRequest, SetCheckRequest};
use weir_lib::text::escape_text;
use weir_protocol::CheckState;

use crate::client::LeafClient;

#[derive(Debug, Subcommand)]
pub(crate) enum CheckCommand {
    /// Record a check's result, with a token from `token create --check NAME`
    Set {
        /// The commit that was checked; any revision is accepted
        #[arg(value_name = "ID")]
        revision: String,
        /// The name of the check
        name: String,
        /// How it ended
        state: StateArgument,
    },
    /// List the latest result of each check on a revision
    List {
        /// The revision [default: HEAD]
        #[arg(value_name = "REV")]
        revision: Option<String>,
    },
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum StateArgument {
    Passed,
    Failed,
}

/// Runs `check`.
pub(crate) fn run_check(
    command: CheckCommand,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let list = match command {
        CheckCommand::Set {
            revision,
            name,
            state,
        } => {
            let state = match state {
                StateArgument::Passed => CheckState::Passed,
                StateArgument::Failed => CheckState::Failed,
            };
            client.run(&SetCheckRequest {
                revision,
                name,
                state,
            })?
        }
        CheckCommand::List { revision } => client.run(&ListChecksRequest { revision })?,
    };
    context.print_output(&list, |list| list.checks.iter().map(format_check).collect())
}

fn format_check(check: &CheckRecord) -> String {
    format!(
        "{}  {}  {}  by {}\n",
        format_variant(check.state),
        check.time,
        check.name,
        escape_text(&check.set_by)
    )
}
