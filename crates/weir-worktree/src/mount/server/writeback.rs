//! Collects the stores that processes have made through mappings. The server learns of one only when its page is
//! written back. On FUSE only an fsync waits for that, and `syncfs` may even skip the page.

use std::collections::HashMap;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::Shared;
use super::mounting::{open_path, run_isolated};
use super::nodes::NodeId;

/// How often a file is looked for again, if processes keep renaming it.
const MAX_ATTEMPT_COUNT: usize = 100;

/// How often each file is open for reading and writing, which a writable mapping needs. The kernel releases a file only
/// after its last mapping is gone and written back.
#[derive(Default)]
pub(super) struct MappableFiles(Mutex<HashMap<NodeId, usize>>);

impl MappableFiles {
    pub(super) fn record_open(&self, id: NodeId) {
        *self.0.lock().entry(id).or_default() += 1;
    }

    pub(super) fn record_release(&self, id: NodeId) {
        let mut counts = self.0.lock();
        if let Some(count @ 2..) = counts.remove(&id) {
            counts.insert(id, count - 1);
        }
    }
}

/// Returns once the pages that are dirty now are in their backing files.
pub(super) fn collect_dirty_pages(shared: &Shared) -> io::Result<()> {
    let ids = Vec::from_iter(shared.mappable_files.0.lock().keys().copied());
    let mut files = Vec::from_iter(ids.into_iter().map(|id| (id, Vec::new())));
    for _ in 0..MAX_ATTEMPT_COUNT {
        let state = shared.volume.state.lock();
        files.retain_mut(|(id, path)| {
            let found_path = state.table.find_any_path(*id);
            found_path.map(|found_path| *path = found_path).is_some()
        });
        drop(state);
        if files.is_empty() {
            return Ok(());
        }
        let root = shared.find_root()?;
        files = run_isolated(move || {
            files.retain(|(id, path)| write_back_file(&root, *id, path).is_err());
            Ok(files)
        })?;
    }
    Err(Errno::BUSY.into())
}

/// Fails if `path` no longer leads to the node `id`.
fn write_back_file(root: &Path, id: NodeId, path: &[u8]) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    // The whole path may be too long for one call.
    let open_child = |parent: OwnedFd, name| rustix::fs::openat(parent, name, flags, Mode::empty());
    let file = path
        .split(|&byte| byte == b'/')
        .try_fold(open_path(root)?, open_child)?;
    if rustix::fs::fstat(&file)?.st_ino != id {
        return Err(Errno::STALE.into());
    }
    // A failed writeback is reported to the file's writers, as on any file system.
    let _ = rustix::fs::fdatasync(&file);
    Ok(())
}
