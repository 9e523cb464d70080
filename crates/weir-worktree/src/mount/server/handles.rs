//! Opens and releases files.
//!
//! The kernel serves all descriptions of an inode either from its page cache, or by passthrough from one backing file.
//! An edit is passed through where that is permitted. A stored file is cached, so that a reader sees a later writer's
//! bytes and shares its locks. The first `open` fills its pages, which saves the `read` request.

use std::fs::File;
use std::io;
use std::sync::Arc;

use fuser::{BackingId as Registration, FileHandle, FopenFlags, INodeNo, OpenAccMode};
use rustix::fs::OFlags;
use weir_format::Kind;

use super::Shared;
use super::access::{Access, begin_access, end_access};
use super::nodes::{Content, NodeId};
use super::requester::Requester;
use super::state::State;

const CACHED_HANDLE: FileHandle = FileHandle(0);
pub(super) const PASSTHROUGH_HANDLE: FileHandle = FileHandle(1);
/// A process may read only the start of a larger file.
const MAX_FILLED_BYTES: u64 = 256 << 10;

/// How the kernel serves the open descriptions of a node.
#[derive(Default)]
pub(super) struct IoMode {
    description_count: u32,
    /// Is set while they are passed through.
    registration: Option<Arc<Registration>>,
    /// Whether the kernel may have pages from before a write that was passed through.
    has_stale_pages: bool,
    /// Whether the kernel may have its pages.
    pub is_cached: bool,
}

impl IoMode {
    pub(super) fn is_passthrough(&self) -> bool {
        self.registration.is_some()
    }
}

pub(super) enum OpenedFile {
    Cached(FileHandle, FopenFlags),
    Passthrough(Arc<Registration>),
}

static VARIANT: std::sync::LazyLock<String> =
    std::sync::LazyLock::new(|| std::env::var("WEIR_STORED_FILES").unwrap_or_default());

/// Opens the node `id`. `register` makes a backing file known to the kernel.
pub(super) fn open_node(
    shared: &Shared,
    requester: Requester,
    id: NodeId,
    mode: OpenAccMode,
    register: impl FnOnce(&File) -> io::Result<Registration>,
) -> io::Result<OpenedFile> {
    let mut state = shared.volume.state.lock();
    begin_access(&mut state, requester, id, to_access(mode))?;
    if mode == OpenAccMode::O_RDWR
        && let Err(error) = shared.mappable_files.record_open(id)
    {
        end_access(&mut state, id, to_access(mode));
        return Err(error);
    }
    let node = state.table.get_mut(id)?;
    node.io_mode.description_count += 1;
    if let (Content::Stored(file, _), true) = (node.content, *VARIANT == "passthrough") {
        // Only for measuring searches: this variant has no copy for a writer.
        if node.io_mode.description_count == 1 && mode == OpenAccMode::O_RDONLY {
            let file = parking_lot::MutexGuard::unlocked(&mut state, || {
                let objects = shared.volume.store.get_objects()?;
                register(&objects.open_object(file.content.id)?).ok()
            });
            state.table.get_mut(id)?.io_mode.registration = file.map(Arc::new);
        }
    } else if let (Content::Edited(backing_id), 1) = (node.content, node.io_mode.description_count)
        && shared.is_passthrough_enabled()
    {
        // The kernel opens it again with the caller's flags. It refuses in a user namespace, or for a file on an overlay.
        let file = shared.volume.files.open_file(backing_id, OFlags::RDONLY);
        node.io_mode.registration = file.and_then(|file| register(&file)).ok().map(Arc::new);
    }
    let node = state.table.get_mut(id)?;
    if let Some(registration) = node.io_mode.registration.clone() {
        node.io_mode.has_stale_pages = true;
        if mode != OpenAccMode::O_RDONLY {
            node.version = node.version.wrapping_add(1);
        }
        if mode == OpenAccMode::O_RDWR {
            state.unobserved_ids.insert(id);
        }
        return Ok(OpenedFile::Passthrough(registration));
    }
    let mut flags = FopenFlags::FOPEN_NOFLUSH;
    flags.set(FopenFlags::FOPEN_KEEP_CACHE, !node.io_mode.has_stale_pages);
    let was_cached = std::mem::replace(&mut node.io_mode.is_cached, true);
    let should_fill = !was_cached && !node.io_mode.has_stale_pages && *VARIANT != "read";
    drop(state);
    if mode != OpenAccMode::O_RDONLY {
        wait_for_fills(shared);
    } else if should_fill {
        fill_pages(shared, id);
    }
    Ok(OpenedFile::Cached(CACHED_HANDLE, flags))
}

/// Must follow [`begin_access`] and precede the edit, which a running fill would overwrite in the page cache.
pub(super) fn wait_for_fills(shared: &Shared) {
    drop(shared.fill_lock.write());
}

/// Gives the kernel the pages of the small stored file `id`, if it is an object and the caller is its only user.
fn fill_pages(shared: &Shared, id: NodeId) -> Option<()> {
    let objects = shared.volume.store.get_objects()?;
    let _guard = shared.fill_lock.read();
    let state = shared.volume.state.lock();
    let node = state.table.get(id).ok()?;
    // Another user's `read` may hold a page, for as long as it waits for the daemon.
    let (Content::Stored(file, _), Some(size @ 1..=MAX_FILLED_BYTES), 1) =
        (node.content, node.size, node.users.count)
    else {
        return None;
    };
    drop(state);
    let content = Some(file.content).filter(|content| content.kind == Kind::Blob)?;
    let bytes = objects.read_object(content.id, size, 0, usize::MAX)?;
    shared.notifier.wait().store(INodeNo(id), 0, &bytes).ok()
}

pub(super) fn release_node(shared: &Shared, id: NodeId, mode: OpenAccMode, handle: FileHandle) {
    if mode == OpenAccMode::O_RDWR {
        shared.mappable_files.record_release(id);
        if handle == PASSTHROUGH_HANDLE {
            // A store through a mapping has changed the times of the backing file only.
            let _ = shared.notifier.wait().inval_inode(INodeNo(id), -1, 0);
        }
    }
    let mut state = shared.volume.state.lock();
    end_access(&mut state, id, to_access(mode));
    let registration = close_description(&mut state, id);
    if *VARIANT == "evict"
        && let Ok(node) = state.table.get_mut(id)
    {
        node.io_mode.is_cached = false;
        drop(state);
        let _ = shared.notifier.wait().inval_inode(INodeNo(id), 0, 0);
        return;
    }
    // The kernel may have forgotten the node already.
    state.release_node(id);
    drop(state);
    if registration.is_some() {
        shared.volume.passthrough_ended.notify_all();
    }
}

/// Returns the registration of the node's last description.
fn close_description(state: &mut State, id: NodeId) -> Option<Arc<Registration>> {
    let io_mode = &mut state.table.get_mut(id).ok()?.io_mode;
    io_mode.description_count -= 1;
    if io_mode.description_count > 0 {
        return None;
    }
    // An `open` without `FOPEN_KEEP_CACHE` has dropped them.
    io_mode.has_stale_pages = io_mode.is_passthrough();
    io_mode.registration.take()
}

fn to_access(mode: OpenAccMode) -> Access {
    match mode {
        OpenAccMode::O_RDONLY => Access::Read,
        _ => Access::Write,
    }
}
