//! Mounted working trees. docs/reference/mounted-trees.md states their behavior, and journal/design/mounted-trees.md the reasons.
//!
//! A [`MountServer`] serves one tree through FUSE, in a process of its own, so that the mount outlives the daemon. It
//! knows nothing of manifests: each of its files is either stored, which is a reference to content, or an edit on
//! disk. It reads stored content from the [`ContentService`] of whichever process owns the leaf. That process
//! sends it updates, asks it for the edited paths, and reads those through the mount as any program does.

mod base_file;
mod connection;
mod content;
mod covered;
mod export;
mod files;
mod git_mount;
mod leaf_base;
mod listener;
mod lost_stores;
mod objects;
mod protocol;
mod server;
mod stats;
mod supervision;
mod worker;

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use self::connection::ServerConnection;
pub use self::content::ContentService;
pub use self::covered::UncoveredView;
pub(crate) use self::export::find_host_path;
pub use self::export::{
    PUBLIC_DIRECTORY, detach_exports, export_tree, is_exported_mount, is_outside_sandbox,
    is_sandboxed_tree, is_tree_attached, prepare_private_view, read_device, read_host_path,
    reattach_private_view,
};
pub(crate) use self::files::MountedFiles;
pub(crate) use self::git_mount::has_own_git_mount;
pub use self::git_mount::{is_git_directory_absent, mount_git_directory, restore_git_mount};
use self::protocol::ControlRequest;
pub(crate) use self::protocol::read_monotonic_time;
#[cfg(test)]
pub(crate) use self::server::MIN_SEARCH_OPEN_COUNT;
pub use self::server::{
    MountServer, check_mounting_is_permitted, find_dead_mount, find_replaced_directory,
};
pub use self::stats::MountedStat;
use self::supervision::is_server_absent;
pub use self::supervision::{
    UncoveredDirectory, get_leaf_token, has_server, is_server_paused, kill_server, send_leaf_token,
};
use crate::Result;
use crate::error::IoContext;

/// Holds the server's state, relative to the root. Only a mounted tree has it.
const MOUNT_DIRECTORY: &str = ".weir/mount";
/// The server's socket, in [`MOUNT_DIRECTORY`].
const CONTROL_SOCKET: &str = "control.sock";
/// Names the mount namespace of the last server, in [`MOUNT_DIRECTORY`].
const NAMESPACE_FILE: &str = "server.namespace";
/// The socket of the [`ContentService`], in the leaf's directory.
const CONTENT_SOCKET: &str = "content.sock";

/// Durably makes `root`, which has no files, a tree that a [`MountServer`] serves.
pub fn create_mounted_tree(root: &Path) -> Result<()> {
    let path = root.join(MOUNT_DIRECTORY);
    if !is_mounted_tree(root)? {
        server::create_state(&path).at_path("create", &path)?;
    }
    Ok(())
}

/// Returns whether the tree at `root` is of the mounted kind, whether or not it is mounted now.
pub fn is_mounted_tree(root: &Path) -> Result<bool> {
    let path = root.join(MOUNT_DIRECTORY);
    path.try_exists().at_path("stat", &path)
}

/// Returns whether a server has mounted the tree at `root`, in any mount namespace.
pub fn is_served(root: &Path) -> bool {
    ServerConnection::open(root).is_ok()
}

/// Returns whether the last server of the tree at `root` is known to have run in another mount namespace.
pub fn was_mounted_in_other_namespace(root: &Path, view: &UncoveredView) -> bool {
    let path = root.join(MOUNT_DIRECTORY).join(NAMESPACE_FILE);
    let recorded = view.run(move || std::fs::read(path));
    recorded.is_ok_and(|recorded| server::read_namespace().is_ok_and(|own| own != recorded))
}

/// Returns whether the mount point `path` is the `.weir` or the `.git` of a mounted tree at `root`.
pub(crate) fn is_own_bind_mount(root: &Path, path: &Path) -> Result<bool> {
    let is_own =
        path == root.join(".weir") || (path == root.join(".git") && has_own_git_mount(root));
    Ok(is_own && is_mounted_tree(root)?)
}

/// Returns the roots of the trees below `root`, if a server that can list them has mounted it here.
pub(crate) fn list_nested_trees(root: &Path) -> Result<Option<Vec<PathBuf>>> {
    let Some(connection) = connect_if_served(root)? else {
        return Ok(None);
    };
    if connection.version == 0 || !is_tree_attached(root).at_path("stat", root)? {
        return Ok(None);
    }
    let paths: Vec<Bytes> = connection.send_request(&ControlRequest::ListNestedTrees)?;
    Ok(Some(
        paths
            .iter()
            .map(|path| root.join(OsStr::from_bytes(path)))
            .collect(),
    ))
}

/// Unmounts the tree at `root` if it is mounted, and returns when its server has stopped. Its edits stay.
pub fn unmount_tree(root: &Path) -> Result<()> {
    stop_server(root, ControlRequest::Unmount)
}

/// As [`unmount_tree`], for a tree that is deleted next. The server's process ends a moment later.
pub fn unmount_deleted_tree(root: &Path) -> Result<()> {
    stop_server(root, ControlRequest::Discard)
}

/// Returns `None` only if the tree has no server, and not after an error such as the limit of descriptors.
fn connect_if_served(root: &Path) -> Result<Option<ServerConnection>> {
    match ServerConnection::open_with_version(root) {
        Err(error) if is_server_absent(&error) => Ok(None),
        result => result.map(Some).at_path("connect to the server of", root),
    }
}

fn stop_server(root: &Path, request: ControlRequest) -> Result<()> {
    if let Some(connection) = connect_if_served(root)? {
        let directory = File::open(root.join(MOUNT_DIRECTORY)).at_path("unmount", root)?;
        connection.send_request::<()>(&match connection.version {
            0 => ControlRequest::Unmount,
            _ => request,
        })?;
        // The server holds this lock.
        directory.lock().at_path("unmount", root)?;
    }
    detach_dead_mount(root)
}

/// Detaches the mount at `root`, if its server has ended without doing so.
pub fn detach_dead_mount(root: &Path) -> Result<()> {
    server::detach_dead_mount(root).at_path("unmount", root)
}

/// Makes the manifest `id` the base of the leaf, as an earlier tree would.
#[cfg(test)]
pub(crate) fn write_leaf_base(
    leaf_directory: &Path,
    history: &weir_history::History,
    id: weir_format::Id,
) {
    let read_length = |id| Ok(history.repository().read_blob_length(id)? as u64);
    let base = leaf_base::LeafBase::new(leaf_directory);
    base.prepare_offer(history, id, read_length).unwrap();
}
