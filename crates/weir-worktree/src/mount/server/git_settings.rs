//! Serves the file of git's configuration that turns its untracked cache on (journal/design/untracked-cache.md).
//!
//! Without the fsmonitor hook, that cache is exact only for this server's directories, whose sizes change with their
//! entries. So it is on only for a process whose work tree has no other directory. The two nodes are not in the node table.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use fuser::{Errno, FileHandle, FopenFlags, OpenAccMode, ReplyData, ReplyOpen};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, openat, statat, statx};
use weir_fsmonitor::{has_leading_tree_extension, read_mounts};
use weir_gitdir::settings::{SERVED_DIRECTORY_NAME, SERVED_FILE_NAME};
use weir_os::mount_table::MountTable;

use super::Shared;
use super::mounting::read_namespace;
use super::nodes::{Attributes, NodeId, ROOT};
use super::requester::Requester;
use super::volume::NodeStat;
use crate::disk::has_mount_table_changed;

const DIRECTORY_NODE: NodeId = NodeId::MAX - 2;
pub(super) const FILE_NODE: NodeId = NodeId::MAX - 1;
/// By file handle. They have one length, since the kernel caches the size.
const CONTENTS: [&[u8]; 2] = [
    b"[core]\n\tuntrackedCache = no\n",
    b"[core]\n\tuntrackedCache = on\n",
];

/// The tree as one mount of it shows it.
struct View {
    mount_id: u64,
    /// That of the mount's namespace.
    table_file: File,
    is_exact: bool,
}

/// That of the last reader. One git command opens the file four times, and a table may have thousands of mounts.
#[derive(Default)]
pub(super) struct LastView(Mutex<Option<View>>);

impl LastView {
    /// The open table keeps the namespace of a sandbox that has ended.
    pub(super) fn clear(&self) {
        *self.0.lock() = None;
    }
}

pub(super) fn find_served_node(parent: NodeId, name: &[u8]) -> Option<NodeStat> {
    match parent {
        ROOT if name == SERVED_DIRECTORY_NAME.as_bytes() => stat_served_node(DIRECTORY_NODE),
        DIRECTORY_NODE if name == SERVED_FILE_NAME.as_bytes() => stat_served_node(FILE_NODE),
        _ => None,
    }
}

pub(super) fn stat_served_node(id: NodeId) -> Option<NodeStat> {
    let (file_type, permissions) = match id {
        DIRECTORY_NODE => (FileType::Directory, 0o111),
        FILE_NODE => (FileType::RegularFile, 0o444),
        _ => return None,
    };
    Some(NodeStat {
        id,
        file_type,
        size: CONTENTS[0].len() as u64,
        block_count: 1,
        link_count: 1,
        attributes: Attributes {
            permissions,
            user_id: 0,
            group_id: 0,
            modified: 0,
            changed: 0,
        },
    })
}

pub(super) fn open_served_file(
    shared: &Shared,
    requester: Requester,
    mode: OpenAccMode,
    reply: ReplyOpen,
) {
    if mode != OpenAccMode::O_RDONLY {
        return reply.error(Errno::EACCES);
    }
    let is_exact = sees_only_served_directories(shared, requester) == Some(true)
        && is_index_trusted(shared) == Some(true);
    // The page cache has the usual content, which then needs no request. The other one bypasses it.
    let cache_flag = match is_exact {
        true => FopenFlags::FOPEN_KEEP_CACHE,
        false => FopenFlags::FOPEN_DIRECT_IO,
    };
    reply.opened(
        FileHandle(is_exact.into()),
        cache_flag | FopenFlags::FOPEN_NOFLUSH,
    );
}

pub(super) fn read_served_file(handle: FileHandle, offset: u64, length: u32, reply: ReplyData) {
    let content = CONTENTS[usize::from(handle.0 == 1)];
    let rest = content.get(offset as usize..).unwrap_or_default();
    reply.data(&rest[..rest.len().min(length as usize)]);
}

/// dulwich changes entries, and copies the cache unchanged. Unlike git and weir, it drops the TREE extension.
fn is_index_trusted(shared: &Shared) -> Option<bool> {
    // Neither path leads through the mount. Only a sandboxed tree has `.weir/public`.
    let path = match statat(&shared.directory, "../public", AtFlags::SYMLINK_NOFOLLOW) {
        Ok(_) => shared.find_root().ok()?.with_file_name("git/index"),
        Err(_) => "../git/index".into(),
    };
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let index = openat(&shared.directory, path, flags, Mode::empty()).ok()?;
    has_leading_tree_extension(&index.into())
}

/// git reads its configuration in the root of its work tree. Returns `None` if `/proc` does not show `requester`.
fn sees_only_served_directories(shared: &Shared, requester: Requester) -> Option<bool> {
    // These flags make no request to any server.
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    let path = format!("/proc/{}/cwd", requester.0);
    let directory = statx(CWD, path, flags, StatxFlags::INO | StatxFlags::MNT_ID).ok()?;
    let device = (directory.stx_dev_major, directory.stx_dev_minor);
    if directory.stx_ino != ROOT || shared.device.get() != Some(&device) {
        return Some(false);
    }
    let mount_id = directory.stx_mnt_id;
    let mut last_view = shared.last_git_view.0.lock();
    // Each poll of a table reports a change only once.
    let is_current =
        |view: &View| view.mount_id == mount_id && !has_mount_table_changed(&view.table_file);
    let view = match last_view.take().filter(is_current) {
        Some(view) => view,
        None => examine_view(shared, requester, mount_id)?,
    };
    Some(last_view.insert(view).is_exact)
}

fn examine_view(shared: &Shared, requester: Requester, mount_id: u64) -> Option<View> {
    let mut table_file = File::open(format!("/proc/{}/mountinfo", requester.0)).ok()?;
    let mut text = Vec::new();
    let namespace = fs::read_link(format!("/proc/{}/ns/mnt", requester.0));
    if namespace.is_ok_and(|name| {
        read_namespace().is_ok_and(|own_name| own_name == name.as_os_str().as_bytes())
    }) {
        text = read_mounts(Path::new(&format!("/proc/{}/cwd", requester.0))).ok()?;
    } else {
        table_file.read_to_end(&mut text).ok()?;
    }
    let table = MountTable::parse(&text)?;
    let masked_paths = table.list_masked_paths(table.find_mount_point(mount_id)?, false);
    let nodes = &shared.volume.state.lock().table;
    let is_harmless = |path: &Path| {
        let (id, is_found) = nodes.resolve_path(path.as_os_str().as_bytes());
        // Only a file can be mounted on a file, and git does not list `.weir` or `.git`.
        (is_found && nodes.get(id).is_ok_and(|node| !node.content.is_directory()))
            || (path.iter().next()).is_some_and(|name| name == ".weir" || name == ".git")
    };
    Some(View {
        mount_id,
        table_file,
        is_exact: masked_paths.iter().all(|path| is_harmless(path)),
    })
}
