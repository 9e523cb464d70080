//! The system calls that attach and detach a tree's mounts.

use std::collections::BTreeSet;
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_bind, mount_change, mount_move,
    unmount,
};
use rustix::process::{getegid, geteuid};
use weir_os::process::unshare_descriptors;

use super::backing::get_descriptor_path;
use super::requester::Requester;
use crate::error::IoContext;
use crate::{Error, Result};

const DEVICE_PATH: &str = "/dev/fuse";
const FILE_SYSTEM_TYPE: &str = "fuse.weir";
const FUSE_MAGIC: rustix::fs::FsWord = 0x6573_5546;

/// The ids of the threads of [`run_isolated`].
static ISOLATED_THREAD_IDS: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());

/// Fails with [`Error::MountNotPermitted`] unless this process may use FUSE and bind mounts. It mounts nothing.
pub fn check_mounting_is_permitted() -> Result<()> {
    open_device()?;
    // The kernel checks the caller's right to mount before it looks for the file system type.
    match mount(
        "none",
        "/",
        "weir-permission-check",
        MountFlags::empty(),
        None,
    ) {
        Ok(()) | Err(Errno::NODEV) => Ok(()),
        Err(error) => Err(Error::MountNotPermitted("call mount(2)", error.into())),
    }
}

fn open_device() -> Result<File> {
    let device = File::options().read(true).write(true).open(DEVICE_PATH);
    device.map_err(|error| Error::MountNotPermitted("open /dev/fuse", error))
}

/// A FUSE mount that is not at its root yet. Its bind mounts are made here, so that all appear there at once.
pub(super) struct StagedMount<'a> {
    path: &'a Path,
    /// The parent of `path`, which the mount hides once it has moved.
    parent: OwnedFd,
}

impl<'a> StagedMount<'a> {
    /// Mounts at `path`, and returns the connection.
    pub(super) fn create(path: &'a Path) -> Result<(Self, OwnedFd)> {
        let device = open_device()?;
        let parent = open_path(path.parent().expect("the path is absolute"))
            .at_path("open the parent of", path)?;
        let staged = Self { path, parent };
        // An earlier server may have been killed here.
        staged.detach_all();
        let options = format!(
            "fd={},rootmode=40000,user_id={},group_id={},default_permissions,allow_other",
            device.as_raw_fd(),
            geteuid().as_raw(),
            getegid().as_raw()
        );
        let attach = || -> io::Result<()> {
            fs::create_dir_all(path)?;
            // A mount can be moved only from a private one.
            mount_bind(path, path)?;
            mount_change(path, MountPropagationFlags::PRIVATE)?;
            let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
            Ok(mount(
                "weir",
                path,
                FILE_SYSTEM_TYPE,
                flags,
                &*CString::new(options)?,
            )?)
        };
        match attach() {
            Ok(()) => Ok((staged, device.into())),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Err(Error::MountNotPermitted("call mount(2)", error))
            }
            Err(error) => Err(error).at_path("mount", path),
        }
    }

    pub(super) fn move_to(self, root: &Path) -> io::Result<()> {
        mount_move(self.path, root)?;
        // The staging mount was private. Other namespaces follow a shared one, as they follow any directory.
        Ok(mount_change(root, MountPropagationFlags::SHARED)?)
    }

    fn detach_all(&self) {
        let path =
            get_descriptor_path(&self.parent).join(self.path.file_name().unwrap_or_default());
        while unmount(&path, UnmountFlags::DETACH).is_ok() {}
    }
}

impl Drop for StagedMount<'_> {
    fn drop(&mut self) {
        self.detach_all();
    }
}

/// Detaches the daemon's views of sandboxed trees that a new mount has hidden. No path leads to them, so nothing else could,
/// and their mount points could not be deleted. `mount_directory` is `.weir/mount`, opened beneath the new mount.
pub(super) fn detach_hidden_sandboxes(mount_directory: &File) {
    let directory = get_descriptor_path(mount_directory).join("../sandboxes");
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let flags = UnmountFlags::DETACH | UnmountFlags::NOFOLLOW;
        while unmount(entry.path().join("tree"), flags).is_ok() {}
    }
}

/// Opens the directory at the canonical `path` without reading it.
pub(in crate::mount) fn open_path(path: &Path) -> io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    Ok(rustix::fs::openat2(
        CWD,
        path,
        flags,
        Mode::empty(),
        ResolveFlags::NO_SYMLINKS,
    )?)
}

/// Returns the id of the mount of `directory`, without a request to its server.
pub(super) fn read_mount_id(directory: &impl AsFd) -> io::Result<u64> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    Ok(rustix::fs::statx(directory, "", flags, StatxFlags::MNT_ID)?.stx_mnt_id)
}

/// Returns whether this thread's mount namespace has a tree's mounts at `root`: FUSE, and `.weir` bound into it.
pub(in crate::mount) fn is_attached(root: &Path) -> io::Result<bool> {
    let read_id = |path: &Path| {
        read_mount_id(&rustix::fs::open(
            path,
            OFlags::PATH | OFlags::CLOEXEC,
            Mode::empty(),
        )?)
    };
    Ok(rustix::fs::statfs(root)?.f_type == FUSE_MAGIC
        && read_id(root)? != read_id(&root.join(super::METADATA_DIRECTORY))?)
}

/// Returns the name of this thread's mount namespace.
pub(in crate::mount) fn read_namespace() -> io::Result<Vec<u8>> {
    let name = fs::read_link("/proc/thread-self/ns/mnt")?;
    Ok(name.into_os_string().into_encoded_bytes())
}

/// Returns the root of the tree at or above the absolute path `directory` whose server has ended without unmounting.
pub fn find_dead_mount(directory: &Path) -> Option<&Path> {
    let ancestors = directory.ancestors();
    let root = ancestors
        .take_while(|path| is_disconnected(rustix::fs::statfs(*path)))
        .last()?;
    open_dead_mount(root).ok()?.map(|_| root)
}

pub(in crate::mount) fn detach_dead_mount(root: &Path) -> io::Result<()> {
    if let Some(directory) = open_dead_mount(root)? {
        // The descriptor names this mount, also if another process has replaced it meanwhile.
        match unmount(get_descriptor_path(&directory), UnmountFlags::DETACH) {
            Ok(()) | Err(Errno::INVAL) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn open_dead_mount(root: &Path) -> io::Result<Option<OwnedFd>> {
    if !is_disconnected(rustix::fs::statfs(root)) {
        return Ok(None);
    }
    let directory = rustix::fs::open(root, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let id_field = format!("{} ", read_mount_id(&directory)?);
    let type_field = format!(" - {FILE_SYSTEM_TYPE} ");
    let is_tree = String::from_utf8_lossy(&fs::read("/proc/thread-self/mountinfo")?)
        .lines()
        .any(|line| line.starts_with(&id_field) && line.contains(&type_field));
    Ok((is_tree && is_disconnected(rustix::fs::fstatfs(&directory))).then_some(directory))
}

fn is_disconnected<T>(result: rustix::io::Result<T>) -> bool {
    matches!(result, Err(Errno::NOTCONN | Errno::CONNABORTED))
}

/// Runs `work`, which uses the server's own mount, on a thread that shares no file descriptor with the others.
/// `work` must own none.
///
/// A thread that waits for a request cannot be killed. If it held the connection, a killed server would never end.
pub(super) fn run_isolated<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let thread = std::thread::Builder::new().spawn(move || {
        // SAFETY: the thread uses only descriptors that it opens.
        unsafe { unshare_descriptors() }?;
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        ISOLATED_THREAD_IDS.lock().insert(thread_id);
        let result = work();
        ISOLATED_THREAD_IDS.lock().remove(&thread_id);
        result
    })?;
    thread
        .join()
        .map_err(|_| io::Error::other("an isolated thread panicked"))?
}

pub(super) fn is_isolated_thread(requester: Requester) -> bool {
    ISOLATED_THREAD_IDS.lock().contains(&requester.0)
}
