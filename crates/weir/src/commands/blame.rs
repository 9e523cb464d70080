//! `blame`.

use std::fmt::Write;
use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::operations::blame::BlameRequest;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, BlameResult};

use super::options::unescape_argument;
use crate::client::LeafClient;

const AUTHOR_WIDTH: usize = 18;

#[derive(Debug, Args)]
pub(crate) struct BlameArguments {
    /// The file
    #[arg(value_name = "PATH")]
    path: PathBuf,
    /// The revision that has the file [default: the checked-out revision]
    #[arg(value_name = "REV")]
    revision: Option<String>,
}

/// Runs `blame`.
pub(crate) fn run_blame(
    arguments: BlameArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = BlameRequest {
        path: unescape_argument(&arguments.path),
        revision: arguments.revision,
    };
    context.print_output(&client.run(&request)?, format_lines)
}

fn format_lines(result: &BlameResult) -> String {
    let number_width = result.lines.len().to_string().len();
    let mut text = String::new();
    for (number, line) in (1..).zip(&result.lines) {
        let author = escape_text(line.author.split(" <").next().unwrap_or_default());
        let date = line.time.strftime("%Y-%m-%d");
        let _ = writeln!(
            text,
            "{:.12} ({author:AUTHOR_WIDTH$.AUTHOR_WIDTH$} {date} {number:number_width$}) {}",
            line.id, line.text
        );
    }
    text
}
