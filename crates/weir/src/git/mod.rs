//! `git import` and `git export`.

use clap::Subcommand;
use weir_api::ApiResult;

use crate::context::Context;
use crate::leaf::Session;

/// Subcommands of `git`.
#[derive(Debug, Subcommand)]
pub enum GitCommand {}

/// Runs `command` on the leaf of `session`, and prints its result through `context`.
pub fn run_command(command: GitCommand, _session: &Session, _context: &Context) -> ApiResult<()> {
    match command {}
}
