//! Hub processes on this machine.
//!
//! A running hub holds a POSIX lock on a file beside its position file. The kernel reports the holder, so a
//! stale or reused process id is never signalled.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::net;
use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk, kill_process};
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_node::{HubConfig, IoContext};

use crate::process::{build_detached_command, classify_exit};

/// The interval at which administration commands check a condition that they wait for.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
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
pub fn lock_pid_file(config: &HubConfig) -> ApiResult<()> {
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
                Some(pid) => ApiError::new(
                    ErrorCode::AlreadyExists,
                    format!("hub {} is already running as process {pid}", config.name),
                ),
                None => ApiError::from(io::Error::from(error)).with_context(path.display()),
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

/// Returns the process that runs the hub of `config` on this machine.
pub fn find_hub_process(config: &HubConfig) -> Option<Pid> {
    get_lock_holder(&File::open(get_pid_file(config)).ok()?)
}

fn get_lock_holder(file: &File) -> Option<Pid> {
    fcntl_getlk(file, &Flock::from(FlockType::WriteLock))
        .ok()??
        .pid
}

/// A hub that this command started. It outlives the command.
pub struct SpawnedHub {
    child: Child,
    log_path: PathBuf,
}

impl SpawnedHub {
    /// Starts `weir hub` in the background, with its output appended to a log beside `config_path`.
    pub fn spawn(config_path: &Path) -> ApiResult<Self> {
        let log_path = config_path.with_extension("log");
        let spawn = || {
            let log = OpenOptions::new()
                .create(true)
                .append(true)
                .open(&log_path)?;
            build_detached_command()?
                .args(["hub".as_ref(), "--config".as_ref(), config_path])
                .stdout(log.try_clone()?)
                .stderr(log)
                .spawn()
        };
        let child =
            spawn().with_operation(|| format!("start the hub of {}", config_path.display()))?;
        Ok(Self { child, log_path })
    }

    /// Fails with the hub's own error if it has exited.
    pub fn check_running(&mut self) -> ApiResult<()> {
        let Some(exit_status) = self.child.try_wait()? else {
            return Ok(());
        };
        let code = classify_exit(exit_status, ErrorCode::Io);
        let log = read_log_tail(&self.log_path).unwrap_or_default();
        // If the hub was killed, an error in its log is that of an earlier start.
        let logged_error = log
            .lines()
            .rev()
            .find_map(|line| line.strip_prefix("error: "))
            .filter(|_| code == ErrorCode::Io);
        let cause = logged_error.unwrap_or("no error was logged");
        Err(ApiError::new(
            code,
            format!("a hub stopped while starting ({exit_status}): {cause}"),
        )
        .with_hint(format!("see {}", self.log_path.display())))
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
pub fn stop_hub_processes(configs: &[HubConfig]) -> ApiResult<()> {
    let list_processes = || {
        configs
            .iter()
            .filter_map(find_hub_process)
            .collect::<Vec<_>>()
    };
    for signal in [Signal::TERM, Signal::KILL] {
        for pid in list_processes() {
            // A paused process handles SIGTERM only after SIGCONT. One that has just exited needs neither.
            let _ = kill_process(pid, signal).and_then(|()| kill_process(pid, Signal::CONT));
        }
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while Instant::now() < deadline {
            if list_processes().is_empty() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    let pids: Vec<_> = list_processes().iter().map(ToString::to_string).collect();
    Err(ApiError::new(
        ErrorCode::Timeout,
        format!("the hub processes {} did not exit", pids.join(", ")),
    ))
}

/// Returns `count` distinct loopback addresses that are free, and that no other cluster takes for a minute.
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

/// Leaves a connection on `address` in `TIME_WAIT`. That fails the next call, which binds without
/// `SO_REUSEADDR`, but not a hub, which binds with it. Clusters that start together then never collide.
fn reserve_address(address: SocketAddr) -> io::Result<()> {
    let socket = net::socket_with(
        net::AddressFamily::INET,
        net::SocketType::STREAM,
        net::SocketFlags::CLOEXEC,
        None,
    )?;
    net::bind(&socket, &address)?;
    net::sockopt::set_socket_reuseaddr(&socket, true)?;
    net::listen(&socket, 1)?;
    let _client = TcpStream::connect(address)?;
    // The side that closes first enters `TIME_WAIT`.
    TcpListener::from(socket).accept().map(drop)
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
        TcpListener::bind(address).unwrap();
    }
}
