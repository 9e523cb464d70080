//! What the threads of a server share, and the operations on the content and attributes of its nodes.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use fuser::TimeOrNow;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{FileType, OFlags, SeekFrom, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT};
use rustix::io::Errno;
use weir_format::{FileState, Mode};
use weir_os::files::start_writeback;

use super::backing::{BackingFiles, STAT_BLOCK_BYTES, to_attributes, to_timespec};
use super::nodes::{Attributes, Content, NodeId, NodeTable};
use super::replies::to_nanoseconds;
use super::requester::Requester;
use super::state::State;
use super::store_client::StoreClient;

/// The log of an idle tree is rewritten when it exceeds this, plus twice its length after the last rewrite.
const MIN_REWRITTEN_LOG_BYTES: u64 = 1 << 20;
/// A rewrite delays requests, so that of a tree in use may grow this many times as long.
const BUSY_LOG_FACTOR: u64 = 4;

pub(super) struct Volume {
    /// It is never held during a read of the store, which may wait for a daemon that needs the mount to start.
    pub state: Mutex<State>,
    pub files: BackingFiles,
    pub store: StoreClient,
    /// Is notified when a description that was open for writing has been released.
    pub writer_released: Condvar,
    /// Is held during each sync of the log.
    sync_lock: Mutex<()>,
    /// That at the last [`Self::free_disk_space`].
    last_log_length: AtomicU64,
}

/// The result of a `stat`.
#[derive(Clone, Copy)]
pub(super) struct NodeStat {
    pub id: NodeId,
    pub file_type: FileType,
    pub size: u64,
    /// In units of 512 bytes.
    pub block_count: u64,
    pub link_count: u32,
    pub attributes: Attributes,
}

/// What a `setattr` changes.
#[derive(Clone, Copy)]
pub(super) struct AttributeChange {
    pub permissions: Option<u16>,
    pub user_id: Option<u32>,
    pub group_id: Option<u32>,
    pub size: Option<u64>,
    pub modified: Option<TimeOrNow>,
}

impl Volume {
    pub(super) fn new(state: State, files: BackingFiles, store: StoreClient) -> Self {
        Self {
            state: Mutex::new(state),
            files,
            store,
            writer_released: Condvar::new(),
            sync_lock: Mutex::new(()),
            last_log_length: AtomicU64::new(0),
        }
    }

    /// Locks the state once the size of every node that `list_nodes` returns is known.
    pub(super) fn lock_with_sizes<Nodes: IntoIterator<Item = NodeId>>(
        &self,
        requester: Requester,
        list_nodes: impl Fn(&NodeTable) -> Nodes,
    ) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        loop {
            let (mut ids, mut contents) = (Vec::new(), Vec::new());
            for id in list_nodes(&state.table) {
                let node = state.table.get(id)?;
                if let (Content::Stored(file, _), None) = (node.content, node.size) {
                    ids.push(id);
                    contents.push(file.content);
                }
            }
            if ids.is_empty() {
                return Ok(state);
            }
            let sizes =
                MutexGuard::unlocked(&mut state, || self.store.read_sizes(requester, &contents))?;
            for ((id, content), size) in ids.into_iter().zip(contents).zip(sizes) {
                state.table.record_size(id, content, size);
            }
        }
    }

    /// The size of a stored file must be known.
    pub(super) fn stat_node(&self, table: &NodeTable, id: NodeId) -> io::Result<NodeStat> {
        let node = table.get(id)?;
        let mut block_count = None;
        let (file_type, size, attributes) = match node.content {
            Content::Directory(attributes) => (FileType::Directory, 0, attributes),
            Content::Stored(file, attributes) => {
                let file_type = match file.mode {
                    Mode::Symlink => FileType::Symlink,
                    Mode::File | Mode::Executable => FileType::RegularFile,
                };
                (file_type, node.size.ok_or(Errno::IO)?, attributes)
            }
            Content::Edited(backing_id) | Content::Native(backing_id) => {
                let stat = self.files.stat_file(backing_id)?;
                // A hole of the backing file may have a dirty page of a mapping.
                block_count = (node.users.mappable_count == 0).then_some(stat.st_blocks as u64);
                (
                    FileType::from_raw_mode(stat.st_mode),
                    stat.st_size as u64,
                    to_attributes(&stat),
                )
            }
        };
        Ok(NodeStat {
            id,
            file_type,
            size,
            block_count: block_count.unwrap_or(size.div_ceil(STAT_BLOCK_BYTES)),
            link_count: node.link_count,
            attributes,
        })
    }

    /// As [`Self::stat_node`], for an answer that gives the kernel a reference.
    pub(super) fn reference_node(&self, table: &mut NodeTable, id: NodeId) -> io::Result<NodeStat> {
        let stat = self.stat_node(table, id)?;
        table.get_mut(id)?.lookup_count += 1;
        Ok(stat)
    }

    pub(super) fn read_attributes(&self, requester: Requester, id: NodeId) -> io::Result<NodeStat> {
        self.stat_node(&self.lock_with_sizes(requester, |_| [id])?.table, id)
    }

    /// Returns `length` bytes of a file or of a symlink's target, or as many as follow `offset`.
    pub(super) fn read_bytes(
        &self,
        requester: Requester,
        id: NodeId,
        offset: u64,
        length: usize,
    ) -> io::Result<Bytes> {
        let state = self.lock_with_sizes(requester, |_| [id])?;
        let stat = self.stat_node(&state.table, id)?;
        let length = stat.size.saturating_sub(offset).min(length as u64) as usize;
        let content = state.table.get(id)?.content;
        match (state.find_prepared_copy(id)).map_or(content, Content::Edited) {
            Content::Stored(file, _) => {
                drop(state);
                let mut bytes = Vec::new();
                while bytes.len() < length {
                    let position = offset + bytes.len() as u64;
                    let max_length = length - bytes.len();
                    let part =
                        self.read_stored_part(requester, &stat, file, position, max_length)?;
                    if part.len() == length {
                        return Ok(part);
                    }
                    bytes.extend_from_slice(&part);
                }
                Ok(bytes.into())
            }
            Content::Edited(backing_id) if stat.file_type == FileType::Symlink => {
                let target = std::fs::read_link(self.files.get_path(backing_id))?;
                Ok(target.into_os_string().into_encoded_bytes().into())
            }
            Content::Edited(backing_id) => {
                let mut file = self.files.open_file(backing_id, OFlags::RDONLY)?;
                drop(state);
                file.seek(io::SeekFrom::Start(offset))?;
                let mut bytes = Vec::with_capacity(length);
                file.take(length as u64).read_to_end(&mut bytes)?;
                Ok(bytes.into())
            }
            Content::Directory(_) | Content::Native(_) => Err(Errno::ISDIR.into()),
        }
    }

    pub(super) fn read_stored_part(
        &self,
        requester: Requester,
        stat: &NodeStat,
        file: FileState,
        offset: u64,
        max_length: usize,
    ) -> io::Result<Bytes> {
        let result = self
            .store
            .read_from(requester, file.content, stat.size, offset, max_length);
        // The size may have come from a damaged record.
        if result.is_err()
            && let Ok(node) = self.state.lock().table.get_mut(stat.id)
        {
            node.size = None;
        }
        result
    }

    /// Returns the result of `lseek` to a `position` of data or of a hole.
    pub(super) fn seek_file(
        &self,
        requester: Requester,
        id: NodeId,
        position: SeekFrom,
    ) -> io::Result<u64> {
        let state = self.lock_with_sizes(requester, |_| [id])?;
        let node = state.table.get(id)?;
        if let (Content::Edited(backing_id), 0) = (node.content, node.users.mappable_count) {
            let file = self.files.open_file(backing_id, OFlags::RDONLY)?;
            drop(state);
            return Ok(rustix::fs::seek(file, position)?);
        }
        let size = self.stat_node(&state.table, id)?.size;
        match position {
            SeekFrom::Data(offset) if offset < size => Ok(offset),
            SeekFrom::Hole(offset) if offset < size => Ok(size),
            _ => Err(Errno::NXIO.into()),
        }
    }

    /// Calls `edit` with the file `id` open for writing. The state is not locked meanwhile, since the disk may be slow.
    pub(super) fn edit_file<T>(
        &self,
        requester: Requester,
        id: NodeId,
        edit: impl FnOnce(&File) -> io::Result<T>,
    ) -> io::Result<T> {
        let (state, backing_id) = self.lock_edited(requester, id, u64::MAX)?;
        let file = self.files.open_file(backing_id, OFlags::WRONLY)?;
        drop(state);
        edit(&file)
    }

    pub(super) fn change_attributes(
        &self,
        requester: Requester,
        id: NodeId,
        change: AttributeChange,
    ) -> io::Result<()> {
        let mut state = if let Some(size) = change.size {
            let (mut state, backing_id) = self.lock_edited(requester, id, size)?;
            let file = self.files.open_file(backing_id, OFlags::WRONLY)?;
            MutexGuard::unlocked(&mut state, || file.set_len(size))?;
            state
        } else {
            self.state.lock()
        };
        let apply_change = |old: Attributes, time| Attributes {
            permissions: change.permissions.unwrap_or(old.permissions),
            user_id: change.user_id.unwrap_or(old.user_id),
            group_id: change.group_id.unwrap_or(old.group_id),
            modified: match change.modified {
                Some(TimeOrNow::SpecificTime(time)) => to_nanoseconds(time),
                Some(TimeOrNow::Now) => time,
                None => old.modified,
            },
            changed: time,
        };
        match state.table.get(id)?.content {
            Content::Directory(old) => state.run_transaction(|transaction| {
                transaction.set_content(id, Content::Directory(apply_change(old, transaction.time)))
            }),
            Content::Stored(mut file, old) => {
                state.record_change(id, None);
                state.run_transaction(|transaction| {
                    let attributes = apply_change(old, transaction.time);
                    if file.mode != Mode::Symlink {
                        file.mode = to_file_mode(attributes.permissions);
                    }
                    transaction.set_content(id, Content::Stored(file, attributes))
                })
            }
            Content::Edited(backing_id) | Content::Native(backing_id) => {
                if change.user_id.or(change.group_id).is_some() {
                    self.files
                        .set_owner(backing_id, change.user_id, change.group_id)?;
                }
                if let Some(permissions) = change.permissions {
                    self.files.set_permissions(backing_id, permissions)?;
                }
                if let Some(modified) = change.modified {
                    let times = Timestamps {
                        last_access: Timespec {
                            tv_sec: 0,
                            tv_nsec: UTIME_OMIT,
                        },
                        last_modification: match modified {
                            TimeOrNow::SpecificTime(time) => to_timespec(to_nanoseconds(time)),
                            TimeOrNow::Now => Timespec {
                                tv_sec: 0,
                                tv_nsec: UTIME_NOW,
                            },
                        },
                    };
                    self.files.set_times(backing_id, &times)?;
                }
                Ok(())
            }
        }
    }

    /// Makes the content of `id` durable, and every directory entry of the mount.
    pub(super) fn sync_node(&self, id: NodeId) -> io::Result<()> {
        let state = self.state.lock();
        let mut file = None;
        if let Content::Edited(backing_id) = state.table.get(id)?.content {
            file = Some(self.files.open_file(backing_id, OFlags::RDONLY)?);
        }
        drop(state);
        if let Some(file) = file {
            file.sync_all()?;
        }
        self.files.sync_names()?;
        self.sync_log()
    }

    pub(super) fn sync_log(&self) -> io::Result<()> {
        let _guard = self.sync_lock.lock();
        let mut state = self.state.lock();
        if state.log.needs_rewrite() {
            let operations = state.table.list_operations();
            return state.log.rewrite(&operations);
        }
        let Some(sync) = state.log.begin_sync() else {
            return Ok(());
        };
        let result = MutexGuard::unlocked(&mut state, || sync.run());
        state.log.finish_sync(sync, result.is_ok());
        result
    }

    /// Starts the writeback of the recent edits, and makes every directory entry durable. It does not fsync the edits,
    /// since that would take a disk's error from the process that fsyncs one later.
    pub(super) fn write_back_edits(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        let mut ids = std::mem::take(&mut state.dirty_backing_ids);
        for id in &state.unused_backing_ids {
            ids.remove(id);
        }
        if ids.is_empty() && state.log.begin_sync().is_none() {
            return Ok(());
        }
        drop(state);
        for id in ids {
            // The file may have been deleted.
            if let Ok(file) = self.files.open_file(id, OFlags::RDONLY) {
                start_writeback(&file);
            }
        }
        self.files.sync_names()?;
        self.sync_log()
    }

    /// Deletes the unused backing files, and rewrites the log if it has grown too long.
    pub(super) fn free_disk_space(&self) -> io::Result<()> {
        self.delete_prepared_copies();
        let unused_ids = self.state.lock().unused_backing_ids.clone();
        if !unused_ids.is_empty() {
            self.files.sync_names()?;
            self.sync_log()?;
            self.state
                .lock()
                .unused_backing_ids
                .drain(..unused_ids.len());
            for id in unused_ids {
                self.files.delete_file(id);
            }
        }
        let _guard = self.sync_lock.lock();
        let mut state = self.state.lock();
        let length = state.log.length();
        let is_idle = self.last_log_length.swap(length, Ordering::Relaxed) == length;
        let max_length = MIN_REWRITTEN_LOG_BYTES + 2 * state.compact_log_length;
        if length > max_length * if is_idle { 1 } else { BUSY_LOG_FACTOR } {
            let operations = state.table.list_operations();
            state.log.rewrite(&operations)?;
            state.compact_log_length = state.log.length();
        }
        Ok(())
    }
}

/// Returns the manifest mode of a regular file.
pub(super) fn to_file_mode(permissions: u16) -> Mode {
    if permissions & 0o100 == 0 {
        Mode::File
    } else {
        Mode::Executable
    }
}
