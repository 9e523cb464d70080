//! Runs a benchmark in a worker process, and removes everything that it started, however it ends.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{
    Pid, Signal, WaitOptions, WaitStatus, getpid, kill_process, set_child_subreaper, wait,
};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::cgroup::remove_cgroups;
use crate::usage::read_process_field;

/// Set in the worker process, to the run's temporary directory.
const DIRECTORY_VARIABLE: &str = "WEIR_BENCH_RUN_DIRECTORY";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts this program again with the same arguments, and calls `run_worker` there with a temporary directory in
/// `parent_directory`. After the worker's exit, a signal or `timeout`, it kills the worker's descendants and removes
/// their mounts, their cgroups and the directory.
pub(crate) fn run_supervised(
    parent_directory: &Path,
    timeout: Duration,
    run_worker: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        return run_worker(Path::new(&directory));
    }
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    // Hubs, daemons and mount servers detach from their parents, and so become children of this process.
    set_child_subreaper(Some(getpid()))?;
    let temporary_directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(parent_directory.canonicalize()?)?;
    let directory = temporary_directory.path();
    let worker = Command::new(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(DIRECTORY_VARIABLE, directory)
        .env("XDG_STATE_HOME", directory.join("state"))
        .spawn()?;
    let status = wait_for_worker(Pid::from_child(&worker), timeout, &is_interrupted);

    kill_descendants()?;
    unmount_below(directory)?;
    remove_cgroups(directory)?;
    remove_directory(directory)?;
    let status = status?;
    ensure!(
        status.exit_status() == Some(0),
        "the benchmark failed: {status:?}"
    );
    Ok(())
}

/// Reaps every child that exits, until `worker` does.
fn wait_for_worker(
    worker: Pid,
    timeout: Duration,
    is_interrupted: &AtomicBool,
) -> Result<WaitStatus> {
    let deadline = Instant::now() + timeout;
    loop {
        match wait(WaitOptions::NOHANG)? {
            Some((pid, status)) if pid == worker => return Ok(status),
            Some(_) => continue,
            None => std::thread::sleep(POLL_INTERVAL),
        }
        ensure!(
            !is_interrupted.load(Ordering::SeqCst),
            "a signal interrupted the benchmark"
        );
        ensure!(
            Instant::now() < deadline,
            "the benchmark did not end within {timeout:?}"
        );
    }
}

/// The children of a killed child become children of this process, and the next iteration kills them.
fn kill_descendants() -> Result<()> {
    let deadline = Instant::now() + KILL_TIMEOUT;
    loop {
        match wait(WaitOptions::NOHANG) {
            Ok(Some(_)) => continue,
            Ok(None) => {}
            Err(rustix::io::Errno::CHILD) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        for entry in fs::read_dir("/proc")? {
            if let Ok(pid) = entry?.file_name().to_string_lossy().parse()
                && read_process_field(pid, "status", "PPid:")
                    .is_ok_and(|parent| parent == u64::from(std::process::id()))
            {
                kill_process(Pid::from_raw(pid).context("a pid is 0")?, Signal::KILL)?;
            }
        }
        ensure!(
            Instant::now() < deadline,
            "a child process still runs {KILL_TIMEOUT:?} after SIGKILL"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn unmount_below(directory: &Path) -> Result<()> {
    // A mount follows the mount that contains it.
    for mount in list_mounts()?.iter().rev() {
        if mount.path.starts_with(directory) {
            unmount(&mount.path, UnmountFlags::DETACH)
                .with_context(|| format!("cannot unmount {}", mount.path.display()))?;
        }
    }
    Ok(())
}

/// One line of `/proc/self/mountinfo`.
pub(crate) struct Mount {
    /// The directory of the file system that is mounted.
    pub(crate) root: PathBuf,
    pub(crate) path: PathBuf,
    pub(crate) file_system: String,
    /// The options of the superblock.
    pub(crate) options: String,
}

pub(crate) fn list_mounts() -> Result<Vec<Mount>> {
    let parse_path =
        |field: &str| PathBuf::from(field.replace("\\040", " ").replace("\\134", "\\"));
    let parse_line = |line: &str| {
        let (mount, superblock) = line.split_once(" - ")?;
        let (mut mount, mut superblock) = (mount.split(' '), superblock.split(' '));
        Some(Mount {
            root: parse_path(mount.nth(3)?),
            path: parse_path(mount.next()?),
            file_system: superblock.next()?.to_owned(),
            options: superblock.nth(1)?.to_owned(),
        })
    };
    let text = fs::read("/proc/self/mountinfo")?;
    Ok(Vec::from_iter(
        String::from_utf8_lossy(&text)
            .lines()
            .filter_map(parse_line),
    ))
}

/// Deletes subdirectories in parallel, since one thread takes minutes for a million uncached files.
fn remove_directory(directory: &Path) -> std::io::Result<()> {
    let entries = fs::read_dir(directory)?.collect::<Result<Vec<_>, _>>()?;
    entries.into_par_iter().try_for_each(|entry| {
        if entry.file_type()?.is_dir() {
            remove_directory(&entry.path())
        } else {
            fs::remove_file(entry.path())
        }
    })?;
    fs::remove_dir(directory)
}
