//! What a command knows about its caller, and how it prints.

use std::io::{self, IsTerminal};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;
use weir_lib::background::restart_mount_server;
use weir_lib::location::FileIdentity;
use weir_lib::{ApiError, ApiResult, Environment, ErrorCode};
use weir_worktree::mount::{find_dead_mount, find_replaced_directory, is_mounted_tree};

use crate::console::{ProcessCaller, write_stderr, write_stdout};
use crate::options::GlobalOptions;
use crate::output::{ErrorFormat, report_error, to_json_object};

/// Captures this process's environment, and applies `-C`.
pub fn capture_environment(global: &GlobalOptions) -> ApiResult<Environment> {
    let directory = global
        .working_directory
        .as_deref()
        .unwrap_or(Path::new("."));
    let working_directory = resolve_directory(directory)?;
    let author = read_variable("WEIR_AUTHOR")?.or_else(|| read_variable("USER").ok()?);
    Ok(Environment {
        working_directory,
        author: author.unwrap_or_else(|| "unknown".to_owned()),
        token: read_variable("WEIR_TOKEN")?,
        tree_caller: weir_worktree::Caller::default(),
        shows_progress: io::stderr().is_terminal(),
    })
}

/// Returns the canonical path of `directory`, and first mounts its tree again if the server has been killed.
fn resolve_directory(directory: &Path) -> ApiResult<PathBuf> {
    let build_error = |error: io::Error| {
        let (code, hint) = match error.kind() {
            io::ErrorKind::NotConnected | io::ErrorKind::ConnectionAborted => (
                ErrorCode::Unavailable,
                "the directory is in a mount whose server has ended; run `cd \"$PWD\"`, and then the command again",
            ),
            _ => (
                ErrorCode::NotFound,
                "change to an existing directory, or pass one to `-C`",
            ),
        };
        let message = format!("cannot enter directory {directory:?}: {error}");
        ApiError::new(code, message).with_hint(hint)
    };
    // The current directory has no path once any process, such as the daemon, has replaced its dead mount.
    let current_directory = std::env::current_dir().or_else(|error| {
        let path = find_replaced_directory().ok_or(error)?;
        write_stderr("the tree has been mounted again: run `cd \"$PWD\"` to enter it\n");
        Ok(path)
    });
    let (path, current_directory) = match current_directory {
        Ok(current_directory) => (current_directory.join(directory), Some(current_directory)),
        Err(_) if directory.is_absolute() => (directory.to_owned(), None),
        Err(error) => return Err(build_error(error)),
    };
    let path = PathBuf::from_iter(path.components());
    let dead_root = find_dead_mount(&path);
    if let Some(root) = dead_root {
        restart_mount_server(root)?;
    }
    // The current directory may have been in the dead mount.
    if let Some(current_directory) = current_directory
        && (dead_root.is_some() || std::env::current_dir().is_err())
    {
        std::env::set_current_dir(current_directory).map_err(build_error)?;
    }
    path.join(".").canonicalize().map_err(build_error)
}

/// Returns the variable `name` unless it is blank, without the byte order mark and line ending of a file that it
/// was read from.
fn read_variable(name: &str) -> ApiResult<Option<String>> {
    let value = std::env::var_os(name)
        .unwrap_or_default()
        .into_string()
        .map_err(|_| {
            ApiError::new(ErrorCode::Usage, format!("{name} is not valid UTF-8"))
                .with_hint("if it was read from a file, save that file as UTF-8")
        })?;
    Ok(Some(value.trim_start_matches('\u{feff}').trim().to_owned())
        .filter(|value| !value.is_empty()))
}

/// One invocation of the command line.
///
/// A command prints exactly one result, or returns an error and prints nothing on stdout.
pub struct CommandContext {
    /// Whether stdout is one JSON document.
    pub json: bool,
    operation_context: weir_lib::Context,
    is_json_array_open: AtomicBool,
}

impl CommandContext {
    /// Creates the context of a command that starts now.
    pub fn new(global: &GlobalOptions, environment: Environment) -> Self {
        let caller = Arc::new(ProcessCaller {
            working_directory: environment.working_directory.clone(),
        });
        CommandContext {
            json: global.json,
            operation_context: weir_lib::Context::new(environment, global.timeout, caller),
            is_json_array_open: AtomicBool::new(false),
        }
    }

    /// Returns a context for cleaning up, which must not fail because `--timeout` has been used up.
    pub fn with_default_timeout(&self) -> Self {
        let global = GlobalOptions {
            json: self.json,
            ..GlobalOptions::default()
        };
        CommandContext::new(&global, self.environment.clone())
    }

    /// Prints the result of an operation as [`CommandContext::print_result`] does, with sorted keys.
    pub fn print_output<T: Serialize>(
        &self,
        output: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> ApiResult<()> {
        if self.json {
            self.print_result(&to_json_object(output), String::new)
        } else {
            self.print_result(&(), || format_text(output))
        }
    }

    /// Prints the command's result: `document` with `--json`, and otherwise the text that `format_text`
    /// returns, ending with a newline unless it is empty.
    pub fn print_result(
        &self,
        document: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> ApiResult<()> {
        Ok(write_stdout(
            self.format_result(document, format_text).as_bytes(),
        )?)
    }

    /// Returns the output of [`Self::print_result`].
    pub fn format_result(
        &self,
        document: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> String {
        let mut text = if self.json {
            serde_json::to_string(document).expect("results serialize to JSON")
        } else {
            format_text()
        };
        if !text.is_empty() && !text.ends_with('\n') {
            text.push('\n');
        }
        text
    }

    /// Records that stdout holds the start of a document, up to an element of an array. An error then ends
    /// that document instead of starting a second one.
    pub fn mark_json_array_open(&self) {
        self.is_json_array_open.store(true, Ordering::Relaxed);
    }

    /// Prints `error` and returns its exit status.
    pub fn report_error(&self, error: &ApiError) -> u8 {
        let format = match (self.json, self.is_json_array_open.load(Ordering::Relaxed)) {
            (false, _) => ErrorFormat::Text,
            (true, false) => ErrorFormat::Json,
            (true, true) => ErrorFormat::JsonAfterArray,
        };
        report_error(error, format)
    }

    /// Prints a notice if a tree has been mounted over the current directory, which then shows none of its files.
    pub fn warn_of_hidden_directory(&self) {
        if is_mounted_tree(Path::new(".")).unwrap_or(false)
            && let (Ok(metadata), Ok(path)) = (std::fs::metadata("."), std::env::current_dir())
            && FileIdentity::from(metadata).is_replaced(&path)
        {
            self.print_notice(
                "the tree is mounted over the current directory: run `cd \"$PWD\"` to enter it",
            );
        }
    }

    /// Prints `message` as a line on stderr. A closed stderr does not fail the command.
    pub fn print_notice(&self, message: &str) {
        write_stderr(&format!("{message}\n"));
    }
}

impl Deref for CommandContext {
    type Target = weir_lib::Context;

    fn deref(&self) -> &weir_lib::Context {
        &self.operation_context
    }
}
