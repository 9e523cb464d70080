//! Hub processes on this machine.
//!
//! A running hub holds a POSIX lock on a file beside its position file. The kernel reports the holder, so a
//! stale or reused process id is never signalled.

use std::fmt;
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr as UnixAddress, UnixListener};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::net;
use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk, kill_process};
use weir_console::process::{build_detached_command, classify_exit};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{HubConfig, IoContext};

/// The interval at which administration commands check a condition that they wait for.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a hub gets to exit after a signal.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a starting hub waits for a killed predecessor to disappear.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(3);
/// Below the kernel's ephemeral range, where an outgoing connection could take the port of a stopped hub.
const LOOPBACK_PORTS: std::ops::Range<u16> = 10_000..32_768;
const PORT_ATTEMPT_COUNT: usize = 1000;

fn get_pid_file(config: &HubConfig) -> PathBuf {
    config
        .position_file
        .with_file_name(format!("{}.pid", config.name))
}

/// Marks this process as the hub of `config`, until it exits.
pub(crate) fn lock_pid_file(config: &HubConfig) -> ApiResult<()> {
    let path = get_pid_file(config);
    let file = OpenOptions::new()
        .create(true)
        .write(true)
        .truncate(false)
        .open(&path);
    let mut file = file.with_operation(|| format!("open {}", path.display()))?;
    let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
    while let Err(error) = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
        if Instant::now() >= deadline {
            return Err(match get_lock_holder(&file) {
                Ok(Some(process)) => ApiError::new(
                    ErrorCode::AlreadyExists,
                    format!("hub {} is already running as {process}", config.name),
                ),
                _ => ApiError::from(io::Error::from(error)).with_context(path.display()),
            });
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    // The content is only for operators, so a full disk does not prevent the start.
    let _ = file
        .set_len(0)
        .and_then(|()| writeln!(file, "{}", std::process::id()));
    std::mem::forget(file);
    Ok(())
}

/// The process that holds a hub's lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HubProcess {
    Local(Pid),
    /// It has no id in this PID namespace, so it cannot be signalled.
    OtherNamespace,
}

impl HubProcess {
    pub(crate) fn get_pid(self) -> Option<Pid> {
        match self {
            Self::Local(pid) => Some(pid),
            Self::OtherNamespace => None,
        }
    }
}

impl fmt::Display for HubProcess {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Local(pid) => write!(formatter, "process {pid}"),
            Self::OtherNamespace => formatter.write_str("a process in another PID namespace"),
        }
    }
}

/// Returns the process that runs the hub of `config` on this machine.
pub(crate) fn find_hub_process(config: &HubConfig) -> ApiResult<Option<HubProcess>> {
    let path = get_pid_file(config);
    let result = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.and_then(|file| get_lock_holder(&file)),
    };
    Ok(result.with_operation(|| format!("read the lock of {}", path.display()))?)
}

fn get_lock_holder(file: &File) -> io::Result<Option<HubProcess>> {
    let lock = fcntl_getlk(file, &Flock::from(FlockType::WriteLock))?;
    Ok(lock.map(|lock| {
        lock.pid
            .map_or(HubProcess::OtherNamespace, HubProcess::Local)
    }))
}

/// A hub on this machine that a command has started or found running. It outlives the command.
pub(crate) struct LocalHub {
    config: HubConfig,
    config_path: PathBuf,
    /// `None` unless this command started it.
    child: Option<Child>,
}

impl LocalHub {
    /// Starts `weir hub` in the background unless it runs, with its output appended to a log beside `config_path`.
    pub(crate) fn start(config: HubConfig, config_path: PathBuf) -> ApiResult<Self> {
        let mut hub = Self {
            config,
            config_path,
            child: None,
        };
        hub.ensure_running()?;
        Ok(hub)
    }

    fn spawn_process(&self, log_path: &Path) -> io::Result<Child> {
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(log_path)?;
        build_detached_command()?
            .args(["hub", "--config"])
            .arg(&self.config_path)
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
    }

    /// Starts the hub once if it has no process: one that was killed holds its lock for a moment longer. After that,
    /// fails with the hub's own error if it has exited.
    pub(crate) fn ensure_running(&mut self) -> ApiResult<()> {
        let log_path = self.config_path.with_extension("log");
        let Some(child) = &mut self.child else {
            if find_hub_process(&self.config)?.is_none() {
                let child = self.spawn_process(&log_path).with_operation(|| {
                    format!("start the hub of {}", self.config_path.display())
                })?;
                self.child = Some(child);
            }
            return Ok(());
        };
        let Some(exit_status) = child.try_wait()? else {
            return Ok(());
        };
        let code = classify_exit(exit_status, ErrorCode::Io);
        let log = read_log_tail(&log_path).unwrap_or_default();
        // If the hub was killed, an error in its log is that of an earlier start.
        let logged_error = log
            .lines()
            .rev()
            .find_map(|line| line.strip_prefix("error: "));
        let cause = match logged_error {
            Some(error) if code == ErrorCode::Io => error,
            _ => "no error was logged",
        };
        Err(ApiError::new(
            code,
            format!("a hub stopped while starting ({exit_status}): {cause}"),
        )
        .with_hint(format!("see {}", log_path.display())))
    }
}

fn read_log_tail(path: &Path) -> io::Result<String> {
    const TAIL_BYTES: u64 = 4096;
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(
        file.metadata()?.len().saturating_sub(TAIL_BYTES),
    ))?;
    let mut tail = Vec::new();
    file.read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).into_owned())
}

/// Stops the hubs of `configs` that run on this machine, with SIGKILL if SIGTERM is not enough.
pub(crate) fn stop_hub_processes(configs: &[HubConfig]) -> ApiResult<()> {
    for signal in [Signal::TERM, Signal::KILL] {
        for pid in list_hub_pids(configs)? {
            // A paused process handles SIGTERM only after SIGCONT. One that has just exited needs neither.
            let _ = kill_process(pid, signal).and_then(|()| kill_process(pid, Signal::CONT));
        }
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while Instant::now() < deadline {
            if list_hub_pids(configs)?.is_empty() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    let pids: Vec<_> = list_hub_pids(configs)?
        .iter()
        .map(ToString::to_string)
        .collect();
    Err(ApiError::new(
        ErrorCode::Timeout,
        format!("the hub processes {} did not exit", pids.join(", ")),
    ))
}

/// Returns the processes of the hubs of `configs`. Fails if one cannot be signalled.
fn list_hub_pids(configs: &[HubConfig]) -> ApiResult<Vec<Pid>> {
    let mut pids = Vec::new();
    for config in configs {
        match find_hub_process(config)? {
            Some(HubProcess::Local(pid)) => pids.push(pid),
            Some(process @ HubProcess::OtherNamespace) => {
                let message = format!("cannot stop {}: it runs as {process}", config.name);
                return Err(ApiError::new(ErrorCode::InvalidState, message)
                    .with_hint("run the command in the container that started the hub"));
            }
            None => {}
        }
    }
    Ok(pids)
}

/// Returns `count` distinct loopback addresses that are free, and that no other cluster takes while this process runs.
pub fn find_free_addresses(count: usize) -> ApiResult<Vec<String>> {
    let addresses: Vec<String> = (0..PORT_ATTEMPT_COUNT)
        .map(|_| SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(LOOPBACK_PORTS))))
        .filter(|&address| reserve_address(address).is_ok())
        .map(|address| address.to_string())
        .take(count)
        .collect();
    if addresses.len() < count {
        return Err(ApiError::new(
            ErrorCode::Io,
            format!("cannot find {count} free loopback ports"),
        ));
    }
    Ok(addresses)
}

/// Keeps new clusters from choosing the loopback `port` until the result is dropped. The reservation is an abstract
/// socket name, which belongs to the network namespace, as the port does.
pub fn reserve_port(port: u16) -> io::Result<UnixListener> {
    UnixListener::bind_addr(&UnixAddress::from_abstract_name(format!(
        "weir-port-{port}"
    ))?)
}

/// Reserves `address` until this process exits, so that clusters that start together never collide.
fn reserve_address(address: SocketAddr) -> io::Result<()> {
    let reservation = reserve_port(address.port())?;
    let socket = net::socket_with(
        net::AddressFamily::INET,
        net::SocketType::STREAM,
        net::SocketFlags::CLOEXEC,
        None,
    )?;
    // Without `SO_REUSEADDR`, this also fails on the port of a hub that has just stopped.
    net::bind(&socket, &address)?;
    std::mem::forget(reservation);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_address_is_refused_to_other_clusters_but_not_to_a_hub() {
        let address = find_free_addresses(1).unwrap()[0].parse().unwrap();
        assert_eq!(
            reserve_address(address).unwrap_err().kind(),
            io::ErrorKind::AddrInUse
        );
        std::net::TcpListener::bind(address).unwrap();
    }
}
