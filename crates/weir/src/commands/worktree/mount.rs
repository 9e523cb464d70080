//! `worktree mount` and `worktree unmount`. They need no daemon.

use std::path::Path;
use std::process::Stdio;

use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use weir_console::console::{try_write_stdout, write_stdout};
use weir_console::context::CommandContext;
use weir_console::memory::HeapTrimmer;
use weir_console::process::{build_detached_command, unblock_signals};
use weir_lib::background::start_mount_server;
use weir_lib::location::Location;
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalPath};
use weir_worktree::mount::{MountServer, get_leaf_token, is_mounted_tree, unmount_tree};

pub(super) fn run_mount(foreground: bool, context: &CommandContext) -> ApiResult<()> {
    let root = &find_location(context)?.tree_root;
    if !foreground {
        start_mount_server(root)?;
        return print_state(root, true, context);
    }
    serve_tree(root, context)
}

/// Mounts the tree at the canonical path `root`, and serves it in this process.
pub(crate) fn serve_tree(root: &Path, context: &CommandContext) -> ApiResult<()> {
    weir_console::logging::initialize_logging(false)?;
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    unblock_signals();
    let mut heap_trimmer = HeapTrimmer::start();
    let Some(server) = MountServer::mount(root, start_daemon)? else {
        return print_state(root, true, context);
    };
    for nested_root in server.get_nested_roots() {
        start_nested_server(nested_root);
    }
    let stop_server = server.create_stopper();
    std::thread::Builder::new().spawn(move || signals.forever().next().map(|_| stop_server()))?;
    // The process that started the server may have been killed.
    let _ = try_write_stdout(format_state(root, true, context).as_bytes());
    Ok(server.run(|| heap_trimmer.trim_if_grown())?)
}

pub(super) fn run_unmount(context: &CommandContext) -> ApiResult<()> {
    let root = &find_location(context)?.tree_root;
    unmount_tree(root)?;
    print_state(root, false, context)
}

fn find_location(context: &CommandContext) -> ApiResult<Location> {
    let location = Location::find_leaf(&context.environment.working_directory, "worktree")?;
    if !is_mounted_tree(&location.tree_root)? {
        let message = format!("{} is a tree of plain files", location.tree_root.display());
        return Err(ApiError::new(ErrorCode::InvalidState, message)
            .with_hint("run `weir worktree add --mount DIR` to create a mounted one"));
    }
    Ok(location)
}

fn print_state(root: &Path, is_mounted: bool, context: &CommandContext) -> ApiResult<()> {
    Ok(write_stdout(
        format_state(root, is_mounted, context).as_bytes(),
    )?)
}

fn format_state(root: &Path, is_mounted: bool, context: &CommandContext) -> String {
    let document = json!({ "directory": LocalPath::from(root), "mounted": is_mounted });
    let state = if is_mounted { "mounted" } else { "not mounted" };
    context.format_result(&document, || format!("{} is {state}.", root.display()))
}

/// Another process does it, since the server must not wait for its own mount.
fn start_daemon(clone_root: &Path) {
    let result = build_detached_command().and_then(|mut command| {
        command
            .args(["daemon", "start", "-C"])
            .arg(clone_root)
            .stdout(Stdio::null());
        match get_leaf_token() {
            Some(Some(token)) => _ = command.env("WEIR_TOKEN", token),
            Some(None) => _ = command.env_remove("WEIR_TOKEN"),
            None => {}
        }
        std::thread::Builder::new().spawn(move || command.status())
    });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot start the daemon");
    }
}

/// As [`start_daemon`], for the server of the tree at `root`, which is in this server's mount.
fn start_nested_server(root: &Path) {
    let result = build_detached_command().and_then(|mut command| {
        command.args(["worktree", "mount", "-C"]).arg(root);
        std::thread::Builder::new().spawn(move || command.stdout(Stdio::null()).status())
    });
    if let Err(error) = result {
        tracing::warn!(%error, root = %root.display(), "cannot mount a nested tree");
    }
}
