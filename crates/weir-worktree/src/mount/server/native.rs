//! Ignored build directories, on which a directory of the underlying file system is mounted.
//!
//! The kernel refuses to remove or rename a mount point. So the entry of a native directory is not cached, and each
//! lookup decides: one for such a call unmounts the directory, and any other mounts it, before the caller goes on.
//! Whatever reaches a native directory through FUSE, such as an update, turns it into an ordinary one.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, mount_bind, unmount};
use weir_format::limits::MAX_IGNORE_FILE_BYTES;
use weir_format::path::to_prefix;

use super::Shared;
use super::backing::{BACKING_DIRECTORY, BackingFiles, get_descriptor_path, to_attributes};
use super::mounting::{open_path, start_isolated};
use super::nodes::{BackingId, Content, NodeId, NodeTable};
use super::requester::{Requester, SystemCall};
use super::state::Transaction;
use super::volume::Volume;
use crate::mount::MOUNT_DIRECTORY;
use crate::scan::is_directory_ignored;

/// Files cannot be renamed or linked into a mount, and some projects have thousands of ignored directories. So only
/// these names qualify, alone or before a `-`, `_` or `.`.
const BUILD_DIRECTORY_NAMES: [&str; 17] = [
    ".build",
    ".gradle",
    ".next",
    ".nuxt",
    ".stack-work",
    ".tox",
    ".venv",
    ".zig-cache",
    "_build",
    "build",
    "cmake-build",
    "dist",
    "node_modules",
    "obj",
    "out",
    "target",
    "venv",
];
const MAX_NATIVE_DIRECTORY_COUNT: usize = 256;
/// cargo fills a directory with this prefix, and renames it to `target`.
const CARGO_PREFIX: &[u8] = b"target";
const MAX_RENAMED_FILE_COUNT: usize = 4;

/// After this many lookups without a pause, an entry is cached for [`BURST_TIME_TO_LIVE`].
const BURST_LOOKUP_COUNT: u32 = 1024;
const MAX_BURST_PAUSE: Duration = Duration::from_millis(50);
/// The kernel rounds it up to one tick.
const BURST_TIME_TO_LIVE: Duration = Duration::from_millis(1);
/// How many lookups after that of a deletion are not cached.
const DELETION_LOOKUP_COUNT: u32 = 64;
/// Mounting waits for the lookup that asked for it, if the kernel has evicted the entry.
const MOUNT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct NativeDirectories(Mutex<HashMap<NodeId, BindMount>>);

#[derive(Default)]
struct BindMount {
    is_mounted: bool,
    /// A call that has timed out.
    pending_result: Option<Receiver<io::Result<()>>>,
    burst_lookup_count: u32,
    last_lookup_time: Option<Instant>,
}

impl NativeDirectories {
    /// Mounts every native directory of the tree that is mounted at `root`.
    pub(super) fn mount_all(&self, volume: &Volume, root: &Path) {
        let contents: Vec<_> = volume.state.lock().table.iterate_contents().collect();
        let mut mounts = self.0.lock();
        for (id, content) in contents {
            if let Content::Native(_) = content {
                log_failure(
                    mounts
                        .entry(id)
                        .or_default()
                        .set_mounted(volume, root, id, true),
                );
            }
        }
    }

    /// Mounts or unmounts the directory `id`, which `requester` looks up as `name`. Returns the entry's time to live.
    pub(super) fn handle_lookup(
        &self,
        shared: &Shared,
        requester: Requester,
        id: NodeId,
        name: &[u8],
    ) -> Duration {
        let system_call = requester.read_system_call();
        let mut mounts = self.0.lock();
        let mount = mounts.entry(id).or_default();
        let should_mount = match &system_call {
            SystemCall::RemoveOrRename(paths) => {
                !paths.iter().any(|path| is_only_last_component(path, name))
            }
            SystemCall::Unlink | SystemCall::Other => true,
        };
        if mount.is_mounted != should_mount {
            log_failure(
                shared
                    .find_root()
                    .and_then(|root| mount.set_mounted(&shared.volume, &root, id, should_mount)),
            );
        }
        let last_time = mount.last_lookup_time.replace(Instant::now());
        mount.burst_lookup_count = match system_call {
            _ if last_time.is_none_or(|time| time.elapsed() > MAX_BURST_PAUSE) => 0,
            SystemCall::Other => BURST_LOOKUP_COUNT.min(mount.burst_lookup_count + 1),
            _ => mount
                .burst_lookup_count
                .saturating_sub(DELETION_LOOKUP_COUNT),
        };
        // A tool may rename a directory such as `dist.tmp` as soon as it has filled it.
        let has_final_name = BUILD_DIRECTORY_NAMES.map(str::as_bytes).contains(&name);
        if has_final_name && mount.burst_lookup_count == BURST_LOOKUP_COUNT {
            BURST_TIME_TO_LIVE
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether a new directory `name` in `parent` is to be native.
    pub(super) fn is_eligible(
        &self,
        volume: &Volume,
        requester: Requester,
        parent: NodeId,
        name: &[u8],
    ) -> bool {
        let is_build_name = BUILD_DIRECTORY_NAMES.iter().any(|build_name| {
            matches!(
                name.strip_prefix(build_name.as_bytes()),
                Some([] | [b'-' | b'_' | b'.', ..])
            )
        });
        if !is_build_name {
            return false;
        }
        let parent_path = {
            let mut mounts = self.0.lock();
            let table = &volume.state.lock().table;
            mounts.retain(|&id, _| get_backing_id(table, id).is_some());
            table
                .find_path(parent)
                .filter(|_| mounts.len() < MAX_NATIVE_DIRECTORY_COUNT)
        };
        let read_file = |path: &[u8]| {
            let (id, is_found) = volume.state.lock().table.resolve_path(path);
            if !is_found
                || volume.read_attributes(requester, id).ok()?.file_type != FileType::RegularFile
            {
                return None;
            }
            volume
                .read_bytes(requester, id, 0, MAX_IGNORE_FILE_BYTES)
                .ok()
        };
        parent_path.is_some_and(|path| {
            is_directory_ignored(&[&to_prefix(&path), name].concat(), read_file)
        })
    }

    /// Turns `id` into an ordinary directory with the same files, if it is native.
    pub(super) fn demote_directory(&self, shared: &Shared, id: NodeId) -> io::Result<()> {
        let volume = &shared.volume;
        if get_backing_id(&volume.state.lock().table, id).is_none() {
            return Ok(());
        }
        let mut mounts = self.0.lock();
        mounts
            .entry(id)
            .or_default()
            .set_mounted(volume, &shared.find_root()?, id, false)?;
        let mut state = volume.state.lock();
        let Some(backing_id) = get_backing_id(&state.table, id) else {
            return Ok(());
        };
        state.record_change(id, None);
        state.run_transaction(|transaction| {
            import_directory(transaction, &volume.files, id, backing_id)
        })
    }
}

impl BindMount {
    fn set_mounted(
        &mut self,
        volume: &Volume,
        root: &Path,
        id: NodeId,
        should_mount: bool,
    ) -> io::Result<()> {
        log_failure(self.wait_for_result());
        let state = volume.state.lock();
        let (Some(backing_id), Some(path)) =
            (get_backing_id(&state.table, id), state.table.find_path(id))
        else {
            return Ok(());
        };
        drop(state);
        let source = root
            .join(MOUNT_DIRECTORY)
            .join(BACKING_DIRECTORY)
            .join(backing_id.to_string());
        let target = root.join(OsStr::from_bytes(&path));
        self.pending_result = Some(start_isolated(move || {
            // The path may have been renamed, so the descriptor must show the directory.
            let target = open_path(&target)?;
            let (found, backing) = (rustix::fs::fstat(&target)?, rustix::fs::stat(&source)?);
            let is_mounted = (found.st_dev, found.st_ino) == (backing.st_dev, backing.st_ino);
            match (is_mounted, should_mount) {
                (false, _) if found.st_ino != id => Err(Errno::STALE.into()),
                (false, true) => Ok(mount_bind(source, get_descriptor_path(&target))?),
                (true, false) => Ok(unmount(get_descriptor_path(&target), UnmountFlags::DETACH)?),
                _ => Ok(()),
            }
        })?);
        self.wait_for_result()?;
        self.is_mounted = should_mount;
        Ok(())
    }

    fn wait_for_result(&mut self) -> io::Result<()> {
        let Some(receiver) = self.pending_result.take() else {
            return Ok(());
        };
        let result = receiver.recv_timeout(MOUNT_TIMEOUT);
        if let Err(RecvTimeoutError::Timeout) = result {
            self.pending_result = Some(receiver);
        }
        result.map_err(io::Error::other)?
    }
}

fn log_failure(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot mount or unmount a build directory");
    }
}

fn get_backing_id(table: &NodeTable, id: NodeId) -> Option<BackingId> {
    match table.get(id).map(|node| (node.content, node.link_count)) {
        Ok((Content::Native(backing_id), 1..)) => Some(backing_id),
        _ => None,
    }
}

fn is_only_last_component(path: &[u8], name: &[u8]) -> bool {
    let components = path
        .split(|&byte| byte == b'/')
        .filter(|component| !component.is_empty());
    components
        .skip_while(|component| *component != name)
        .count()
        == 1
}

/// Returns the files of the directory `id`, if they are few enough and all edits.
fn list_movable_files(table: &NodeTable, id: NodeId) -> Option<Vec<(Vec<u8>, BackingId)>> {
    let directory = table.get(id).ok()?;
    if !matches!(directory.content, Content::Directory(_))
        || directory.count_entries() > MAX_RENAMED_FILE_COUNT
    {
        return None;
    }
    let mut files = Vec::new();
    for entry in directory.iterate_entries() {
        let node = table.get(entry.node).ok()?;
        let (Content::Edited(backing_id), 1) = (node.content, node.link_count) else {
            return None;
        };
        files.push((entry.name.to_vec(), backing_id));
    }
    Some(files)
}

/// Returns whether the kernel may cache the entry `name` of `id`: not if that is native, or a rename is likely to make it so.
pub(super) fn is_entry_cacheable(table: &NodeTable, name: &[u8], id: NodeId) -> bool {
    get_backing_id(table, id).is_none()
        && !(name.starts_with(CARGO_PREFIX) && list_movable_files(table, id).is_some())
}

/// Makes the directory `id` native, if it has only a few edited files.
pub(super) fn promote_directory(volume: &Volume, id: NodeId) -> io::Result<()> {
    let (files, mut state) = (&volume.files, volume.state.lock());
    let Some(entries) = list_movable_files(&state.table, id) else {
        return Ok(());
    };
    files.create_file(|backing_id| {
        let directory = files.get_path(backing_id);
        fs::create_dir(&directory)?;
        for (name, file_id) in &entries {
            fs::hard_link(
                files.get_path(*file_id),
                directory.join(OsStr::from_bytes(name)),
            )?;
        }
        files.set_attributes(backing_id, volume.stat_node(&state.table, id)?.attributes)?;
        state.run_transaction(|transaction| {
            for (name, _) in &entries {
                transaction.set_entry(id, name, None)?;
            }
            transaction.set_content(id, Content::Native(backing_id))
        })
    })
}

/// Gives `id` a node for everything below its backing directory. Hard links leave that whole until the log is durable.
fn import_directory(
    transaction: &mut Transaction<'_>,
    files: &BackingFiles,
    id: NodeId,
    backing_id: BackingId,
) -> io::Result<()> {
    let read_content =
        |path: &Path| rustix::fs::lstat(path).map(|stat| Content::Directory(to_attributes(&stat)));
    let mut directories: Vec<(NodeId, PathBuf)> = vec![(id, files.get_path(backing_id))];
    let mut ids_by_inode = HashMap::new();
    transaction.set_content(id, read_content(&files.get_path(backing_id))?)?;
    while let Some((parent, path)) = directories.pop() {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let (name, path) = (entry.file_name().into_encoded_bytes(), entry.path());
            if entry.file_type()?.is_dir() {
                directories.push((
                    transaction.create_node(parent, &name, read_content(&path)?)?,
                    path,
                ));
            } else if let Some(&id) = ids_by_inode.get(&entry.ino()) {
                transaction.set_entry(parent, &name, Some(id))?;
            } else {
                let id = files.create_file(|backing_id| {
                    fs::hard_link(&path, files.get_path(backing_id))?;
                    transaction.create_node(parent, &name, Content::Edited(backing_id))
                })?;
                ids_by_inode.insert(entry.ino(), id);
            }
        }
    }
    Ok(())
}
