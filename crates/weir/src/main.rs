//! The weir command line.
#![allow(dead_code)]

mod admin;
mod arguments;
mod context;
mod git;
mod leaf;
mod output;
mod process;
mod progress;

use std::ffi::OsString;
use std::process::ExitCode;
use std::sync::Arc;

use clap::{CommandFactory, Parser};
use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode};

use crate::arguments::{Arguments, Command};
use crate::context::{Context, Environment, ProcessConsole};
use crate::output::report_outcome;

fn main() -> ExitCode {
    let command_line: Vec<OsString> = std::env::args_os().collect();
    let exit_status = match Arguments::try_parse_from(&command_line) {
        Ok(arguments) => {
            let json = arguments.global.json;
            run_command(arguments).unwrap_or_else(|error| report_outcome(Err(error), json, &ProcessConsole))
        }
        Err(error) => report_usage(&error, &command_line),
    };
    ExitCode::from(exit_status)
}

/// Returns the exit status of a command that has printed its outcome.
fn run_command(arguments: Arguments) -> ApiResult<u8> {
    let environment = Environment::capture(&arguments.global)?;
    let context = Context::new(&arguments.global, environment, Arc::new(ProcessConsole));
    match arguments.command {
        Command::Admin(command) => admin::run_command(command, &context)?,
        Command::Completions { shell } => print_completions(shell, &context)?,
        Command::Demo | Command::Clone(_) | Command::Leaf(_) | Command::Daemon(_) => todo!(),
    }
    Ok(0)
}

fn print_completions(shell: clap_complete::Shell, context: &Context) -> ApiResult<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "weir", &mut script);
    let script = String::from_utf8_lossy(&script);
    context.print_result(&json!({ "script": script }), || script.to_string())
}

/// Prints help, the version or a usage error. A usage error is a JSON document if `--json` was given.
fn report_usage(error: &clap::Error, command_line: &[OsString]) -> u8 {
    let json =
        command_line.iter().take_while(|argument| *argument != "--").any(|argument| argument == "--json");
    if !(json && error.use_stderr()) {
        let _ = error.print();
        return if error.use_stderr() { ErrorCode::Usage.get_exit_status() } else { 0 };
    }
    let text = error.render().to_string();
    let summary = text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ");
    let message = summary.split_whitespace().collect::<Vec<_>>().join(" ");
    let error = ApiError::new(ErrorCode::Usage, message).with_hint("run `weir help COMMAND` for its options");
    report_outcome(Err(error), true, &ProcessConsole)
}
