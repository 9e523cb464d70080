//! The weir command line.
//!
//! A command turns its arguments into a request of `weir_lib::operations`, and prints the result.
//! The request runs in the leaf's daemon, which holds the store and the caches. If no daemon is
//! running, this process opens the leaf and runs the same code.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod arguments;
mod client;
mod commands;
mod daemon;
mod demo;
mod usage;

use std::ffi::OsString;
use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use serde_json::json;
use weir_console::context::{CommandContext, capture_environment};
use weir_console::output::{ErrorFormat, report_error};
use weir_console::{logging, process};
use weir_lib::ApiResult;

use crate::arguments::{Arguments, Command};

fn main() -> ExitCode {
    process::initialize_signals();
    let command_line: Vec<OsString> = std::env::args_os().collect();
    let Arguments { global, command } = match Arguments::try_parse_from(&command_line) {
        Ok(arguments) => arguments,
        Err(error) => return usage::report_usage(&error, &command_line).into(),
    };
    let exit_status = match capture_environment(&global) {
        Ok(environment) => {
            let context = CommandContext::new(&global, environment);
            let result = run_command(command, &context);
            context.warn_of_hidden_directory();
            result.unwrap_or_else(|error| context.report_error(&error))
        }
        Err(error) => report_error(&error, ErrorFormat::from_command_line(&command_line)),
    };
    logging::flush_log();
    exit_status.into()
}

/// Returns the exit status of a command that has printed its outcome, or an error that is yet to be printed.
fn run_command(command: Command, context: &CommandContext) -> ApiResult<u8> {
    match command {
        Command::Leaf(command) => commands::run_leaf_command(command, context),
        Command::Clone(arguments) => commands::clone::run_clone(arguments, context).map(|()| 0),
        Command::Daemon(command) => daemon::run_command(command, context).map(|()| 0),
        Command::Scrub { data_directory } => {
            commands::verify::run_scrub(data_directory.as_deref(), context).map(|()| 0)
        }
        Command::Verify { data_directory } => {
            commands::verify::run_verify(data_directory.as_deref(), context).map(|()| 0)
        }
        Command::Demo => demo::run_demo(context).map(|()| 0),
        Command::Admin(command) => weir_admin::run_command(command, context).map(|()| 0),
        Command::Completions { shell } => print_completions(shell, context).map(|()| 0),
    }
}

fn print_completions(shell: clap_complete::Shell, context: &CommandContext) -> ApiResult<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "weir", &mut script);
    let script = String::from_utf8_lossy(&script);
    context.print_result(&json!({ "script": script }), || script.to_string())
}
