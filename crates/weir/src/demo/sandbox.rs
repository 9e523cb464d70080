//! Runs `weir` commands in the demo's temporary directory, and cleans up after them.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tempfile::TempDir;
use weir_console::context::CommandContext;
use weir_console::output::PathContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};

/// The cluster's directory, inside the temporary one.
pub(crate) const CLUSTER_DIRECTORY: &str = "cluster";
/// The agents' names and directories.
pub(crate) const AGENTS: [&str; 2] = ["alice", "bob"];

/// A temporary directory with a cluster and agents. Dropping it stops their processes and deletes it.
pub(crate) struct Sandbox<'a> {
    directory: TempDir,
    context: &'a CommandContext,
    is_interrupted: Arc<AtomicBool>,
    /// What has been checked so far.
    pub checks: Vec<String>,
}

impl<'a> Sandbox<'a> {
    /// Creates the directory. From now on a signal ends the demo at its next command, so it can clean up.
    pub(crate) fn create(context: &'a CommandContext) -> ApiResult<Self> {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        let directory = TempDir::with_prefix("weir-demo-").with_path(&std::env::temp_dir())?;
        Ok(Sandbox {
            directory,
            context,
            is_interrupted,
            checks: Vec::new(),
        })
    }

    /// Returns the temporary directory.
    pub(crate) fn get_root(&self) -> &Path {
        self.directory.path()
    }

    /// Prints a line of the narration, unless the output is JSON. A closed stdout must not skip the cleanup.
    pub(crate) fn print_line(&self, line: &str) {
        use std::io::Write;
        if !self.context.json {
            let _ = writeln!(std::io::stdout(), "{line}");
        }
    }

    /// Shows and runs a command that must succeed, and returns its JSON document and its duration.
    pub(crate) fn run_shown(
        &self,
        directory: &str,
        arguments: &[&str],
    ) -> ApiResult<(Value, Duration)> {
        self.show_command(directory, arguments);
        let start_time = Instant::now();
        Ok((self.run(directory, arguments)?, start_time.elapsed()))
    }

    /// Prints a command as a user would type it, with full ids abbreviated.
    pub(crate) fn show_command(&self, directory: &str, arguments: &[&str]) {
        let format_argument = |argument: &&str| match argument.parse::<weir_format::Id>() {
            Ok(id) => format!("{id:.12}..."),
            Err(_) if argument.contains(' ') => format!("{argument:?}"),
            Err(_) => argument.to_string(),
        };
        let words: Vec<String> = arguments.iter().map(format_argument).collect();
        self.print_line(&format!("   {directory}$ weir {}", words.join(" ")));
    }

    /// Runs a command in `directory`, which is also the author, and returns its JSON document or its error.
    pub(crate) fn run(&self, directory: &str, arguments: &[&str]) -> ApiResult<Value> {
        if self.is_interrupted.load(Ordering::Relaxed) {
            return Err(ApiError::new(
                ErrorCode::Unavailable,
                "the demo was interrupted",
            ));
        }
        self.run_process(directory, arguments)
    }

    fn run_process(&self, directory: &str, arguments: &[&str]) -> ApiResult<Value> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("--json")
            .args(arguments)
            .current_dir(self.get_root().join(directory))
            .stdin(Stdio::null());
        let output = command
            .env("WEIR_AUTHOR", directory)
            .env_remove("WEIR_TOKEN")
            .output()?;
        let mut document: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        if output.status.success() {
            return Ok(document);
        }
        let error = serde_json::from_value(document["error"].take())
            .unwrap_or_else(|_| ApiError::new(ErrorCode::Internal, output.status.to_string()));
        Err(error.with_context(format!("`weir {}`", arguments.join(" "))))
    }

    /// Writes a file below the temporary directory.
    pub(crate) fn write_file(&self, path: &str, content: &str) -> ApiResult<()> {
        let path = self.get_root().join(path);
        fs::write(&path, content).with_path(&path)
    }

    /// Returns whether the file at `path` has `expected_content`.
    pub(crate) fn has_file(&self, path: &str, expected_content: &str) -> bool {
        fs::read_to_string(self.get_root().join(path))
            .is_ok_and(|content| content == expected_content)
    }

    /// Prints and records `description` if `condition` holds, and fails the demo if it does not.
    pub(crate) fn check(&mut self, condition: bool, description: String) -> ApiResult<()> {
        if !condition {
            return Err(ApiError::new(
                ErrorCode::VerificationFailed,
                format!("a check failed: {description}"),
            ));
        }
        self.print_line(&format!("   ok: {description}"));
        self.checks.push(description);
        Ok(())
    }

    /// Polls `condition` until it holds or the timeout passes, and returns whether it held.
    pub(crate) fn wait_until(
        &self,
        mut condition: impl FnMut() -> ApiResult<bool>,
    ) -> ApiResult<bool> {
        let deadline = Instant::now() + self.context.get_timeout();
        while Instant::now() < deadline {
            if condition()? {
                return Ok(true);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(false)
    }
}

impl Drop for Sandbox<'_> {
    fn drop(&mut self) {
        // These fail only for what the demo did not get to create.
        for agent in AGENTS {
            let _ = self.run_process(agent, &["daemon", "stop"]);
        }
        let _ = self.run_process("", &["cluster", "down", "--directory", CLUSTER_DIRECTORY]);
    }
}
