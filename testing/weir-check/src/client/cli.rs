//! Runs the `weir` binary.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::{Failure, List, Node, Response};
use crate::check::CONVERGENCE_LIMIT;
use crate::record::{Event, Recorder};

/// A command that outlasts its own `--timeout` by this much has an unbounded wait.
const HANG_TIMEOUT: Duration = Duration::from_secs(120);

/// The command line in one directory.
#[derive(Clone)]
pub(crate) struct Cli {
    pub binary: PathBuf,
    pub directory: PathBuf,
    /// The node that the commands act on.
    pub node: String,
    pub author: String,
    /// Whether commands run under bubblewrap, and see only this directory and the system's programs.
    pub is_sandboxed: bool,
}

impl Cli {
    pub(crate) fn new(binary: &Path, directory: &Path, node: &str) -> Self {
        Self {
            binary: binary.to_owned(),
            directory: directory.to_owned(),
            node: node.to_owned(),
            author: node.to_owned(),
            is_sandboxed: false,
        }
    }

    /// Builds a command without running it.
    pub(crate) fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.build_program_command(&self.binary);
        command.args(arguments).env("WEIR_AUTHOR", &self.author);
        command.env_remove("WEIR_TOKEN");
        command
    }

    /// Builds a command that runs `program` in the directory.
    pub(crate) fn build_program_command(&self, program: &Path) -> Command {
        if !self.is_sandboxed {
            let mut command = Command::new(program);
            command.current_dir(&self.directory);
            return command;
        }
        let mut command = Command::new("bwrap");
        command.args(["--unshare-all", "--die-with-parent", "--cap-drop", "ALL"]);
        command.args(["--uid", "4000", "--gid", "4000"]);
        for path in ["/usr", "/bin", "/lib", "/lib64"] {
            command.args(["--ro-bind-try", path, path]);
        }
        command.args(["--proc", "/proc", "--dev", "/dev", "--tmpfs", "/tmp"]);
        command.arg("--ro-bind").args([&self.binary, &self.binary]);
        command.arg("--bind").arg(&self.directory).arg("/task");
        command.args(["--chdir", "/task"]).arg(program);
        command
    }

    /// Runs a command with `--json`, and requires one document that agrees with the exit status.
    pub(crate) fn run_command(&self, timeout_seconds: u64, arguments: &[&str]) -> Response {
        let mut command =
            self.build_command(&["--json", "--timeout", &timeout_seconds.to_string()]);
        command
            .args(arguments)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::null());
        let mut child = command
            .spawn()
            .map_err(|error| Failure::new("spawn", error, false))?;
        let mut stdout = child.stdout.take().expect("stdout is piped");
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            let mut output = Vec::new();
            let _ = stdout.read_to_end(&mut output);
            let _ = sender.send(output);
        });
        let output = receiver.recv_timeout(Duration::from_secs(timeout_seconds) + HANG_TIMEOUT);
        if output.is_err() {
            let _ = child.kill();
        }
        let status = child
            .wait()
            .map_err(|error| Failure::new("spawn", error, false))?;
        let output =
            output.map_err(|_| Failure::new("unbounded_wait", format!("{arguments:?}"), false))?;
        let document: Value = serde_json::from_slice(&output).map_err(|error| {
            Failure::from_malformed(format!("{status}; stdout is not JSON: {error}"))
        })?;
        if status.success() && document.get("error").is_none() {
            return Ok(document);
        }
        let failure = Failure::from_document(document);
        if status.success() || failure.is_retryable != (status.code() == Some(4)) {
            return Err(Failure::from_malformed(format!(
                "{status} with {}",
                failure.document
            )));
        }
        Err(failure)
    }

    /// Runs a command as [`Self::run_command`] does, and records its failure.
    pub(crate) fn run_recorded_command(
        &self,
        recorder: &Recorder,
        timeout_seconds: u64,
        arguments: &[&str],
    ) -> Response {
        let start = recorder.get_time();
        let response = self.run_command(timeout_seconds, arguments);
        response.inspect_err(|failure| failure.record_as(recorder, start, &self.node, arguments[0]))
    }

    /// Runs `weir verify` with `options`, records the outcome, and returns whether it passed.
    pub(crate) fn verify_store(&self, recorder: &Recorder, options: &[&str]) -> bool {
        let start = recorder.get_time();
        let response = self.run_recorded_command(recorder, 60, &[&["verify"], options].concat());
        if response.is_ok() {
            recorder.record_since(
                start,
                Event::Verified {
                    node: self.node.clone(),
                },
            );
        }
        response.is_ok()
    }

    /// Repeats a command while its failure is retryable, for at most P5's limit.
    pub(crate) fn run_with_retries(&self, arguments: &[&str]) -> anyhow::Result<Value> {
        let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
        loop {
            match self.run_command(CONVERGENCE_LIMIT / 1000, arguments) {
                Ok(document) => return Ok(document),
                Err(failure) if failure.is_retryable && Instant::now() < deadline => {
                    thread::sleep(Duration::from_millis(100));
                }
                Err(failure) => anyhow::bail!("{}: {arguments:?} failed: {failure:?}", self.node),
            }
        }
    }
}

impl Node for Cli {
    fn get_name(&self) -> &str {
        &self.node
    }

    fn list_branches(&self) -> Response {
        self.run_command(1, &["branch", "list"])
    }

    fn get_page(&self, list: List, limit: usize, cursor: Option<&str>) -> Response {
        let limit = limit.to_string();
        let mut arguments = match list {
            List::Timeline => vec!["log", "--all"],
            List::Heads => vec!["leaves"],
            List::Deferred => vec!["deferred"],
        };
        arguments.extend(["--limit", &limit]);
        arguments.extend(cursor.into_iter().flat_map(|cursor| ["--cursor", cursor]));
        self.run_command(10, &arguments)
    }
}
