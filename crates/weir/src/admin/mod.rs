//! Administration commands: `cluster`, `hub`, `token` and `backup`.

use clap::Subcommand;
use weir_api::ApiResult;

use crate::context::Context;

/// The administration commands. They run in the calling process.
#[derive(Debug, Subcommand)]
pub enum AdminCommand {}

/// Runs `command` and prints its result through `context`.
pub fn run_command(command: AdminCommand, _context: &Context) -> ApiResult<()> {
    match command {}
}
