//! Running the binary and checking what it printed.

use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Builds a `weir` command that inherits none of the user's weir settings.
pub fn build_command(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_weir"));
    command
        .args(arguments)
        .env("WEIR_AUTHOR", "tester")
        .env(
            "XDG_STATE_HOME",
            std::env::temp_dir().join("weir-test-state"),
        )
        .env_remove("WEIR_TOKEN")
        .stdin(Stdio::null());
    command
}

/// Runs git in `directory`, which is created if it is absent. Asserts success and returns stdout.
pub fn run_git(directory: &Path, arguments: &[&str], input: &[u8]) -> String {
    std::fs::create_dir_all(directory).unwrap();
    let mut command = Command::new("git");
    command
        .current_dir(directory)
        .args(arguments)
        .env("GIT_CONFIG_GLOBAL", "/dev/null");
    command.run_with_input(input).expect_success()
}

/// Writes an executable file and its parent directories. A descriptor of this process could be inherited by a child of
/// another test, and make the file's start fail with `ETXTBSY`, so another process writes it.
#[track_caller]
pub fn write_executable(path: &Path, content: &str) {
    let mut command = Command::new("sh");
    command.args([
        "-c",
        r#"mkdir -p "${0%/*}" && cat > "$0" && chmod 755 "$0""#,
    ]);
    command
        .arg(path)
        .run_with_input(content.as_bytes())
        .expect_success();
}

/// Runs a command to its end.
pub trait CommandExt {
    /// Runs the command with an empty stdin.
    fn run(&mut self) -> Outcome;
    /// Runs the command with `input` on stdin.
    fn run_with_input(&mut self, input: &[u8]) -> Outcome;
}

impl CommandExt for Command {
    fn run(&mut self) -> Outcome {
        let output = self.output().expect("the command starts");
        Outcome::new(self, output)
    }

    fn run_with_input(&mut self, input: &[u8]) -> Outcome {
        let mut child = self
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut stdin = child.stdin.take().unwrap();
        let output = std::thread::scope(|scope| {
            // The command may fail before it has read all of its input.
            scope.spawn(move || stdin.write_all(input).ok());
            child.wait_with_output().unwrap()
        });
        Outcome::new(self, output)
    }
}

/// What a finished command returned.
pub struct Outcome {
    /// `None` if a signal ended it.
    pub exit_status: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
    command_line: String,
}

impl Outcome {
    fn new(command: &Command, output: Output) -> Self {
        Outcome {
            exit_status: output.status.code(),
            stdout: output.stdout,
            stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
            command_line: format!("{:?}", command.get_args().collect::<Vec<_>>()),
        }
    }

    /// Returns stdout as text.
    pub fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.stdout).into_owned()
    }

    /// Parses stdout as exactly one JSON document, whatever the exit status.
    #[track_caller]
    pub fn parse_json(&self) -> Value {
        match serde_json::from_slice(&self.stdout) {
            Ok(document) => document,
            Err(error) => panic!("stdout is not one JSON document: {error}\n{self:?}"),
        }
    }

    /// Asserts exit status 0 and returns stdout as text.
    #[track_caller]
    pub fn expect_success(&self) -> String {
        assert_eq!(self.exit_status, Some(0), "{self:?}");
        self.get_text()
    }

    /// Asserts exit status 0 and returns the JSON document.
    #[track_caller]
    pub fn expect_json(&self) -> Value {
        self.expect_success();
        self.parse_json()
    }

    /// Asserts the exit status and the JSON error's code, and returns the error object.
    #[track_caller]
    pub fn expect_error(&self, expected_exit_status: i32, expected_code: &str) -> Value {
        assert_eq!(self.exit_status, Some(expected_exit_status), "{self:?}");
        let error = self.parse_json()["error"].take();
        assert_eq!(error["code"], expected_code, "{self:?}");
        error
    }
}

impl std::fmt::Debug for Outcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Outcome {
            command_line,
            exit_status,
            stderr,
            ..
        } = self;
        write!(
            formatter,
            "weir {command_line}: exit {exit_status:?}\nstdout: {}\nstderr: {stderr}",
            self.get_text()
        )
    }
}

/// Sends `signal` to a process that a fixture started. A process that has exited is ignored.
pub fn send_signal(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid as i32).expect("pid is positive"), signal);
}

/// Returns whether an argument of the process `pid` starts with the path `directory`. A recorded process id may
/// have been reused, so a fixture checks this before it kills one.
pub fn is_process_in(pid: u32, directory: &Path) -> bool {
    let directory = directory
        .canonicalize()
        .unwrap_or_else(|_| directory.to_owned());
    let command_line = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    command_line.split(|byte| *byte == 0).any(|argument| {
        let path = Path::new(OsStr::from_bytes(argument));
        path.is_absolute()
            && path
                .canonicalize()
                .as_deref()
                .unwrap_or(path)
                .starts_with(&directory)
    })
}

/// Returns whether any thread of `pid` still runs. A zombie holds no lock or port, so it counts as exited.
pub fn is_process_running(pid: u32) -> bool {
    let Ok(threads) = std::fs::read_dir(format!("/proc/{pid}/task")) else {
        return false;
    };
    threads.flatten().any(|thread| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.rsplit_once(") ")
            .is_some_and(|(_, fields)| !fields.starts_with(['Z', 'X']))
    })
}
