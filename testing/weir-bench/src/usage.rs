//! The CPU time, memory and I/O that a process has used.

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};

/// Returns the CPU time of the calling thread.
pub(crate) fn get_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

/// Returns the CPU time of all threads of this process.
pub(crate) fn get_process_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock)
        .try_into()
        .expect("a CPU time is not negative")
}

/// Returns the first number after `prefix` at the start of a line of `/proc/PID/FILE_NAME`. `pid` may be `self`.
pub(crate) fn read_process_field(pid: impl Display, file_name: &str, prefix: &str) -> Result<u64> {
    let path = format!("/proc/{pid}/{file_name}");
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next());
    Ok(value
        .with_context(|| format!("{path} has no {prefix}"))?
        .parse()?)
}

/// Returns the anonymous resident memory of `pid`, in whole megabytes.
pub(crate) fn read_anonymous_megabytes(pid: impl Display) -> Result<u64> {
    Ok(read_process_field(pid, "status", "RssAnon:")? * 1024 / 1_000_000)
}

/// Returns the user and system time of the process whose id is in the file `pid_path`.
pub(crate) fn read_cpu_time(pid_path: &std::path::Path) -> Result<Duration> {
    let pid = std::fs::read_to_string(pid_path)
        .with_context(|| format!("cannot read {}", pid_path.display()))?;
    let text = std::fs::read_to_string(format!("/proc/{}/stat", pid.trim()))?;
    let (_, fields) = text.rsplit_once(") ").context("a process has no name")?;
    let tick_counts = fields.split(' ').skip(11).take(2).map(str::parse::<u64>);
    // Linux reports these times in hundredths of a second.
    Ok(Duration::from_millis(
        10 * tick_counts.sum::<Result<u64, _>>()?,
    ))
}
