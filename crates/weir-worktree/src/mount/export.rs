//! The two views of a sandboxed tree (journal/design/sandbox-boundary.md).
//!
//! | Path | In the daemon's view, which follows no symlink of the tree | In the sandbox's view |
//! |---|---|---|
//! | The root | The server's mount, in the leaf | The same files, at the directory that the host chose |
//! | `.weir` | The tree's state | Only [`PUBLIC_DIRECTORY`], read-only |
//! | `.git` | A directory beside the root | The same, with the links to the shared packs mounted read-only in it |

use std::collections::HashSet;
use std::fs;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use libc::{MOUNT_ATTR_NODEV, MOUNT_ATTR_NOSUID, MOUNT_ATTR_NOSYMFOLLOW, MOUNT_ATTR_RDONLY};
use rustix::fs::{Access, AtFlags, CWD, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{
    MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags, mount_change, move_mount,
    open_tree, unmount,
};
use weir_gitdir::{ALTERNATE_DIRECTORY, LINK_MOUNT_DIRECTORY};
use weir_os::files::allow_absence;
use weir_os::mount_table::MountTable;

use super::protocol::ControlRequest;
use super::server::{
    StagedMount, Submount, attach_mounts, check_has_no_files, detach_mount, is_attached,
    open_dead_mount, open_path,
};
use super::supervision::is_server_absent;
use super::{connect_if_served, find_dead_mount};
use crate::Result;
use crate::disk::is_mount_point;
use crate::error::IoContext;

/// What the sandbox sees as `.weir`, relative to the daemon's root. Only a sandboxed tree has it.
pub const PUBLIC_DIRECTORY: &str = ".weir/public";
/// Where the sandbox's view is assembled, relative to the daemon's root.
const STAGING_DIRECTORY: &str = ".weir/mount/export";
/// A symlink to the sandbox's view, which is only read.
const HOST_PATH_LINK: &str = ".weir/host-path";
/// How many views of killed servers, and the live one, are stacked at a sandbox's directory unless sandboxes use more.
const MAX_STACKED_EXPORT_COUNT: usize = 8;

/// Returns where the host's processes see the tree that the daemon has at `root`.
pub(crate) fn find_host_path(root: &Path) -> PathBuf {
    read_host_path(root).unwrap_or_else(|_| root.to_owned())
}

/// Returns where the host's processes see the sandboxed tree at `root`, once that has been mounted.
pub fn read_host_path(root: &Path) -> io::Result<PathBuf> {
    fs::read_link(root.join(HOST_PATH_LINK))
}

/// Returns whether `root` is the daemon's view of a sandboxed tree.
pub fn is_sandboxed_tree(root: &Path) -> bool {
    root.join(PUBLIC_DIRECTORY).is_dir()
}

/// Returns whether this mount namespace has a running server's mounts at `root`.
pub fn is_tree_attached(root: &Path) -> io::Result<bool> {
    match is_attached(root) {
        Err(error) if is_server_absent(&error) => Ok(false),
        result => result,
    }
}

/// Returns whether `directory` is in a sandboxed tree, and this process could write the leaf's state of that tree, as no
/// sandbox can. It must then run no program that the tree names.
pub fn is_outside_sandbox(directory: &Path) -> Result<bool> {
    let find_private_view =
        || {
            let (major, minor) = read_device(directory)?;
            let text = fs::read("/proc/thread-self/mountinfo")?;
            let table = MountTable::parse(&text).ok_or(io::ErrorKind::InvalidData)?;
            let device = format!("{major}:{minor}");
            let mut roots = table.iterate_roots_of(device.as_bytes());
            io::Result::Ok(roots.any(|root| {
                rustix::fs::access(root.join(PUBLIC_DIRECTORY), Access::WRITE_OK).is_ok()
            }))
        };
    match find_private_view() {
        // A sandbox may have no /proc.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.at_path("list the mounts of", directory),
    }
}

/// Completes the daemon's view of the mounted tree at `root`, with `git_directory` as its `.git` if that exists.
/// The sandbox's view is at `directory`.
pub fn prepare_private_view(root: &Path, git_directory: &Path, directory: &Path) -> Result<()> {
    // The link exists after a restart, and without it only the first `git status` is slower.
    let _ = symlink(directory, root.join(HOST_PATH_LINK));
    let prepare = || {
        set_attributes(&open_path(root)?, MOUNT_ATTR_NOSYMFOLLOW, 0, 0)?;
        let path = root.join(".git");
        if !git_directory.try_exists()? {
            return Ok(());
        }
        match fs::create_dir(&path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        // A sandbox that has replaced the mount point has a `.git` of its own.
        if path.symlink_metadata()?.is_dir() && !is_mounted_on(&path)? {
            bind_directory(git_directory, &path, MOUNT_ATTR_NOSYMFOLLOW)?;
        }
        Ok(())
    };
    prepare().at_path("mount .git in", root)
}

/// Mounts the daemon's view at `root` again from the sandbox's view at `directory`, after it was detached with the leaf's
/// first tree. Returns false unless the tree's server has that view, and knows the request.
pub fn reattach_private_view(root: &Path, directory: &Path) -> Result<bool> {
    let (Some(connection), Ok(device)) = (connect_if_served(root)?, read_device(directory)) else {
        return Ok(false);
    };
    let request = ControlRequest::SetRoot(device, root.as_os_str().as_bytes().to_vec().into());
    if connection.version < 2 || !connection.send_request::<bool>(&request)? {
        return Ok(false);
    }
    let attach = || {
        let staging_path = root.join(STAGING_DIRECTORY);
        let staged = StagedMount::prepare(&staging_path)?;
        bind_directory(directory, &staging_path, MOUNT_ATTR_NOSYMFOLLOW)?;
        bind_directory(&root.join(".weir"), &staging_path.join(".weir"), 0)?;
        attach_mounts(&staged.clone_mounts()?, root, &[])
    };
    attach().map(|()| true).at_path("mount", root)
}

/// Gives the tree whose daemon's view is `root` its sandbox's view at `directory`, unless it has that.
///
/// The mount of a killed server stays beneath the new one, since only a mount on top of it reaches the sandboxes that
/// have bound it.
pub fn export_tree(root: &Path, directory: &Path) -> Result<()> {
    let read_device = |path| read_device(path).at_path("mount the tree at", directory);
    let is_exported = read_device(directory)? == read_device(root)?;
    if !is_exported
        && find_dead_mount(directory).is_none()
        && !is_tree_attached(directory).at_path("mount the tree at", directory)?
    {
        check_has_no_files(directory)?;
    }
    let export = || {
        if is_exported {
            return bind_metadata(root, directory);
        }
        if is_tree_attached(directory)? {
            return Err(io::Error::other("another tree is mounted there"));
        }
        let submounts = Submount::list(open_dead_mount(directory)?.as_ref(), Vec::new)?;
        // A running sandbox must never see the files without `.weir` and `.git`.
        let staging_path = root.join(STAGING_DIRECTORY);
        let staged = StagedMount::prepare(&staging_path)?;
        bind_directory(root, &staging_path, 0)?;
        bind_metadata(root, &staging_path)?;
        Submount::attach_all(&submounts, &staging_path);
        let mounts = staged.clone_mounts()?;
        // If the server has stopped meanwhile, `mounts` may be incomplete, or show the covered directory.
        if !is_tree_attached(root)? || read_device_of(&mounts)? != self::read_device(root)? {
            return Err(Errno::NOTCONN.into());
        }
        detach_unused_exports(directory)?;
        let flags =
            MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
        move_mount(&mounts, "", open_path(directory)?, "", flags)?;
        Ok(mount_change(
            directory,
            MountPropagationFlags::SHARED | MountPropagationFlags::REC,
        )?)
    };
    export().at_path("mount the tree at", directory)
}

/// Detaches the topmost dead views at `directory` until one more fits [`MAX_STACKED_EXPORT_COUNT`], or a sandbox has bound
/// the topmost one. The lower ones stay, since a sandbox in another PID namespace cannot be found.
fn detach_unused_exports(directory: &Path) -> io::Result<()> {
    let read_table = |process: &Path| MountTable::parse(&fs::read(process.join("mountinfo")).ok()?);
    let is_bound = |(major, minor)| {
        let (device, mut namespaces) = (format!("{major}:{minor}"), HashSet::new());
        let mut processes = fs::read_dir("/proc")?.flatten().map(|entry| entry.path());
        io::Result::Ok(processes.any(|process| {
            // Another namespace may keep a copy of the daemon's view.
            let is_private_view = |path: &Path| {
                path.ancestors()
                    .any(|path| path.ends_with(".weir/sandboxes"))
            };
            (fs::read_link(process.join("ns/mnt")).ok()).is_none_or(|name| namespaces.insert(name))
                && read_table(&process).is_some_and(|table| {
                    !(table.iterate_unstacked_mounts(device.as_bytes())).all(is_private_view)
                })
        }))
    };
    while read_table(Path::new("/proc/thread-self"))
        .is_some_and(|table| table.count_mounts_at(directory) >= MAX_STACKED_EXPORT_COUNT)
        && let Some(dead_mount) = open_dead_mount(directory)?
        && !is_bound(read_device_of(&dead_mount)?)?
        && detach_mount(&dead_mount)?
    {}
    Ok(())
}

/// Mounts the `.git` and the `.weir` that the sandbox's view at `directory` lacks. `root` is the daemon's view.
fn bind_metadata(root: &Path, directory: &Path) -> io::Result<()> {
    let [source, target] = [root, directory].map(|path| path.join(".git"));
    if is_mounted_on(&source)? && !is_mounted_on(&target)? {
        bind_directory(&source, &target, 0)?;
    }
    let [mount_point, target] = [source, target].map(|path| path.join(LINK_MOUNT_DIRECTORY));
    if mount_point.is_dir() && !is_mounted_on(&target)? {
        let source = root.join(PUBLIC_DIRECTORY).join(ALTERNATE_DIRECTORY);
        fs::create_dir_all(&source)?;
        bind_directory(&source, &target, MOUNT_ATTR_RDONLY)?;
    }
    let target = directory.join(".weir");
    if !is_mounted_on(&target)? {
        bind_directory(&root.join(PUBLIC_DIRECTORY), &target, MOUNT_ATTR_RDONLY)?;
    }
    Ok(())
}

/// Detaches the views at `directory`, whose servers have all stopped.
pub fn detach_exports(directory: &Path) -> Result<()> {
    while find_dead_mount(directory) == Some(directory) {
        match unmount(directory, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
            Err(Errno::INVAL) => break,
            result => result.at_path("unmount", directory)?,
        }
    }
    Ok(())
}

/// Returns whether the dead mount at `root` is a sandbox's view, which only the daemon may replace.
pub fn is_exported_mount(root: &Path) -> bool {
    let text = fs::read("/proc/thread-self/mountinfo").unwrap_or_default();
    let table = MountTable::parse(&text);
    let source = (table.as_ref()).and_then(|table| table.find_source_path(&root.join(".weir")));
    source.is_some_and(|path| path.ends_with(PUBLIC_DIRECTORY))
}

/// Returns the major and minor number of the file system at `directory`, without a request to its server.
pub fn read_device(directory: &Path) -> io::Result<(u32, u32)> {
    read_device_of(&open_path(directory)?)
}

pub(super) fn read_device_of(directory: &OwnedFd) -> io::Result<(u32, u32)> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = rustix::fs::statx(directory, "", flags, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}

pub(super) fn is_mounted_on(path: &Path) -> io::Result<bool> {
    let result = is_mount_point(CWD, path.as_os_str().as_encoded_bytes());
    Ok(allow_absence(result.map_err(io::Error::from))? == Some(true))
}

/// Mounts `source`, without its submounts and with `attributes`, on `target`. Neither path may have a symlink.
pub(super) fn bind_directory(source: &Path, target: &Path, attributes: u64) -> io::Result<()> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_EMPTY_PATH;
    let mount = open_tree(open_path(source)?, "", flags)?;
    // As a peer of `source`, it would pass its own submounts on to that.
    set_attributes(
        &mount,
        attributes | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV,
        MOUNT_ATTR_NOSYMFOLLOW & !attributes,
        libc::MS_PRIVATE,
    )?;
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    Ok(move_mount(&mount, "", open_path(target)?, "", flags)?)
}

pub(super) fn set_attributes(
    mount: &OwnedFd,
    set: u64,
    cleared: u64,
    propagation: u64,
) -> io::Result<()> {
    call_mount_setattr(mount, 0, (set, cleared), propagation)
}

/// Makes `mount` and its submounts private. They may be detached.
pub(super) fn make_mounts_private(mount: &OwnedFd) -> io::Result<()> {
    call_mount_setattr(mount, libc::AT_RECURSIVE, (0, 0), libc::MS_PRIVATE)
}

/// Calls mount_setattr(2), which rustix lacks.
fn call_mount_setattr(
    mount: &OwnedFd,
    flags: i32,
    (set, cleared): (u64, u64),
    propagation: u64,
) -> io::Result<()> {
    let attributes = libc::mount_attr {
        attr_set: set,
        attr_clr: cleared,
        propagation,
        userns_fd: 0,
    };
    // SAFETY: the descriptor is open, the path ends with a zero byte, and the size is that of `attributes`.
    let status = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            mount.as_fd().as_raw_fd(),
            c"".as_ptr(),
            libc::AT_EMPTY_PATH | flags,
            &raw const attributes,
            size_of::<libc::mount_attr>(),
        )
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
