//! A working tree and the agent that uses it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use super::{CommandExt, Outcome, Signal};
use super::{
    build_command, get_string, is_process_in, is_process_running, send_signal, wait_until,
};

/// Runs commands in one working tree. Dropping it unmounts the tree, and kills the leaf's daemon, if this directory has one.
pub struct Agent {
    pub directory: PathBuf,
    author: String,
}

impl Agent {
    /// Wraps `directory`, which `clone` or `worktree add` creates.
    pub fn new(directory: PathBuf, author: &str) -> Self {
        Agent {
            directory,
            author: author.to_owned(),
        }
    }

    /// Builds `weir ARGUMENTS`, run in the working tree.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(arguments);
        command
            .current_dir(&self.directory)
            .env("WEIR_AUTHOR", &self.author);
        command
    }

    /// Runs `weir ARGUMENTS`, which may fail.
    pub fn run(&self, arguments: &[&str]) -> Outcome {
        self.build_command(arguments).run()
    }

    /// Runs `weir --json ARGUMENTS`, which may fail.
    pub fn try_json(&self, arguments: &[&str]) -> Outcome {
        self.build_command(&["--json"]).args(arguments).run()
    }

    /// Runs `weir --json ARGUMENTS`, asserts success and returns the document.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        self.try_json(arguments).expect_json()
    }

    /// Commits every change, waits for the acknowledgement and returns the id.
    #[track_caller]
    pub fn commit_and_push(&self, message: &str) -> String {
        get_string(&self.run_json(&["commit", "-m", message, "--push"]), "id")
    }

    /// Writes a file of the working tree, creating its parent directories.
    pub fn write_file(&self, path: impl AsRef<Path>, content: impl AsRef<[u8]>) {
        let path = self.directory.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    /// Reads a text file of the working tree.
    #[track_caller]
    pub fn read_file(&self, path: impl AsRef<Path>) -> String {
        fs::read_to_string(self.directory.join(path)).unwrap()
    }

    /// Returns the process id of the leaf's daemon, if one is running.
    pub fn get_daemon_pid(&self) -> Option<u32> {
        let pid = fs::read_to_string(self.directory.join(".weir/daemon.pid"))
            .ok()?
            .trim()
            .parse()
            .ok()?;
        is_process_in(pid, &self.directory).then_some(pid)
    }

    /// Kills the leaf's daemon with SIGKILL, if one is running, and returns when it has exited.
    pub fn kill_daemon(&self) {
        if let Some(pid) = self.get_daemon_pid() {
            send_signal(pid, Signal::KILL);
            wait_until("the daemon has exited", || !is_process_running(pid));
            let _ = fs::remove_file(self.directory.join(".weir/daemon.pid"));
        }
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        if self.directory.join(".weir/mount").exists() {
            self.run(&["worktree", "unmount"]);
        }
        self.kill_daemon();
    }
}
