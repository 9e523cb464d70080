//! Answers the requests of the process that owns the leaf: listings, updates and commits.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::io::Errno;
use serde::Serialize;
use weir_format::path::{is_reserved, iterate_ancestors, split_path, to_path, to_prefix};
use weir_format::{FileState, Id, Mode, Reference};
use weir_os::files::allow_absence;
use weir_os::threads::run_concurrently;

use super::backing::get_descriptor_path;
use super::base::{BaseRecord, install_base_files, load_base_file};
use super::cursor::DirectoryCursor;
use super::invalidation::{EarlyExpiry, StaleCaches};
use super::nodes::{Content, NodeId, NodeTable, Operation, ROOT, compute_offset};
use super::requester::Requester;
use super::state::{State, Transaction};
use super::update::{UpdateError, apply_changes, create_directory_attributes, write_inline_files};
use super::volume::{Volume, to_file_mode};
use super::writeback::{collect_dirty_pages, expose_unobserved_writes};
use super::{METADATA_DIRECTORY, Shared};
use crate::mount::base_file::BaseFile;
use crate::mount::protocol::{
    BaseOffer, Channel, ControlReply, ControlRequest, Listing, Marker, PROTOCOL_VERSION,
    STORES_LOST, StoredStat, UpdateRequest,
};
use crate::mount::supervision::LEAF_TOKEN;
use crate::scan::Scope;

/// How long a commit waits for the release of its files, which the kernel sends after `close` has returned. A file that
/// is still open stays an edit.
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(50);

pub(super) fn answer_request(shared: &Shared, channel: &mut Channel) -> io::Result<()> {
    let request = channel.receive_message()?;
    shared.throttle.record_command(&shared.volume.store);
    let result = run_request(shared, channel, request);
    shared.throttle.record_command(&shared.volume.store);
    result
}

fn run_request(shared: &Shared, channel: &Channel, request: ControlRequest) -> io::Result<()> {
    let volume = &shared.volume;
    match request {
        ControlRequest::SyncMarker => {
            // An update of a killed daemon may still be running.
            let _guard = shared.update_lock.lock();
            send_result(
                channel,
                volume.sync_log().map(|()| volume.state.lock().table.marker),
            )
        }
        ControlRequest::ListFiles {
            paths,
            opaque_paths,
        } => send_result(channel, list_files(shared, &paths, &opaque_paths)),
        ControlRequest::Update(request) => answer_update(shared, channel, &request, u64::MAX),
        ControlRequest::UpdateSince(start_time, request) => {
            answer_update(shared, channel, &request, start_time)
        }
        ControlRequest::ReadStats(paths) => send_result(channel, Ok(read_stats(volume, &paths))),
        ControlRequest::Populate(id, request) => {
            let _guard = shared.update_lock.lock();
            let offer = prepare_base(shared, id);
            if channel.is_closed() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            send_result(
                channel,
                offer.and_then(|offer| populate(shared, offer, request)),
            )
        }
        ControlRequest::ListNestedTrees => {
            let table = &volume.state.lock().table;
            let is_directory = |id| table.get(id).is_ok_and(|node| node.content.is_directory());
            let name = METADATA_DIRECTORY.as_bytes();
            let mut ids = table.list_parents_of(name);
            ids.retain(|&id| id != ROOT && table.find_child(id, name).is_some_and(is_directory));
            let paths = ids.into_iter().filter_map(|id| table.find_path(id));
            send_result(channel, Ok(Vec::from_iter(paths.map(Bytes::from))))
        }
        ControlRequest::ListUnlistedContents => {
            let contents = list_unlisted_contents(&volume.state.lock().table);
            send_result(channel, Ok(contents))
        }
        ControlRequest::SetLeafToken(token) => {
            *LEAF_TOKEN.lock() = Some(token);
            send_result(channel, Ok(()))
        }
        ControlRequest::SetRoot(device, path) => {
            if shared.device.get() != Some(&device) {
                return send_result(channel, Ok(false));
            }
            let result = shared.root.reopen(Path::new(OsStr::from_bytes(&path)));
            shared.connections.close_all();
            send_result(channel, result.map(|()| true))
        }
        ControlRequest::GetVersion => send_result(channel, Ok(PROTOCOL_VERSION)),
        ControlRequest::ReleaseEdits(marker, files) => {
            let _guard = shared.update_lock.lock();
            if channel.is_closed() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            send_result(channel, release_edits(volume, marker, files))
        }
        request @ (ControlRequest::Unmount | ControlRequest::Discard) => {
            let is_discarded = matches!(request, ControlRequest::Discard);
            shared.is_discarded.store(is_discarded, Ordering::Relaxed);
            send_result(channel, Ok(()))?;
            shared.request_stop();
            Ok(())
        }
    }
}

fn answer_update(
    shared: &Shared,
    channel: &Channel,
    request: &UpdateRequest,
    start_time: u64,
) -> io::Result<()> {
    let _guard = shared.update_lock.lock();
    // The recovery that follows a killed daemon may have found this update missing already.
    if channel.is_closed() {
        return Err(io::ErrorKind::ConnectionAborted.into());
    }
    send_result(channel, run_update(shared, request, start_time, |_| Ok(())))
}

fn send_result(channel: &Channel, result: io::Result<impl Serialize>) -> io::Result<()> {
    let reply: ControlReply<_> = result.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO));
    channel.send_message(&reply)
}

fn list_files(
    shared: &Shared,
    paths: &[Bytes],
    opaque_paths: &BTreeSet<Bytes>,
) -> io::Result<Listing> {
    collect_dirty_pages(shared)?;
    if (shared.mappable_files).report_failed_writebacks(&shared.volume.state)? {
        return Err(STORES_LOST.into());
    }
    expose_unobserved_writes(shared)?;
    let mut state = shared.volume.state.lock();
    let changed_paths = state.take_changed_paths();
    let mut scope = Scope::default();
    let is_metadata = |path: &[u8]| is_reserved(split_path(path).1);
    for path in changed_paths
        .iterate_paths()
        .chain(paths.iter().map(|path| &**path))
    {
        scope.insert(
            iterate_ancestors(path)
                .find(|path| is_metadata(path))
                .unwrap_or(path),
        );
    }
    let mut listing = Listing {
        roots: scope.iterate_roots().map(Bytes::copy_from_slice).collect(),
        files: Vec::new(),
    };
    let mut pending_nodes = Vec::new();
    for path in &listing.roots {
        if let (id, true) = state.table.resolve_path(path) {
            pending_nodes.push((path.clone(), id));
        }
    }
    while let Some((path, id)) = pending_nodes.pop() {
        let node = state.table.get(id)?;
        if let Content::Stored(file, _) = node.content {
            listing.files.push((path, Some(file)));
        } else if node.entry_count == 0 || is_metadata(&path) || opaque_paths.contains(&path) {
            listing.files.push((path, None));
        } else {
            let prefix = to_prefix(&path);
            for entry in state.table.iterate_entries(id, 0) {
                pending_nodes.push(([&prefix, entry.name].concat().into(), entry.node));
            }
        }
    }
    Ok(listing)
}

fn list_unlisted_contents(table: &NodeTable) -> Vec<Reference> {
    let is_unlinked = |&id: &NodeId| table.get(id).is_ok_and(|node| node.link_count == 0);
    let mut ids = Vec::from_iter(
        table
            .iterate_contents()
            .map(|(id, _)| id)
            .filter(is_unlinked),
    );
    for name in [".git", METADATA_DIRECTORY].map(str::as_bytes) {
        let parent_ids = table.list_parents_of(name).into_iter();
        ids.extend(parent_ids.filter_map(|id| table.find_child(id, name)));
    }
    let (mut contents, mut visited_ids) = (Vec::new(), BTreeSet::new());
    while let Some(id) = ids.pop() {
        match table.get(id).map(|node| node.content) {
            Ok(Content::Stored(file, _)) => contents.push(file.content),
            Ok(Content::Directory(_)) if visited_ids.insert(id) => {
                ids.extend(table.iterate_entries(id, 0).map(|entry| entry.node))
            }
            _ => {}
        }
    }
    contents
}

fn read_stats(volume: &Volume, paths: &[Bytes]) -> Vec<Option<StoredStat>> {
    let state = volume.state.lock();
    let (mut stats, mut unsized_rows) = (Vec::with_capacity(paths.len()), Vec::new());
    let mut cursor = DirectoryCursor::default();
    let find_child = |parent, name: &[u8]| state.table.find_child(parent, name);
    let precedes_paths = |(path, _): &(Bytes, NodeId)| Some(path) < paths.first();
    let start_index = state.written_files.partition_point(precedes_paths);
    let mut written_files = state.written_files[start_index..].iter().peekable();
    for (index, path) in paths.iter().enumerate() {
        while written_files.next_if(|(other, _)| other < path).is_some() {}
        let written_file = written_files.next_if(|(other, _)| other == path);
        let id = written_file.map(|&(_, id)| id).or_else(|| {
            let (prefix, name) = split_path(path);
            let Ok(parent) =
                cursor.resolve_prefix(prefix, |id, name| Ok::<_, Infallible>(find_child(id, name)));
            find_child(parent?, name)
        });
        stats.push(id.and_then(|id| {
            let node = state.table.get(id).ok()?;
            let Content::Stored(file, attributes) = node.content else {
                return None;
            };
            if node.size.is_none() {
                unsized_rows.push((index, file, id, attributes));
            }
            Some((file, id, node.size?, attributes))
        }));
    }
    drop(state);
    let contents = Vec::from_iter(unsized_rows.iter().map(|(_, file, ..)| file.content));
    // A file that changes meanwhile keeps these attributes, as after an `lstat`. If one is damaged, none has a size.
    let sizes = volume.store.read_sizes(Requester(0), &contents);
    let mut state = volume.state.lock();
    for ((index, file, id, attributes), size) in
        (unsized_rows.into_iter()).zip(sizes.unwrap_or_default())
    {
        state.table.record_size(id, file.content, size);
        stats[index] = Some((file, id, size, attributes));
    }
    stats
}

/// Has the leaf prepare a base near the manifest `id`, and links its files.
fn prepare_base(shared: &Shared, id: Id) -> io::Result<(BaseFile, BaseOffer)> {
    if shared.volume.state.lock().table.has_base() {
        return Err(Errno::EXIST.into());
    }
    let (files, offer) = shared.volume.store.request_base(id)?;
    install_base_files(&shared.directory, files)?;
    let file = load_base_file(&get_descriptor_path(&shared.directory), offer.checksum)?;
    Ok((file, offer))
}

/// Gives an empty tree the base `file` with the changes of `offer`, as one update. Returns the count of its files.
fn populate(
    shared: &Shared,
    (file, offer): (BaseFile, BaseOffer),
    mut request: UpdateRequest,
) -> io::Result<usize> {
    request.changes = offer.changes;
    let set_base = |transaction: &mut Transaction<'_>| {
        if !(transaction.table.iterate_entries(ROOT, 0)).all(|entry| is_reserved(entry.name)) {
            return Err(Errno::NOTEMPTY.into());
        }
        let attributes = create_directory_attributes(&shared.volume, transaction, request.umask)?;
        let record = BaseRecord {
            checksum: offer.checksum,
            id_offset: transaction.table.last_id,
            directory_attributes: attributes,
            umask: request.umask,
        };
        transaction.table.next_base_file = Some(file);
        transaction.apply_operation(Operation::SetBase(Some(record)))?;
        transaction.update_directory_times(ROOT)
    };
    match run_update(shared, &request, u64::MAX, set_base)? {
        None => Ok(offer.file_count),
        Some(_) => Err(Errno::IO.into()),
    }
}

/// Applies `prepare` and `request` as one transaction. Returns the path that was not as expected, if there is one.
fn run_update(
    shared: &Shared,
    request: &UpdateRequest,
    start_time: u64,
    prepare: impl FnOnce(&mut Transaction<'_>) -> io::Result<()>,
) -> io::Result<Option<Bytes>> {
    let volume = &shared.volume;
    let inline_ids = write_inline_files(volume, request)?;
    let mut state = volume.state.lock();
    let mut stale_caches =
        StaleCaches::new(EarlyExpiry::start(shared, &state, request.changes.len()));
    let result = state.run_transaction(|transaction| {
        prepare(transaction)?;
        apply_changes(
            volume,
            transaction,
            request,
            start_time,
            &inline_ids,
            &mut stale_caches,
        )
    });
    state.written_files = match result {
        Ok(written_files) => written_files,
        Err(error) => {
            state.unused_backing_ids.extend(inline_ids.into_values());
            return match error {
                UpdateError::Conflict(path) => Ok(Some(path)),
                UpdateError::Io(error) => Err(error),
            };
        }
    };
    stale_caches.mark_replaced_nodes(&mut state);
    let unsettled_paths = stale_caches.take_unsettled_directories(&mut state);
    drop(state);
    let (invalidated, synced) = run_concurrently(
        || stale_caches.invalidate(shared, unsettled_paths),
        || volume.sync_log(),
    );
    if let Err(error) = &invalidated {
        // Only a new mount is certain to show nothing stale.
        tracing::error!(%error, "cannot invalidate the kernel's caches");
        shared.request_stop();
    }
    invalidated.and(synced).map(|()| None)
}

fn release_edits(
    volume: &Volume,
    marker: Marker,
    files: Vec<(Bytes, FileState)>,
) -> io::Result<Vec<Bytes>> {
    let mut kept_paths = BTreeSet::new();
    let mut hashed_files = Vec::new();
    let deadline = Instant::now() + MAX_RELEASE_DELAY;
    for (path, file) in files {
        let mut state = volume.state.lock();
        let (id, is_found) = state.table.resolve_path(&path);
        // The writeback of its mapping must not need the daemon.
        let has_writer =
            |state: &mut State| (state.table.get(id)).is_ok_and(|node| node.users.writer_count > 0);
        (volume.writer_released).wait_while_until(&mut state, has_writer, deadline);
        let Ok(node) = state.table.get(id) else {
            kept_paths.insert(path);
            continue;
        };
        let (content, version) = (node.content, node.version);
        let is_in_use = node.users.writer_count > 0 || state.unobserved_ids.contains(&id);
        drop(state);
        if is_found && matches!(content, Content::Stored(..)) {
            continue;
        }
        kept_paths.insert(path.clone());
        if let (true, Content::Edited(backing_id)) = (is_found && !is_in_use, content)
            && allow_absence(volume.files.hash_file(backing_id))? == Some(Some(file))
        {
            hashed_files.push((path, id, version, file));
        }
    }
    volume.state.lock().run_transaction(|transaction| {
        for (path, id, version, file) in hashed_files {
            let (prefix, name) = split_path(&path);
            let (parent, is_found) = transaction.table.resolve_path(to_path(prefix));
            if !is_found || transaction.table.find_child(parent, name) != Some(id) {
                continue;
            }
            let stat = volume.stat_node(transaction.table, id)?;
            let node = transaction.table.get_mut(id)?;
            let has_mode = file.mode == Mode::Symlink
                || file.mode == to_file_mode(stat.attributes.permissions);
            let is_unchanged = node.version == version && node.users.writer_count == 0;
            if is_unchanged && node.link_count == 1 && has_mode {
                // The node may have had a later name in another directory.
                (node.parent, node.offset) = (parent, compute_offset(name));
                transaction.set_content(id, Content::Stored(file, stat.attributes))?;
                transaction.table.get_mut(id)?.size = Some(stat.size);
                kept_paths.remove(&path);
            }
        }
        transaction.apply_operation(Operation::SetMarker(marker))
    })?;
    volume.sync_log()?;
    Ok(kept_paths.into_iter().collect())
}
