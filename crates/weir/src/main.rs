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
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{ArgMatches, CommandFactory, FromArgMatches};
use serde_json::json;
use weir_console::context::{CommandContext, capture_environment};
use weir_console::output::{ErrorFormat, report_error};
use weir_console::{logging, process};
use weir_lib::ApiResult;

use crate::arguments::{Arguments, Command};

fn main() -> ExitCode {
    // SAFETY: this is the first statement.
    unsafe { weir_os::process::detach_if_requested() };
    process::initialize_signals();
    let command_line: Vec<OsString> = std::env::args_os().collect();
    let result = Arguments::command()
        .try_get_matches_from(&command_line)
        .and_then(|mut matches| {
            let path_result = check_path_arguments(&matches);
            Ok((Arguments::from_arg_matches_mut(&mut matches)?, path_result))
        });
    let (Arguments { global, command }, path_result) = match result {
        Ok(parsed) => parsed,
        Err(error) => return usage::report_usage(&error, &command_line).into(),
    };
    let exit_status = match path_result.and_then(|()| capture_environment(&global)) {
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

/// Fails if any argument that names a local path is a URL.
fn check_path_arguments(matches: &ArgMatches) -> ApiResult<()> {
    for id in matches.ids() {
        let hint = match id.as_str() {
            "client_config" => {
                "pass the client.toml that `weir cluster up` or `weir cluster init` has written"
            }
            _ => "name a local path; weir reads and writes no remote storage",
        };
        // The arguments of other types are an error here.
        let paths = matches.try_get_many::<PathBuf>(id.as_str());
        for path in paths.into_iter().flatten().flatten() {
            weir_lib::refuse_url(path, hint)?;
        }
    }
    match matches.subcommand() {
        // These two refuse it themselves, and name the git command to run.
        None | Some(("import" | "export", _)) => Ok(()),
        Some((_, matches)) => check_path_arguments(matches),
    }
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
