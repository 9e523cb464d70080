//! Opens and releases files (journal/design/shared-content.md).
//!
//! The kernel serves all descriptions of an inode either from its page cache, or by passthrough from one file.
//!
//! | The first description is of | It is served |
//! |---|---|
//! | An edit | From the backing file |
//! | A stored file, for a [search](super::searches) | From the leaf's object, so that no tree caches a copy |
//! | Any other stored file, or where passthrough is not permitted | From the page cache, which its `open` fills from the object. The first write makes it an edit |
//!
//! A mapping that is passed through outlasts its description's release. Only a lease on the backing file reveals it.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use fuser::{BackingId as Registration, FopenFlags, INodeNo, LockOwner, LockType, OpenAccMode};
use parking_lot::MutexGuard;
use rustix::fs::OFlags;
use rustix::io::Errno;
use weir_format::path::split_path;
use weir_format::{Id, Kind};

use super::Shared;
use super::access::{Access, begin_access, end_access};
use super::locks::LockRequest;
use super::nodes::{Content, Node, NodeId};
use super::requester::Requester;
use super::searches::list_next_blobs;
use super::state::State;
use crate::mount::protocol::MAX_SMALL_BLOB_BYTES;

/// How long an edit waits for a search to close its file.
pub(crate) const MAX_SEARCH_READ_DURATION: Duration = Duration::from_millis(100);
/// How long a split waits for its notification. A requester in `link` holds the lock that this needs.
const MAX_INVALIDATION_DURATION: Duration = Duration::from_secs(2);

/// How the kernel serves the open descriptions of a node.
#[derive(Default)]
pub(super) struct IoMode {
    description_count: u32,
    /// Is set while they are passed through: to the backing file of an edit, or to the object of a stored file.
    registration: Option<Arc<Registration>>,
    /// Whether the kernel may have pages from before a write that was passed through.
    has_stale_pages: bool,
    /// Whether the kernel may have its pages.
    pub is_cached: bool,
    /// The first node of a file that has been split. The kernel's entry may still lead to an earlier node than this.
    pub first_id: Option<NodeId>,
    /// Whether a later node has the edits of this file.
    pub was_split: bool,
}

impl IoMode {
    pub(super) fn is_passthrough(&self) -> bool {
        self.registration.is_some()
    }
}

pub(super) enum OpenedFile {
    Cached(FopenFlags),
    Passthrough(Arc<Registration>),
}

/// Opens the node `id`. `register` makes a file known to the kernel, which opens it again with the caller's flags.
/// That fails in a user namespace, and for a file on an overlay.
pub(super) fn open_node(
    shared: &Shared,
    requester: Requester,
    id: NodeId,
    mode: OpenAccMode,
    register: impl Fn(&File) -> io::Result<Registration>,
) -> io::Result<OpenedFile> {
    let mut state = shared.volume.state.lock();
    if mode == OpenAccMode::O_RDONLY {
        begin_access(&mut state, requester, id, Access::Read)?;
    } else {
        begin_write(shared, &mut state, requester, id)?;
    }
    let registration = register_file(shared, &mut state, requester, id, register);
    // The pages of a mapping that is passed through belong to the backing file, and outlast the server.
    if mode == OpenAccMode::O_RDWR
        && registration.is_none()
        && !state.table.get(id)?.io_mode.is_passthrough()
        && let Err(error) = shared.mappable_files.record_open(id)
    {
        end_access(&mut state, id, Access::Write);
        return Err(error);
    }
    let node = state.table.get_mut(id)?;
    if mode == OpenAccMode::O_RDONLY && registration.is_none() {
        fill_page_cache(shared, id, node);
    }
    let io_mode = &mut node.io_mode;
    io_mode.description_count += 1;
    if io_mode.description_count == 1 {
        io_mode.registration = registration.map(Arc::new);
    }
    let Some(registration) = io_mode.registration.clone() else {
        io_mode.is_cached = true;
        let mut flags = FopenFlags::FOPEN_NOFLUSH;
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, !io_mode.has_stale_pages);
        return Ok(OpenedFile::Cached(flags));
    };
    if mode != OpenAccMode::O_RDONLY {
        io_mode.has_stale_pages = true;
        node.version = node.version.wrapping_add(1);
    }
    if mode == OpenAccMode::O_RDWR {
        state.unobserved_ids.insert(id);
    }
    Ok(OpenedFile::Passthrough(registration))
}

/// Stores the object of the small, uncached file `node` in the kernel's page cache, which saves the `read` request.
///
/// The state must be locked. No process can then have a mapping or lock a page for a request, so the notification
/// overwrites no edit and waits for no request.
fn fill_page_cache(shared: &Shared, id: NodeId, node: &Node) {
    let io_mode = &node.io_mode;
    if !(io_mode.is_cached || io_mode.has_stale_pages)
        && node.users.count == 1
        && let (Content::Stored(file, _), Some(size @ 1..=MAX_SMALL_BLOB_BYTES)) =
            (node.content, node.size)
        && file.content.kind == Kind::Blob
        && let Some(objects) = shared.volume.store.get_objects()
        && let Some(bytes) = objects.read_object(file.content.id, size, 0, usize::MAX)
    {
        // After a failure the kernel sends a `read`.
        let _ = shared.notifier.wait().store(INodeNo(id), 0, &bytes);
    }
}

/// Returns the file to which the first description of the node `id` is passed through, if any.
fn register_file(
    shared: &Shared,
    state: &mut MutexGuard<'_, State>,
    requester: Requester,
    id: NodeId,
    register: impl Fn(&File) -> io::Result<Registration>,
) -> Option<Registration> {
    let node = state.table.get(id).ok()?;
    if node.io_mode.description_count > 0 {
        return None;
    }
    let (content, size) = (node.content, node.size);
    let file = match content {
        Content::Edited(backing_id) if shared.is_passthrough_enabled() => {
            let file = shared.volume.files.open_file(backing_id, OFlags::RDONLY);
            return register(&file.ok()?).ok();
        }
        Content::Stored(file, _) if file.content.kind == Kind::Blob => file,
        _ => return None,
    };
    // The kernel retries only once after `ESTALE`, so a file is split only once.
    if node.io_mode.is_cached
        || node.io_mode.first_id.is_some()
        || node.users.writer_count > 0
        || !state.searches.record_read(requester)
    {
        return None;
    }
    let registration = MutexGuard::unlocked(state, || {
        let object = open_object(shared, requester, id, file.content.id, size?)?;
        register(&object)
            .ok()
            .filter(|_| shared.is_passthrough_enabled())
    });
    let node = state.table.get(id).ok()?;
    registration.filter(|_| node.content == content && node.users.writer_count == 0)
}

/// Opens the object `blob_id` of the node `id`. If it is absent, it is decoded with those of the next files.
fn open_object(
    shared: &Shared,
    requester: Requester,
    id: NodeId,
    blob_id: Id,
    size: u64,
) -> Option<File> {
    let store = &shared.volume.store;
    let objects = store.get_objects()?;
    objects.open_for_passthrough(blob_id, size).or_else(|| {
        if objects.find_length(blob_id).is_some() {
            return None;
        }
        let next_ids = list_next_blobs(&shared.volume.state.lock().table, id);
        let ids = [vec![blob_id], next_ids.unwrap_or_default()].concat();
        // If this fails, the read reports its own error.
        store.decode_blobs(requester, &ids).ok()?;
        objects.open_for_passthrough(blob_id, size)
    })
}

/// As [`begin_access`] for [`Access::Write`]. Afterwards no description of the node is passed through to an object.
pub(super) fn begin_write(
    shared: &Shared,
    state: &mut MutexGuard<'_, State>,
    requester: Requester,
    id: NodeId,
) -> io::Result<()> {
    begin_access(state, requester, id, Access::Write)?;
    state.searches.record_edit(requester);
    let uses_object = |state: &mut State| {
        let node = state.table.get(id);
        node.is_ok_and(|node| {
            node.io_mode.is_passthrough() && matches!(node.content, Content::Stored(..))
        })
    };
    if !uses_object(state) {
        return Ok(());
    }
    let is_replaced = |state: &State| state.table.get(id).is_ok_and(|node| node.was_replaced);
    let was_replaced = is_replaced(state);
    let deadline = Instant::now() + MAX_SEARCH_READ_DURATION;
    let ended = &shared.volume.passthrough_ended;
    ended.wait_while_until(state, uses_object, deadline);
    // An update or another edit may have given the path a new node during the wait.
    if !uses_object(state) && is_replaced(state) == was_replaced {
        return Ok(());
    }
    let result = split_node(shared, state, id);
    end_access(state, id, Access::Write);
    result.and(Err(Errno::STALE.into()))
}

/// Gives the path of the stored file `id` a new node, since the kernel cannot move its descriptions to a copy.
/// After `ESTALE`, the kernel finds that node. The two share their locks.
fn split_node(shared: &Shared, state: &mut MutexGuard<'_, State>, id: NodeId) -> io::Result<()> {
    let node = state.table.get(id)?;
    let (content, parent) = (node.content, node.parent);
    let Some(path) = state.table.find_path(id).filter(|_| node.link_count > 0) else {
        return Ok(());
    };
    let name = split_path(&path).1;
    let new_id =
        state.run_transaction(|transaction| transaction.replace_node(parent, name, content))?;
    state.table.get_mut(new_id)?.io_mode.first_id = Some(id);
    let node = state.table.get_mut(id)?;
    (node.was_replaced, node.io_mode.was_split) = (true, true);

    // A listing that is in flight restores the old entry. The notification waits for it, on the directory's lock.
    let (notifier, name) = (shared.notifier.wait().clone(), name.to_vec());
    let (sender, receiver) = mpsc::channel();
    let invalidate = move || notifier.inval_entry(INodeNo(parent), OsStr::from_bytes(&name));
    MutexGuard::unlocked(state, || {
        std::thread::Builder::new().spawn(move || sender.send(invalidate()))?;
        let result = receiver.recv_timeout(MAX_INVALIDATION_DURATION);
        result.unwrap_or(Ok(()))
    })
}

/// Returns the id under which the locks of the node `id` are kept.
pub(super) fn get_lock_id(state: &State, id: NodeId) -> NodeId {
    let node = state.table.get(id).ok();
    node.and_then(|node| node.io_mode.first_id).unwrap_or(id)
}

/// Returns whether the description was passed through to an object.
pub(super) fn release_node(
    shared: &Shared,
    id: NodeId,
    mode: OpenAccMode,
    lock_owner: Option<LockOwner>,
) -> io::Result<bool> {
    let mut state = shared.volume.state.lock();
    if let Some(owner) = lock_owner {
        shared.locks.try_lock(LockRequest {
            file_id: get_lock_id(&state, id),
            owner,
            lock_type: LockType::Unlock,
        });
    }
    let node = state.table.get_mut(id)?;
    let is_stored = matches!(node.content, Content::Stored(..));
    let io_mode = &mut node.io_mode;
    let is_passthrough = io_mode.is_passthrough();
    io_mode.description_count -= 1;
    if io_mode.description_count == 0 {
        io_mode.registration = None;
        // An `open` without `FOPEN_KEEP_CACHE` has dropped the pages.
        io_mode.has_stale_pages &= is_passthrough;
        io_mode.is_cached &= !is_passthrough;
    }
    let access = match mode {
        OpenAccMode::O_RDONLY => Access::Read,
        _ => Access::Write,
    };
    end_access(&mut state, id, access);
    drop(state);
    if is_passthrough {
        shared.volume.passthrough_ended.notify_all();
    }
    match (mode, is_passthrough) {
        // A store through a mapping has changed the times of the backing file only.
        (OpenAccMode::O_RDWR, true) => shared.notifier.wait().inval_inode(INodeNo(id), -1, 0)?,
        (OpenAccMode::O_RDWR, false) => shared.mappable_files.record_release(id),
        _ => {}
    }
    Ok(is_passthrough && is_stored)
}
