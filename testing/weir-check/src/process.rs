//! Child processes that end with their owner.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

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
