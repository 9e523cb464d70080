//! Runs the `weir` binary as an agent or an operator would.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde_json::Value;

static SELECTED_PATH: OnceLock<PathBuf> = OnceLock::new();

/// The path of a `weir` binary.
#[derive(Clone, Debug)]
pub(crate) struct Weir(pub PathBuf);

impl Weir {
    /// Makes [`Weir::find`] return `path`. Only the first call has an effect.
    pub(crate) fn select(path: &Path) -> Result<()> {
        let path = path
            .canonicalize()
            .with_context(|| format!("cannot find {}", path.display()))?;
        SELECTED_PATH.get_or_init(|| path);
        Ok(())
    }

    /// Returns the selected `weir` binary, or the one in the directory of the running benchmark.
    pub(crate) fn find() -> Result<Self> {
        if let Some(path) = SELECTED_PATH.get() {
            return Ok(Self(path.clone()));
        }
        let path = std::env::current_exe()?.with_file_name("weir");
        ensure!(
            path.exists(),
            "{} does not exist; run `cargo build --release` first",
            path.display()
        );
        Ok(Self(path))
    }

    /// Returns the text that `--help` prints for `subcommand`.
    pub(crate) fn read_help(&self, subcommand: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.0);
        let output = command.args(subcommand).arg("--help").output()?;
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Runs a command with `--json` in `directory`, and returns its exit status and output.
    pub(crate) fn run_unchecked(
        &self,
        directory: &Path,
        arguments: &[impl AsRef<OsStr>],
    ) -> Result<(i32, Value)> {
        let mut command = Command::new(&self.0);
        command
            .arg("--json")
            .arg("-C")
            .arg(directory)
            .args(arguments)
            .stdin(Stdio::null());
        let output = command
            .output()
            .with_context(|| format!("cannot run {command:?}"))?;
        let document = serde_json::from_slice(&output.stdout).with_context(|| {
            format!(
                "{command:?} printed no JSON ({}): {}",
                output.status,
                String::from_utf8_lossy(&output.stderr)
            )
        })?;
        Ok((output.status.code().unwrap_or(-1), document))
    }

    /// Runs a command with `--json` in `directory`, and fails unless it succeeds.
    pub(crate) fn run(&self, directory: &Path, arguments: &[impl AsRef<OsStr>]) -> Result<Value> {
        let (status, document) = self.run_unchecked(directory, arguments)?;
        let name = arguments
            .first()
            .map(|name| name.as_ref().to_string_lossy())
            .unwrap_or_default();
        ensure!(
            status == 0,
            "weir {name} in {} exited with {status}: {document}",
            directory.display()
        );
        Ok(document)
    }
}

/// Returns the standard output of `command`, which must succeed.
pub(crate) fn read_output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command
        .output()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed ({}): {}",
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(output.stdout)
}

/// Returns a git command for `directory` that ignores the user's and the system's configuration.
pub(crate) fn build_git_command(directory: &Path) -> Command {
    let mut command = Command::new("git");
    command
        .current_dir(directory)
        .env("GIT_CONFIG_GLOBAL", "/dev/null")
        .env("GIT_CONFIG_NOSYSTEM", "1");
    command
}

/// Returns a ripgrep command that prints `PATH:NUMBER:LINE`, and that no file outside `directory` configures.
pub(crate) fn build_ripgrep_command(directory: &Path) -> Command {
    let mut command = Command::new("rg");
    command.current_dir(directory).args([
        "--no-config",
        "--no-ignore-parent",
        "--no-ignore-global",
        "--line-number",
    ]);
    command
}

/// Returns the string at `key` of a command's output.
pub(crate) fn get_text<'a>(document: &'a Value, key: &str) -> Result<&'a str> {
    document[key]
        .as_str()
        .with_context(|| format!("the output has no string {key:?}: {document}"))
}

/// Confines the calling thread, and the threads and processes that it starts from now on.
pub(crate) fn confine_to_cores(cores: impl IntoIterator<Item = usize>) -> Result<()> {
    let mut set = CpuSet::new();
    for core in cores {
        set.set(core);
    }
    Ok(sched_setaffinity(None, &set)?)
}

/// A loopback cluster that is stopped when dropped.
pub(crate) struct LocalCluster {
    weir: Weir,
    directory: PathBuf,
}

impl LocalCluster {
    /// Starts `hub_count` hubs in the existing or new `directory`.
    pub(crate) fn start(weir: &Weir, directory: &Path, hub_count: usize) -> Result<Self> {
        std::fs::create_dir_all(directory)?;
        let cluster = Self {
            weir: weir.clone(),
            directory: directory.canonicalize()?,
        };
        cluster.run_command(&["up", "--hubs", &hub_count.to_string()])?;
        Ok(cluster)
    }

    /// Returns the path of the cluster's `client.toml`.
    pub(crate) fn get_client_config(&self) -> PathBuf {
        self.directory.join("client.toml")
    }

    /// Sends SIGKILL to the hub that leads the consensus group.
    pub(crate) fn kill_leader(&self) -> Result<()> {
        let status = self.run_command(&["status"])?;
        let mut hubs = status["hubs"].as_array().into_iter().flatten();
        let leader = hubs.find(|hub| hub["name"] == status["consensus"]["leader"]);
        let pid = leader.and_then(|hub| Pid::from_raw(hub["pid"].as_i64()?.try_into().ok()?));
        let pid = pid.with_context(|| format!("no running hub leads: {status}"))?;
        Ok(kill_process(pid, Signal::KILL)?)
    }

    /// Runs `weir cluster ARGUMENTS --directory DIRECTORY`.
    pub(crate) fn run_command(&self, arguments: &[&str]) -> Result<Value> {
        self.run_admin_command(&[&["cluster"], arguments].concat())
    }

    /// Runs `weir ARGUMENTS --directory DIRECTORY`.
    pub(crate) fn run_admin_command(&self, arguments: &[&str]) -> Result<Value> {
        let directory = self.directory.to_string_lossy();
        self.weir.run(
            &self.directory,
            &[arguments, &["--directory", &directory]].concat(),
        )
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if let Err(error) = self.run_command(&["down"]) {
            eprintln!("cannot stop the cluster: {error:#}");
        }
    }
}
