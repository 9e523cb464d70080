//! `push`.

use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::push::{LandingRecord, LandingReport, PushRequest};
use weir_lib::text::escape_text;

use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct PushArguments {
    /// Send the commits of removed sandboxes, which their own tokens cannot, under the token in FILE; `-` is stdin
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Use that token only for these commits [default: all]
    #[arg(value_name = "ID", requires = "token_file")]
    commits: Vec<String>,
}

/// Runs `push`.
pub(crate) fn run_push(
    arguments: PushArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = PushRequest {
        token_file: arguments.token_file.map(Into::into),
        commits: arguments.commits,
    };
    context.print_output(&client.run(&request)?, |result| {
        let text = if result.acknowledged_by.is_empty() {
            "This leaf has nothing to push.\n".to_owned()
        } else {
            format_acknowledgement(&result.acknowledged_by)
        };
        text + &format_landings(result.landing.as_ref())
    })
}

/// Returns the sentence that names the acknowledging hubs.
pub(crate) fn format_acknowledgement(hubs: &[String]) -> String {
    format!("Acknowledged by {}.\n", hubs.join(" and "))
}

/// Returns a line for each landing.
pub(crate) fn format_landings(report: Option<&LandingReport>) -> String {
    report
        .iter()
        .flat_map(|report| &report.landings)
        .map(|landing| format!("{}\n", escape_text(&format_landing(landing))))
        .collect()
}

fn format_landing(landing: &LandingRecord) -> String {
    let LandingRecord { source, branch, .. } = landing;
    let reason = landing.reason.as_deref().unwrap_or_default();
    match (landing.landing_id, landing.landed) {
        (Some(id), _) if id == *source => format!("Landed on {branch}."),
        (Some(id), _) => format!("Landed on {branch} as {id:.12}."),
        (None, Some(_)) => format!(
            "NOT landed: {source:.12} stays a fork of {branch}, because {reason}. Check it out, and run `weir land --into {branch}`."
        ),
        (None, None) => format!(
            "It is unknown whether {source:.12} has landed on {branch}: {reason}. Run `weir push` to try again."
        ),
    }
}
