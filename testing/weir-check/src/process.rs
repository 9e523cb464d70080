//! The processes that a run starts, pauses and kills.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};

/// How often the stacks of a killed process that has not ended are printed.
const SLOW_EXIT_INTERVAL: Duration = Duration::from_secs(10);

/// A hub or a leaf's daemon. Dropping it sends SIGKILL.
pub(crate) struct Process(Child);

impl Process {
    /// Starts `command`, appending its output to `log_path`.
    pub(crate) fn spawn(command: &mut Command, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path)?;
        let child = command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        Ok(Self(
            child.with_context(|| format!("cannot start {command:?}"))?,
        ))
    }

    /// Sends a signal. The pid cannot have been reused, because only the end of `self` reaps the child.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Sends SIGTERM, and requires exit status 0 within `timeout`.
    pub(crate) fn terminate(mut self, timeout: Duration) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(status) = self.0.try_wait()? {
                ensure!(
                    status.success(),
                    "the process ended with {status} after SIGTERM"
                );
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "the process still runs {timeout:?} after SIGTERM"
            );
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A daemon or a mount's server that a command of this run has started.
pub(crate) struct DetachedProcess(OwnedFd, i32);

impl DetachedProcess {
    /// Opens the process whose id is in `pid_path`. That id may have been reused, so the process must also have a file
    /// open below the parent of `leaf_directory`, which is the run's directory.
    pub(crate) fn find(pid_path: &Path, leaf_directory: &Path) -> Option<Self> {
        let pid = fs::read_to_string(pid_path).ok()?.trim().parse().ok()?;
        let descriptor = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        let run_directory = leaf_directory.parent()?;
        let entries = fs::read_dir(format!("/proc/{pid}/fd")).ok()?;
        let mut paths = entries.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        (paths.any(|path| path.starts_with(run_directory))).then_some(Self(descriptor, pid))
    }

    /// Sends a signal.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(pidfd_send_signal(&self.0, signal)?)
    }

    /// Sends SIGKILL, and waits until the process has ended.
    pub(crate) fn kill(self) -> Result<()> {
        // It may have ended by itself.
        let _ = self.send_signal(Signal::KILL);
        let timeout = Timespec::try_from(SLOW_EXIT_INTERVAL)?;
        while retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&timeout)))?
            == 0
        {
            print_kernel_stacks(self.1);
        }
        Ok(())
    }
}

/// Shows where the threads of the killed process `pid` wait. Only root may read that.
fn print_kernel_stacks(pid: i32) {
    let threads = fs::read_dir(format!("/proc/{pid}/task"));
    for thread in threads.into_iter().flatten().flatten() {
        let stack = fs::read_to_string(thread.path().join("stack")).unwrap_or_default();
        if !stack.is_empty() {
            eprintln!("killed thread {:?} has not ended:\n{stack}", thread.path());
        }
    }
}
