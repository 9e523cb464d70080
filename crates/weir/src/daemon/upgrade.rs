//! Replaces a daemon of an earlier release with one of this release (I18).
//!
//! The command that finds such a daemon starts `weir daemon run`, which stops it and takes the leaf's lock. So the leaf
//! gets its daemon back even if that command is killed. Other commands wait meanwhile, and then send their requests.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use weir_lib::background::start_command;
use weir_lib::location::Location;
use weir_lib::{ApiError, ApiResult, Context, ErrorCode, PathContext};
use weir_os::process::{DETACH_VARIABLE, build_detached_command};
use weir_sync::Release;

use super::peer::PeerCredentials;

/// The entries of `/proc/PID` that the new daemon must share with the old one.
const SHARED_ENTRIES: [&str; 5] = ["ns/mnt", "ns/net", "ns/pid", "ns/user", "root"];

/// Fails unless this daemon serves the requests of a command line of `version`.
pub(super) fn check_client_version(version: &str) -> ApiResult<()> {
    let served_releases = Release::PREVIOUS..=Release::CURRENT;
    if version
        .parse()
        .is_ok_and(|release| served_releases.contains(&release))
    {
        return Ok(());
    }
    let message = format!(
        "the daemon runs weir {}, which does not serve this command (version {version})",
        Release::CURRENT
    );
    Err(ApiError::new(ErrorCode::Incompatible, message)
        .with_hint("install the daemon's release of weir where this command runs"))
}

fn get_lock_path(location: &Location) -> PathBuf {
    location.leaf_directory.join("upgrade.lock")
}

/// Keeps other commands from taking the leaf's lock until the result is dropped. Returns `None` if another process does
/// that, or the file cannot be created.
pub(super) fn try_reserve_leaf(location: &Location) -> Option<File> {
    let file = File::create(get_lock_path(location)).ok()?;
    file.try_lock().is_ok().then_some(file)
}

/// Whether a command is starting, stopping or replacing the daemon, so that the leaf's lock is free only for that.
pub(super) fn is_leaf_reserved(location: &Location) -> bool {
    File::open(get_lock_path(location))
        .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Replaces `daemon`, which runs `release`, and returns once the new one accepts requests. It returns at once if
/// another command is doing that, or `daemon` has exited.
pub(super) fn replace_daemon(
    location: &Location,
    context: &Context,
    daemon: PeerCredentials,
    release: Release,
) -> ApiResult<()> {
    let environment = match read_environment(daemon) {
        Ok(Some(environment)) => environment,
        Ok(None) => return Ok(()),
        Err(_) if is_leaf_reserved(location) => return Ok(()),
        Err(error) => return Err(build_sandbox_error(release, &error)),
    };
    let lock_path = get_lock_path(location);
    let lock = File::create(&lock_path).with_path(&lock_path)?;
    match lock.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Ok(()),
        Err(TryLockError::Error(error)) => return Err(error).with_path(&lock_path),
    }
    // The new daemon has the old one's `WEIR_TOKEN`, whichever agent's command starts it.
    let variables = environment.split(|&byte| byte == 0).filter_map(|entry| {
        let index = entry.iter().position(|&byte| byte == b'=')?;
        Some((
            OsStr::from_bytes(&entry[..index]),
            OsStr::from_bytes(&entry[index + 1..]),
        ))
    });
    let mut command = build_detached_command()?;
    command.env_clear().envs(variables).args(["daemon", "run"]);
    command.env(DETACH_VARIABLE, "1");
    // The old daemon stops even if this command's `--timeout` ends first, so the new one must outwait it.
    let timeout = context.get_timeout().max(super::server::DRAIN_TIMEOUT * 3);
    command.args(["--timeout", &timeout.as_secs_f64().to_string()]);
    start_command(
        command,
        location.get_clone_root(),
        &location.get_log_path(),
        "the daemon",
    )
}

/// Returns the environment of `daemon`, or `None` if it has exited. Fails unless a child of this process would have
/// the daemon's user, files and network.
fn read_environment(daemon: PeerCredentials) -> io::Result<Option<Vec<u8>>> {
    if daemon.uid != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other(format!("it runs as uid {}", daemon.uid)));
    }
    let sandbox_error = || io::Error::other("this command runs in a sandbox");
    let pid = daemon.pid.ok_or_else(sandbox_error)?.as_raw_pid();
    let read_identity = |path| fs::metadata(path).map(|entry| (entry.dev(), entry.ino()));
    let read_if_shared = || {
        for entry in SHARED_ENTRIES {
            if read_identity(format!("/proc/{pid}/{entry}"))?
                != read_identity(format!("/proc/self/{entry}"))?
            {
                return Err(sandbox_error());
            }
        }
        fs::read(format!("/proc/{pid}/environ"))
    };
    match read_if_shared() {
        Err(_) if has_exited(pid) => Ok(None),
        // An exiting process has no memory to read it from.
        Ok(environment) if environment.is_empty() && has_exited(pid) => Ok(None),
        result => result.map(Some),
    }
}

/// Whether the process `pid` is gone or has released its memory. It is false without `/proc`.
fn has_exited(pid: i32) -> bool {
    let has_command_line = |name: &str| {
        fs::read(format!("/proc/{name}/cmdline")).is_ok_and(|arguments| !arguments.is_empty())
    };
    has_command_line("self") && !has_command_line(&pid.to_string())
}

fn build_sandbox_error(release: Release, cause: &io::Error) -> ApiError {
    let message = format!(
        "the daemon runs weir {release}, and this command ({}) cannot restart it: {cause}",
        Release::CURRENT
    );
    ApiError::new(ErrorCode::Incompatible, message).with_hint(
        "run `weir daemon start` with this release as the daemon's user, outside any sandbox",
    )
}
