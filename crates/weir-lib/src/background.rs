//! Starts this program again, as a daemon or as the server of a mounted tree.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};

use weir_node::LEAF_DIRECTORY;
use weir_os::process::build_detached_command;
use weir_worktree::mount::{
    UncoveredView, find_dead_mount, is_exported_mount, is_served, was_mounted_in_other_namespace,
};

use crate::location::SANDBOX_MARKER_FILE;
use crate::{ApiError, ApiResult, ErrorCode, ErrorDocument, PathContext};

/// Runs `weir -C root ARGUMENTS` in a session of its own, and returns once it has printed that it is ready.
/// `description` names the process in errors.
pub fn start_process(
    root: &Path,
    arguments: &[&str],
    log_path: &Path,
    description: &str,
) -> ApiResult<()> {
    let mut command = build_detached_command()?;
    command.args(arguments);
    start_command(command, root, log_path, description)
}

/// As [`start_process`], for a `command` from [`build_detached_command`] that has its arguments.
pub fn start_command(
    command: Command,
    root: &Path,
    log_path: &Path,
    description: &str,
) -> ApiResult<()> {
    start_logged_command(command, root, (open_log(log_path)?, log_path), description)
}

fn open_log(path: &Path) -> ApiResult<File> {
    let result = File::options().create(true).append(true).open(path);
    result.with_path(path)
}

fn start_logged_command(
    mut command: Command,
    root: &Path,
    (log_file, log_path): (File, &Path),
    description: &str,
) -> ApiResult<()> {
    command.args(["--json", "-C"]).arg(root);
    let mut child = command.stdout(Stdio::piped()).stderr(log_file).spawn()?;

    // The process prints one JSON document: that it is running, or why it is not.
    let mut document = String::new();
    BufReader::new(child.stdout.take().expect("stdout is piped")).read_line(&mut document)?;
    if document.is_empty() {
        let exit_status = child.wait()?;
        let message = format!("{description} ended while starting ({exit_status})");
        return Err(
            ApiError::new(classify_exit(exit_status, ErrorCode::Internal), message)
                .with_hint(format!("see {}", log_path.display())),
        );
    }
    // Without the thread, the process stays a zombie for as long as this one lives.
    let _ = std::thread::Builder::new().spawn(move || child.wait());
    match serde_json::from_str::<ErrorDocument>(&document) {
        Ok(ErrorDocument { error }) if error.code != ErrorCode::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

/// Returns once a server has mounted the tree at the canonical path `root`.
pub fn start_mount_server(root: &Path) -> ApiResult<()> {
    if is_served(root) {
        return Ok(());
    }
    start_server_in_view(root, UncoveredView::create(root).with_path(root)?)
}

/// As [`start_mount_server`]. A dead mount stays until the server has mounted the tree beneath it.
fn start_server_in_view(root: &Path, view: UncoveredView) -> ApiResult<()> {
    let path = root.to_owned();
    if view.run(move || is_served(&path)) {
        // A server in another mount namespace has not replaced this one's bind mount.
        return view.detach_dead_mount().with_path(root);
    }
    let log_path = root.join(LEAF_DIRECTORY).join("mount.log");
    let path = log_path.clone();
    let log_file = view.run(move || open_log(&path))?;
    let mut command = build_detached_command()?;
    command.args(["worktree", "mount", "--foreground"]);
    let mut directory = root;
    if view.is_private() {
        command.arg("--dead-mount").arg(root);
        directory = Path::new("/");
    }
    drop(view);
    let log = (log_file, &*log_path);
    start_logged_command(command, directory, log, "the mount's server")
}

/// As [`start_mount_server`], for a client that finds a dead mount at `root`. A server in a sandbox would hide the tree
/// from the daemon, so there it first gives the daemon time to start one.
pub fn restart_mount_server(root: &Path) -> ApiResult<()> {
    const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(50);
    const MAX_POLL_COUNT: usize = 200;
    if is_exported_mount(root) {
        for _ in 0..MAX_POLL_COUNT {
            let marker_path = root.join(LEAF_DIRECTORY).join(SANDBOX_MARKER_FILE);
            if find_dead_mount(root).is_none() && marker_path.exists() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let message = format!("the daemon has not mounted {} again", root.display());
        return Err(ApiError::new(ErrorCode::Unavailable, message)
            .with_hint("the host must run `weir daemon start`, or the tree has been removed"));
    }
    let view = UncoveredView::create(root).with_path(root)?;
    for _ in 0..MAX_POLL_COUNT {
        let path = root.to_owned();
        if view.run(move || is_served(&path)) || !was_mounted_in_other_namespace(root, &view) {
            break;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    start_server_in_view(root, view)
}

/// Returns the code for a background process that has ended with `exit_status` while it was starting: `failure_code`
/// if it failed by itself, and a retryable one if it was killed or stopped.
pub fn classify_exit(exit_status: ExitStatus, failure_code: ErrorCode) -> ErrorCode {
    if matches!(exit_status.code(), None | Some(0)) {
        ErrorCode::Unavailable
    } else {
        failure_code
    }
}
