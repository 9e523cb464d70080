//! Collects the stores that processes have made through mappings. The server learns of one only when its page is
//! written back. On FUSE only an fsync waits for that, and `syncfs` may even skip the page.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use fuser::INodeNo;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::Shared;
use super::mounting::{open_path, run_isolated};
use super::nodes::NodeId;

/// Returns once the pages that are dirty now are in their backing files.
pub(super) fn collect_dirty_pages(shared: &Shared) -> io::Result<()> {
    let ids = shared.mappable_files.list_ids();
    let state = shared.volume.state.lock();
    let has_pages = |&id: &NodeId| {
        let node = state.table.get(id);
        node.is_ok_and(|node| node.link_count > 0)
    };
    let ids = ids.into_iter().filter(has_pages);
    let mut files = Vec::from_iter(ids.map(|id| (id, state.table.find_path(id))));
    drop(state);
    if files.is_empty() {
        return Ok(());
    }
    let root = shared.find_root()?;
    let unreachable_files = run_isolated(move || {
        files.retain(|(id, path)| {
            path.as_ref()
                .is_none_or(|path| write_back_file(&root, *id, path).is_err())
        });
        Ok(files)
    })?;
    // A file may have been renamed meanwhile, or be hidden by a mount. An invalidation needs no path, but writes
    // each dirty page by itself and evicts the file.
    for (id, _) in unreachable_files {
        shared.notifier.wait().inval_inode(INodeNo(id), 0, 0)?;
    }
    Ok(())
}

/// Gives each [unobserved](super::state::State::unobserved_ids) edit a new ctime, so that no fingerprint from before
/// this call matches it. A store into a page that is dirty changes no timestamp.
pub(super) fn expose_unobserved_writes(shared: &Shared) -> io::Result<()> {
    let (files, mut state) = (&shared.volume.files, shared.volume.state.lock());
    let mut changed_ids = Vec::new();
    for id in Vec::from_iter(state.unobserved_ids.iter().copied()) {
        let node = state.table.get(id).ok();
        let backing_id = node.and_then(|node| node.content.get_backing_id());
        if let Some(backing_id) = backing_id {
            files.update_change_time(backing_id)?;
            changed_ids.push(id);
        }
        if !backing_id.is_some_and(|id| files.has_writer(id)) {
            state.unobserved_ids.remove(&id);
        }
    }
    drop(state);
    let notifier = shared.notifier.wait();
    let mut changed_ids = changed_ids.into_iter();
    changed_ids.try_for_each(|id| notifier.inval_inode(INodeNo(id), 0, 0))
}

/// Fails if `path` no longer leads to the node `id`.
fn write_back_file(root: &Path, id: NodeId, path: &[u8]) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    // The whole path may be too long for one call.
    let open_child = |parent: OwnedFd, name| rustix::fs::openat(parent, name, flags, Mode::empty());
    let root = open_path(root)?;
    let device = rustix::fs::fstat(&root)?.st_dev;
    let file = path
        .split(|&byte| byte == b'/')
        .try_fold(root, open_child)?;
    let stat = rustix::fs::fstat(&file)?;
    if (stat.st_dev, stat.st_ino) != (device, id) {
        return Err(Errno::STALE.into());
    }
    // A failed writeback is reported to the file's writers, as on any file system.
    let _ = rustix::fs::fdatasync(&file);
    Ok(())
}
