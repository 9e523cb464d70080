//! The system calls that attach and detach a tree's mounts.

use std::collections::BTreeSet;
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{
    MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags, mount,
    mount_bind, mount_change, move_mount, open_tree, unmount,
};
use rustix::process::{getegid, geteuid};
use weir_os::process::unshare_descriptors;

use super::backing::get_descriptor_path;
use super::requester::Requester;
use super::submounts::Submount;
use crate::error::IoContext;
use crate::mount::worker::Worker;
use crate::{Error, Result};

const DEVICE_PATH: &str = "/dev/fuse";
pub(super) const MOUNT_TABLE_PATH: &str = "/proc/thread-self/mountinfo";
pub(super) const FILE_SYSTEM_TYPE: &str = "fuse.weir";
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

/// Mounts the connection `device` at `path`, whose file type is `root_mode`.
fn mount_device(
    device: &File,
    (source, file_system_type): (&str, &str),
    path: &Path,
    root_mode: u32,
) -> io::Result<()> {
    let options = CString::new(format!(
        "fd={},rootmode={root_mode:o},user_id={},group_id={},default_permissions,allow_other",
        device.as_raw_fd(),
        geteuid().as_raw(),
        getegid().as_raw()
    ))?;
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
    Ok(mount(source, path, file_system_type, flags, &*options)?)
}

/// Covers `path` with a mount without a server, in which every call fails with `ENOTCONN`.
pub(super) fn create_dead_mount(source_and_type: (&str, &str), path: &Path) -> io::Result<()> {
    let device = open_device().map_err(io::Error::other)?;
    let root_mode = rustix::fs::stat(path)?.st_mode & libc::S_IFMT;
    mount_device(&device, source_and_type, path, root_mode)
}

/// A FUSE mount that is not at its root yet. Its bind mounts are made here, so that all appear there at once.
pub(in crate::mount) struct StagedMount {
    path: PathBuf,
    /// The parent of `path`.
    parent: OwnedFd,
}

impl StagedMount {
    /// Makes `path` an empty private mount, on which the caller mounts the tree.
    pub(in crate::mount) fn prepare(path: &Path) -> io::Result<Self> {
        let staged = Self {
            path: path.to_owned(),
            parent: open_path(path.parent().expect("the path is absolute"))?,
        };
        // An earlier process may have been killed here.
        staged.detach_all();
        fs::create_dir_all(path)?;
        // A mount can be moved only from a private one.
        mount_bind(path, path)?;
        mount_change(path, MountPropagationFlags::PRIVATE)?;
        Ok(staged)
    }

    /// Mounts at `path` with the name `source`, and returns the connection.
    pub(super) fn create(path: &Path, source: &str) -> Result<(Self, OwnedFd)> {
        let device = open_device()?;
        let attach = || -> io::Result<Self> {
            let staged = Self::prepare(path)?;
            mount_device(&device, (source, FILE_SYSTEM_TYPE), path, libc::S_IFDIR)?;
            Ok(staged)
        };
        match attach() {
            Ok(staged) => Ok((staged, device.into())),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Err(Error::MountNotPermitted("call mount(2)", error))
            }
            Err(error) => Err(error).at_path("mount", path),
        }
    }

    /// Binds each source directory of `binds` to its name in the mount, and adds `submounts`. Returns all mounts, detached.
    pub(super) fn assemble(
        self,
        binds: Vec<(PathBuf, &'static str)>,
        submounts: &[Submount],
    ) -> io::Result<OwnedFd> {
        let path = self.path.clone();
        run_isolated(move || {
            for (source, name) in binds {
                mount_bind(source, path.join(name))?;
                // As a peer of `source`, it would pass its own submounts on to where no path leads.
                mount_change(path.join(name), MountPropagationFlags::PRIVATE)?;
            }
            Ok(())
        })?;
        Submount::attach_all(submounts, &self.path);
        self.clone_mounts()
    }

    /// Returns a detached copy of the mount and its submounts.
    pub(in crate::mount) fn clone_mounts(self) -> io::Result<OwnedFd> {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE
            | OpenTreeFlags::OPEN_TREE_CLOEXEC
            | OpenTreeFlags::AT_RECURSIVE;
        Ok(open_tree(CWD, &self.path, flags)?)
    }

    fn detach_all(&self) {
        let path =
            get_descriptor_path(&self.parent).join(self.path.file_name().unwrap_or_default());
        // The unmount must not propagate to the peers of a sandbox's view.
        let flags = MountPropagationFlags::PRIVATE | MountPropagationFlags::REC;
        while mount_change(&path, flags)
            .and_then(|()| unmount(&path, UnmountFlags::DETACH))
            .is_ok()
        {}
    }
}

impl Drop for StagedMount {
    fn drop(&mut self) {
        self.detach_all();
    }
}

/// Attaches the detached `mounts` at `root`. They go beneath a dead mount there, so that the path never leads to the
/// covered directory. `submounts` are those of the dead mount that `mounts` replaces.
pub(in crate::mount) fn attach_mounts(
    mounts: &OwnedFd,
    root: &Path,
    submounts: &[Submount],
) -> io::Result<()> {
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    let beneath_flags = flags | MoveMountFlags::MOVE_MOUNT_BENEATH;
    let dead_mount = open_dead_mount(root)?;
    // This fails if another process has detached the dead mount meanwhile.
    let is_beneath = (dead_mount.as_ref())
        .is_some_and(|dead_mount| move_mount(mounts, "", dead_mount, "", beneath_flags).is_ok());
    if let Some(dead_mount) = dead_mount {
        Submount::detach_sandbox_views(submounts, &dead_mount);
        detach_mount(&dead_mount)?;
    }
    if !is_beneath {
        move_mount(mounts, "", open_path(root)?, "", flags)?;
    }
    // The staging mount was private. Other namespaces follow a shared one, as they follow any directory.
    Ok(mount_change(root, MountPropagationFlags::SHARED)?)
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
    open_dead_mount(root)?.map_or(Ok(()), |directory| detach_mount(&directory).map(drop))
}

/// Detaches the mount whose root is `directory`, and no other that has replaced it. Returns false if it is not attached
/// here, or is locked.
pub(in crate::mount) fn detach_mount(directory: &OwnedFd) -> io::Result<bool> {
    match unmount(get_descriptor_path(directory), UnmountFlags::DETACH) {
        Err(Errno::INVAL) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Returns `None` also for a directory inside a dead mount, such as the mount point of a nested tree.
pub(in crate::mount) fn open_dead_mount(root: &Path) -> io::Result<Option<OwnedFd>> {
    if !is_disconnected(rustix::fs::statfs(root)) {
        return Ok(None);
    }
    let directory = rustix::fs::open(root, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = rustix::fs::statx(&directory, "", flags, StatxFlags::MNT_ID)?;
    if !status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) {
        return Ok(None);
    }
    let id_field = format!("{} ", status.stx_mnt_id);
    let type_field = format!(" - {FILE_SYSTEM_TYPE} ");
    let is_tree = String::from_utf8_lossy(&fs::read(MOUNT_TABLE_PATH)?)
        .lines()
        .any(|line| line.starts_with(&id_field) && line.contains(&type_field));
    Ok((is_tree && is_disconnected(rustix::fs::fstatfs(&directory))).then_some(directory))
}

pub(super) fn is_disconnected<T>(result: rustix::io::Result<T>) -> bool {
    matches!(result, Err(Errno::NOTCONN | Errno::CONNABORTED))
}

/// Runs `work`, which uses the server's own mount, on a thread that shares no file descriptor with the others.
/// `work` must own none.
///
/// A thread that waits for a request cannot be killed. If it held the connection, a killed server would never end.
pub(super) fn run_isolated<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    IsolatedThread::start()?.run(work)
}

/// A thread for repeated calls of [`run_isolated`], which then cannot fail at a limit on threads.
pub(super) struct IsolatedThread(Worker);

impl IsolatedThread {
    pub(super) fn start() -> io::Result<Self> {
        // SAFETY: the thread uses only descriptors that it opens.
        Worker::start(|| unsafe { unshare_descriptors() }).map(Self)
    }

    pub(super) fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.0.run(move || {
            let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
            ISOLATED_THREAD_IDS.lock().insert(thread_id);
            let result = work();
            ISOLATED_THREAD_IDS.lock().remove(&thread_id);
            result
        })
    }
}

pub(super) fn is_isolated_thread(requester: Requester) -> bool {
    ISOLATED_THREAD_IDS.lock().contains(&requester.0)
}
