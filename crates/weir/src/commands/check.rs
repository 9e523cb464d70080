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
        /// Its state
        state: StateArgument,
        /// The reason for that state
        #[arg(long, short, value_name = "TEXT", allow_hyphen_values = true)]
        message: Option<String>,
        /// Where to read more
        #[arg(long)]
        url: Option<String>,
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
    Pending,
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
            message,
            url,
        } => {
            let state = match state {
                StateArgument::Pending => CheckState::Pending,
                StateArgument::Passed => CheckState::Passed,
                StateArgument::Failed => CheckState::Failed,
            };
            client.run(&SetCheckRequest {
                revision,
                name,
                state,
                message,
                url,
            })?
        }
        CheckCommand::List { revision } => client.run(&ListChecksRequest { revision })?,
    };
    context.print_output(&list, |list| list.checks.iter().map(format_check).collect())
}

fn format_check(check: &CheckRecord) -> String {
    let mut text = format!(
        "{}  {}  {}  by {}\n",
        format_variant(check.state),
        check.time,
        check.name,
        escape_text(&check.set_by)
    );
    let lines = check.message.iter().flat_map(|message| message.lines());
    for line in lines.chain(check.url.as_deref()) {
        text += &format!("    {}\n", escape_text(line));
    }
    text
}
